package org.geoquilt.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.metadata.CopyPins;
import org.geoquilt.metadata.zookeeper.Leadership;

/**
 * Keeps a coordinator's entry among the {@link CopyPins} at the version that its disk has, and the
 * leader's entry while its server leads.
 */
final class CopyPinKeeper {
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final CopyPins pins;
  private final QuorumRejoin own;

  /** Those that it has led since it last said so. */
  private final Set<Integer> led = new HashSet<>();

  /** The others may commit before this disk has synced, so a version may have to wait its turn. */
  private Optional<Applied> pending = Optional.empty();

  /** The term in which it last moved the leader's entry. */
  private Leadership term;

  private record Applied(CopyPins.Progress progress, long transaction) {}

  private CopyPinKeeper(CopyPins pins, QuorumRejoin own) {
    this.pins = pins;
    this.own = own;
  }

  /** For a coordinator whose copy has caught up. Returns once that is pinned. */
  static void start(Node node, QuorumRejoin own) {
    CopyPinKeeper keeper = new CopyPinKeeper(node.catalog().copyPins(), own);
    node.retryUntil(keeper::advance);
    node.repeat(
        "pin the coordinators' copies",
        PAUSE,
        () -> {
          keeper.advance();
          own.leadership().ifPresent(keeper::lead);
        });
  }

  /** Nothing out of the quorum, where its log may end with a version that is never committed. */
  private Optional<Applied> applied() {
    return own.read(copy -> new Applied(CopyPins.Progress.of(copy), copy.position().transaction()))
        .filter(_ -> own.isInQuorum());
  }

  private boolean advance() {
    Optional<Applied> copy = pending.filter(_ -> own.isInQuorum()).or(this::applied);
    Optional<Applied> synced = copy.filter(each -> own.hasSynced(each.transaction));
    pending = synced.isPresent() ? Optional.empty() : copy;
    synced.ifPresent(each -> pins.advance(own.number(), each.progress));
    return synced.isPresent();
  }

  private void lead(Leadership now) {
    // In this order: whoever joins later gets no less than this.
    Optional<Applied> applied = applied();
    led.addAll(now.takeFollowers());
    led.add(own.number());
    if (applied.isPresent() && own.leadership().equals(Optional.of(now))) {
      // It cannot know whom the leader before it has led.
      pins.lead(applied.get().progress, now.equals(term) ? led::contains : _ -> true);
      term = now;
      pins.closeStalled(led::contains);
      led.clear();
    }
  }
}

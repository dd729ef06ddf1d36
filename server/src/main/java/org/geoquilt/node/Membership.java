package org.geoquilt.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node listed as up through lost sessions, or as sick, and stops it when it no longer
 * belongs.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private static final Duration UPKEEP_PAUSE = Duration.ofMillis(500);

  /** Rare enough that a thousand idle workers cost the catalog little. */
  private static final Duration LINEAGE_PAUSE = Duration.ofSeconds(10);

  /** A forced recovery is recorded a moment after the servers are back, so one look may miss it. */
  private static final int MOST_ROUNDS_OF_DOUBT = 10;

  private final Node node;
  private final Catalog catalog;
  private Lineage seen;

  /** After an outage, the lineage is verified in as many rounds of upkeep as the outage took. */
  private int roundsOfDoubt;

  /**
   * Throws if the catalog is not the one that the connected node's directory knew, or if that
   * directory is a copy of a running node's.
   */
  Membership(Node node) {
    this.node = node;
    catalog = node.catalog();
    seen = requireContinuity(node);
    node.directory().lineage().write(seen);
  }

  /** The same check, which writes nothing. Returns the catalog's lineage. */
  static Lineage requireContinuity(Node node) {
    List<Lineage> remembered = node.directory().lineage().read();
    Lineage now = node.retryUntilPresent(() -> node.catalog().lineage());
    boolean cloning = node.options().relocation() == Relocation.CLONE;
    if (cloning && !now.isClone()) {
      refuse(
          "--clone was given, but the coordinators at %s run no clone. They may be the original's"
              .formatted(node.options().catalog()));
    }
    for (Lineage earlier : remembered) {
      if (!(cloning && now.isCloneOf(earlier))) {
        Lineage found = now;
        now =
            node.retryUntilPresent(
                () -> Optional.of(RecoveryCatchUp.request(node, earlier, found)));
        now.conflictWith(earlier).ifPresent(Membership::refuse);
      }
    }
    if (!remembered.isEmpty()) {
      NamesakeGuard.awaitAbsence(node);
    }
    return now;
  }

  private static void refuse(String conflict) {
    throw new IllegalStateException(conflict);
  }

  /** Tells the others that the node serves. Start its services first. */
  void join(Member.Role role, long incarnation) {
    node.joinsAs(incarnation);
    if (role != Member.Role.COORDINATOR) {
      AgreedClock.serve(node);
    }
    NodeOptions options = node.options();
    Registration self =
        new Registration(
            options.name(), role, node.address().toString(), options.host(), incarnation);
    node.retryUntil(
        () -> {
          if (role == Member.Role.WORKER) {
            catalog.members().noteHeap(self.name(), Runtime.getRuntime().maxMemory());
          }
          catalog.members().join(self);
          return true;
        });
    node.repeat("stay in the cluster", UPKEEP_PAUSE, () -> keepAlive(self));
    node.repeatRarely("follow the catalog", LINEAGE_PAUSE, this::verify);
    node.directory().report(NodeStatus.SERVING);
  }

  private void keepAlive(Registration self) {
    // A session outlives an outage, also one that ends with old disks or a forced recovery.
    if (!catalog.isConnected()) {
      roundsOfDoubt = Math.min(roundsOfDoubt + 1, MOST_ROUNDS_OF_DOUBT);
    } else if (roundsOfDoubt > 0) {
      if (!verify()) {
        return;
      }
      roundsOfDoubt--;
    }
    if (catalog.members().mayBeShownAsDown() && verify()) {
      LOG.info("{} lost its session with the catalog, and joins again", self.name());
      if (!catalog.members().rejoin(self)) {
        node.fail(
            "another process has joined the cluster as "
                + self.name()
                + ", or a forced recovery has lost its joining");
      }
    }
    catalog.members().reportSickness(self.name(), node.sickness());
    catalog.maintain();
  }

  private boolean verify() {
    Optional<String> conflict = follow();
    conflict.ifPresent(node::fail);
    return conflict.isEmpty();
  }

  /** Remembers how far the catalog has come, or says what is wrong with it. */
  private synchronized Optional<String> follow() {
    Lineage now = catalog.lineage().orElse(null);
    if (now == null) {
      return Optional.of("the catalog is gone");
    }
    now = RecoveryCatchUp.request(node, seen, now);
    Optional<String> conflict = now.conflictWith(seen);
    if (conflict.isEmpty() && !now.equals(seen)) {
      if (seen.recoveries() != now.recoveries()) {
        catalog.invalidateCaches();
      }
      node.directory().lineage().write(now);
      seen = now;
    }
    return conflict;
  }
}

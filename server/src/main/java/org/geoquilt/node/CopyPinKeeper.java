package org.geoquilt.node;

import java.time.Duration;
import org.geoquilt.metadata.CopyPins;
import org.geoquilt.node.HistoryRule.CopyReport;

/** Keeps a coordinator's entry among the {@link CopyPins} at the version that its disk has. */
final class CopyPinKeeper {
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final CopyPins pins;
  private final QuorumRejoin own;

  /** The others may commit before this disk has synced, so a version may have to wait its turn. */
  private CopyReport pending;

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
          keeper.pins.closeStalled();
        });
  }

  private boolean advance() {
    if (!own.isInQuorum()) {
      // Its log may end with a version that will never be committed.
      pending = null;
      return false;
    }
    CopyReport copy = pending == null ? own.applied() : pending;
    boolean synced = own.hasSynced(copy.position().transaction());
    pending = synced ? null : copy;
    if (synced) {
      pins.advance(copy.number(), copy.history().version());
    }
    return synced;
  }
}

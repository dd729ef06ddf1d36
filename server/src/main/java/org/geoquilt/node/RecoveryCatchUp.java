package org.geoquilt.node;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Lineage;

/**
 * Makes one forced start enough on a disk from before other forced recoveries. Nodes accept a loss
 * only from a catalog that has had more recoveries than they have seen, since that keeps timelines
 * and ids unique. An old disk has lost that count too. So a node that is ahead notes its own count,
 * and a coordinator that was forced adds recoveries until the catalog has more.
 */
final class RecoveryCatchUp {
  private static final String NOTE = "recoveries-seen-by-a-node";
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A node waits for so many pauses before it concludes that no coordinator was forced. */
  private static final int MOST_PAUSES = 20;

  private RecoveryCatchUp() {}

  /** Answers the nodes for as long as this coordinator runs, which an operator has forced. */
  static void serve(Node coordinator) {
    Catalog catalog = coordinator.catalog();
    AtomicReference<Lineage> last =
        new AtomicReference<>(coordinator.retryUntilPresent(catalog::lineage));
    coordinator.repeat(
        "outnumber the lost recoveries",
        PAUSE,
        () -> {
          // The operator has not accepted a loss that happens while the coordinator runs.
          for (Lineage now = lineageOf(catalog);
              now.conflictWith(last.get()).isEmpty();
              now = lineageOf(catalog)) {
            last.set(now);
            if (catalog.note(NOTE).orElse(0L) < now.recoveries()) {
              return;
            }
            catalog.acceptLoss();
            catalog.noteStart();
            catalog.leaps().makePlanned();
          }
        });
  }

  /** Returns the catalog's lineage, after asking for more recoveries if only those are lacking. */
  static Lineage request(Node node, Lineage seen, Lineage found) {
    Lineage now = found;
    for (int pause = 0; pause < MOST_PAUSES && lacksRecoveries(now, seen); pause++) {
      if (node.catalog().note(NOTE).orElse(0L) < seen.recoveries()) {
        node.catalog().putNote(NOTE, seen.recoveries());
      }
      node.pause(PAUSE);
      now = lineageOf(node.catalog());
    }
    return now;
  }

  private static boolean lacksRecoveries(Lineage now, Lineage seen) {
    return now.recoveries() > 0
        && now.cluster().equals(seen.cluster())
        && now.conflictWith(seen).isPresent();
  }

  private static Lineage lineageOf(Catalog catalog) {
    return catalog.lineage().orElseThrow();
  }
}

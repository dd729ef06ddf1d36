package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.Member;
import org.geoquilt.tiling.Layout;

/**
 * Live migration: brings the cluster to a layout by copying, catching up and cutting over. The old
 * copies are left to garbage collection.
 */
final class TileMover {
  /** Rounds of catching up with loads that commit during the move. */
  private static final int ROUNDS = 6;

  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fanOut;

  TileMover(Catalog catalog, Lease term, WorkerFanOut fanOut) {
    this.catalog = catalog;
    this.term = term;
    this.fanOut = fanOut;
  }

  /**
   * Moves every tile that can be moved safely, and says whether that was all of them.
   *
   * @param rate of the bulk; what is loaded meanwhile is fetched at full speed
   */
  boolean move(Layout target, CopyRate rate) {
    // A new version puts every earlier discard, of any controller, behind the reports that follow.
    Snapshot start =
        catalog.update(
            term,
            base ->
                new CatalogChange(new Snapshot(base.version() + 1, base.tables(), base.layout())));
    Snapshot committed = start;
    fill(target, start, rate);
    boolean overtaken = true;
    try {
      for (int round = 0; round < ROUNDS && overtaken; round++) {
        if (round > 0) {
          CutoverPriority.claim(catalog, round);
        }
        Snapshot copied = catalog.latest();
        ReplicaReports reports = fill(target, copied, CopyRate.UNLIMITED);
        committed = catalog.update(term, base -> cutOver(base, target, reports));
        overtaken =
            !committed.layout().equals(target) && !copied.parts().containsAll(committed.parts());
      }
    } finally {
      CutoverPriority.release(catalog);
    }
    return committed.layout().equals(target);
  }

  /**
   * Has the workers fetch what a layout gives them of a snapshot, and returns what they then hold.
   */
  ReplicaReports fill(Layout layout, Snapshot snapshot, CopyRate rate) {
    ReplicaReports reports = fanOut.reports(snapshot.version());
    Map<String, List<Replicas.Copy>> copies = RepairPlan.copies(layout, snapshot.parts(), reports);
    if (copies.isEmpty()) {
      return reports;
    }
    fanOut.copy(copies, rate);
    return fanOut.reports(snapshot.version());
  }

  private CatalogChange cutOver(Snapshot base, Layout target, ReplicaReports reports) {
    List<Member> reporters = reports.reporters(catalog.members().workers());
    Layout safe = Cutover.towards(base.layout(), target, base.parts(), reports.of(reporters));
    return new CatalogChange(base.withLayout(safe), reporters);
  }
}

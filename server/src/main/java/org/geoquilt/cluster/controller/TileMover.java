package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.Member;
import org.geoquilt.tiling.Layout;

/**
 * Live migration: brings the cluster to a layout by copying, catching up and cutting over. The old
 * copies are left to garbage collection.
 *
 * <p>Copying may take hours, and repair must not wait for it. So a move fails with 58000, to be
 * planned anew, when a worker is given up meanwhile, or a tile is left on its last replica.
 */
final class TileMover {
  /** Rounds of catching up with loads that commit during the move. */
  private static final int ROUNDS = 6;

  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fanOut;
  private final FailureDetector detector;
  private final Consumer<Layout> meanwhile;
  private Set<String> missedAtLastRepair = Set.of();

  /** Calls {@code meanwhile} often while it waits for copies, with the layout that they are for. */
  TileMover(
      Catalog catalog,
      Lease term,
      WorkerFanOut fanOut,
      FailureDetector detector,
      Consumer<Layout> meanwhile) {
    this.catalog = catalog;
    this.term = term;
    this.fanOut = fanOut;
    this.detector = detector;
    this.meanwhile = meanwhile;
  }

  /**
   * Says for which absent workers an urgent repair has been tried. Moves do not give way for those
   * again, or a repair that cannot succeed would stop them all.
   */
  void noteUrgentRepair(Set<String> missed) {
    missedAtLastRepair = missed;
  }

  /**
   * Moves every tile that can be moved safely, and says whether that was all of them.
   *
   * @param rate of the bulk. The tiles of workers that have been given up go first, and they and
   *     what is loaded meanwhile are fetched at full speed
   */
  boolean move(Layout target, CopyRate rate) {
    Layout current = catalog.latest().layout();
    Layout repaired = Cutover.without(detector.givenUp(current), current, target);
    if (!repaired.equals(current)) {
      Snapshot before = begin(repaired);
      fill(repaired, before.version(), before.parts(), CopyRate.UNLIMITED);
      catchUp(repaired);
    }
    Snapshot start = begin(target);
    List<Part> parts = new ArrayList<>(start.parts());
    parts.addAll(handover(target).parts());
    // A tile's only copy is one fault from loss.
    boolean endangered = current.tiles().stream().anyMatch(tile -> tile.replicas().size() == 1);
    fill(target, start.version(), parts, endangered ? CopyRate.UNLIMITED : rate);
    return catchUp(target);
  }

  /**
   * Fills the replicas of the present layout, and says whether open transactions can now do without
   * the drained workers.
   *
   * @param rate of what is handed over
   */
  boolean complete(CopyRate rate) {
    Snapshot latest = catalog.latest();
    Handover handover = handover(latest.layout());
    fill(latest.layout(), latest.version(), latest.parts(), CopyRate.UNLIMITED);
    return handover.parts().isEmpty()
        || handover.isDone(fill(latest.layout(), latest.version(), handover.parts(), rate));
  }

  /**
   * A new version puts every earlier discard, of any controller, behind the reports that follow.
   */
  private Snapshot begin(Layout target) {
    return CutoverPriority.update(
        catalog,
        term,
        base -> {
          Layout layout =
              base.parts().isEmpty() ? base.layout() : Cutover.widened(base.layout(), target);
          return new CatalogChange(base.withVersion(base.version() + 1).withLayout(layout));
        });
  }

  private Handover handover(Layout layout) {
    return Handover.to(layout, catalog.members().workers(), fanOut.reports(), catalog.retention());
  }

  private boolean catchUp(Layout target) {
    Snapshot committed = catalog.latest();
    boolean overtaken = true;
    try {
      for (int round = 0; round < ROUNDS && overtaken; round++) {
        if (round > 0) {
          CutoverPriority.claim(catalog, round);
        }
        Snapshot copied = catalog.latest();
        ReplicaReports reports = fill(target, copied.version(), copied.parts(), CopyRate.UNLIMITED);
        committed = CutoverPriority.update(catalog, term, base -> cutOver(base, target, reports));
        overtaken =
            !committed.layout().equals(target) && !copied.parts().containsAll(committed.parts());
      }
    } finally {
      CutoverPriority.release(catalog);
    }
    return committed.layout().equals(target);
  }

  /** Has the workers fetch what a layout gives them of some parts, and returns what they hold. */
  private ReplicaReports fill(Layout layout, long version, List<Part> parts, CopyRate rate) {
    ReplicaReports reports = fanOut.reports(version);
    Map<String, List<Replicas.Copy>> copies = RepairPlan.copies(layout, parts, reports);
    if (copies.isEmpty()) {
      return reports;
    }
    Layout current = catalog.latest().layout();
    Set<String> givenUp = detector.givenUp(current);
    fanOut.copy(copies, rate, () -> supervise(current, layout, givenUp));
    ReplicaReports after = fanOut.reports(version);
    judgeNewcomers(copies, current.workers(), after);
    return after;
  }

  private void supervise(Layout current, Layout target, Set<String> givenUpBefore) {
    meanwhile.accept(target);
    if (!missedAtLastRepair.containsAll(detector.urgentlyMissed(current))) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "a move gives way to the tiles that are on their last replica");
    }
    Set<String> givenUp = detector.givenUp(current);
    if (!givenUp.isEmpty()
        && (!givenUpBefore.containsAll(givenUp)
            || !Collections.disjoint(givenUp, target.workers()))) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "a move gives way to rebuilding the tiles of " + givenUp);
    }
  }

  /** Those that have tiles are judged by their repairs. */
  private void judgeNewcomers(
      Map<String, List<Replicas.Copy>> copies, Set<String> placed, ReplicaReports after) {
    copies.forEach(
        (worker, order) -> {
          if (placed.contains(worker)) {
            return;
          }
          if (CopyFailures.areOutstanding(worker, order, after)) {
            fanOut.failures().judge(worker, order, after);
          } else {
            fanOut.failures().forgive(worker);
          }
        });
  }

  private CatalogChange cutOver(Snapshot base, Layout target, ReplicaReports reports) {
    List<Member> reporters = reports.reporters(catalog.members().workers());
    Layout safe = Cutover.towards(base.layout(), target, base.parts(), reports.of(reporters));
    return new CatalogChange(base.withLayout(safe), reporters);
  }
}

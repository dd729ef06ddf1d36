package org.geoquilt.optimizer.distribution;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.BroadcastSideIndex;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Values;

/**
 * Finds the keys that a plan needs, so that a query about one place asks only the workers there.
 */
public final class PartitionPruning {
  /** Cells this much finer than a window cover little else. */
  private static final int DETAIL = 3;

  /** More shapes than this are likely to be everywhere. */
  private static final int MOST_WINDOWS = 64;

  private PartitionPruning() {}

  /** Keys outside which a task of this plan has no input. */
  public static KeyRanges ranges(Plan plan, Snapshot snapshot) {
    List<JoinEdge> links = new ArrayList<>();
    Plan source = plan;
    while (source instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      links.add(edge);
      source = input;
    }
    if (!(source instanceof Scan scan)) {
      return source.inputs().stream()
          .map(input -> ranges(input, snapshot))
          .reduce(KeyRanges.NONE, KeyRanges::union);
    }
    Table table = snapshot.table(scan.table()).orElseThrow();
    KeyRanges ranges =
        table.parts().stream()
            .filter(part -> !part.tombstones())
            .map(Part::footprint)
            .reduce(KeyRanges.NONE, KeyRanges::union);
    int tiled = scan.columns().indexOf(Column.tiledAmong(table.columns()));
    for (JoinEdge edge : links) {
      if (edge.needsMatch() && edge.probe().distance() == null && edge.probesWith(tiled)) {
        ranges = ranges.intersection(near(edge, table.geometry()));
      }
    }
    return ranges;
  }

  /** Every key at which a row that has a partner by this link can be present. */
  private static KeyRanges near(JoinEdge edge, GeometrySummary probes) {
    Reach reach = edge.predicate().reach();
    if (!(edge.side() instanceof JoinSide.BroadcastSide partner
            && partner.rows() instanceof Values values
            && values.rows().size() <= MOST_WINDOWS)
        || !EnvelopeExpansion.isFaithful(reach, probes.extent())
        || (reach == Reach.GEODESIC && probes.shapes() > 0)) {
      return KeyRanges.ALL;
    }
    BatchIndex windows = BroadcastSideIndex.index(partner.operand(), reach, values.rows());
    if (!new SridCheck(reach, windows.srids()).accepts(probes.srids())) {
      return KeyRanges.ALL;
    }
    List<Cell> cells = new ArrayList<>();
    for (int window = 0; window < windows.size(); window++) {
      Box box = windows.reach(window).widen(probes.span(), probes.span());
      cells.addAll(Cell.covering(box.intersection(probes.extent()), DETAIL));
    }
    return KeyRanges.of(cells);
  }
}

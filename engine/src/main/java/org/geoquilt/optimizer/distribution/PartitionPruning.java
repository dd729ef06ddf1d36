package org.geoquilt.optimizer.distribution;

import java.util.ArrayList;
import java.util.List;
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
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Gather.Pruning;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Values;

/**
 * Partition pruning: finds the keys that each {@link Gather} needs, so that a query about one place
 * asks only the workers there. It is static for tables' footprints and constant shapes, and dynamic
 * for shapes that a broadcast has yet to compute.
 */
public final class PartitionPruning {
  /** Cells this much finer than a window cover little else. */
  private static final int DETAIL = 3;

  /** More shapes than this are likely to be everywhere. */
  private static final int MOST_WINDOWS = 64;

  private PartitionPruning() {}

  /** The distributed plan, with each gather limited to the keys that it needs. */
  public static Plan apply(Plan plan, Snapshot snapshot) {
    Plan pruned = plan.mapInputs(input -> apply(input, snapshot));
    return pruned instanceof Gather(Plan task, _)
        ? new Gather(task, prune(task, snapshot))
        : pruned;
  }

  /** The keys for a gather whose broadcasts have become values. */
  public static KeyRanges atRunTime(Gather stage, Snapshot snapshot) {
    return (stage.pruning().dynamic() ? prune(stage.task(), snapshot) : stage.pruning()).ranges();
  }

  private static Pruning prune(Plan plan, Snapshot snapshot) {
    List<JoinEdge> edges = new ArrayList<>();
    Plan source = plan;
    while (source instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      edges.add(edge);
      source = input;
    }
    if (source instanceof Broadcast) {
      return Pruning.NO_KEYS;
    }
    if (!(source instanceof Scan scan)) {
      return source.inputs().stream()
          .map(input -> prune(input, snapshot))
          .reduce(Pruning.NO_KEYS, Pruning::union);
    }
    Table table = snapshot.table(scan.table()).orElseThrow();

    Pruning pruning = new Pruning(table.footprint(), false);
    int tiled = scan.columns().indexOf(Column.tiledAmong(table.columns()));
    for (JoinEdge edge : edges) {
      if (edge.needsMatch() && edge.probe().distance() == null && edge.probesWith(tiled)) {
        pruning = pruning.intersection(near(edge, table.geometry()));
      }
    }
    return pruning;
  }

  /** Every key at which a row that has a match by this edge can be present. */
  private static Pruning near(JoinEdge edge, GeometrySummary probes) {
    Reach reach = edge.predicate().reach();
    if (!(edge.side() instanceof JoinSide.BroadcastSide side)
        || !EnvelopeExpansion.isFaithful(reach, probes.extent())
        || (reach == Reach.GEODESIC && probes.shapes() > 0)) {
      return Pruning.ALL_KEYS;
    }
    Plan rows = side.rows() instanceof Broadcast broadcast ? broadcast.input() : side.rows();
    if (!(rows instanceof Values values && values.rows().size() <= MOST_WINDOWS)) {
      return new Pruning(KeyRanges.ALL, !(rows instanceof Values));
    }
    BatchIndex windows = BroadcastSideIndex.index(side.operand(), reach, values.rows());
    if (!new SridCheck(reach, windows.srids()).accepts(probes.srids())) {
      return Pruning.ALL_KEYS;
    }
    List<Cell> cells = new ArrayList<>();
    for (int window = 0; window < windows.size(); window++) {
      Box box = windows.reach(window).widen(probes.span(), probes.span());
      cells.addAll(Cell.covering(box.intersection(probes.extent()), DETAIL));
    }
    return new Pruning(KeyRanges.of(cells), false);
  }
}

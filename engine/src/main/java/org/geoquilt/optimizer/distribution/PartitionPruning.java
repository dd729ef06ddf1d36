package org.geoquilt.optimizer.distribution;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.ComputedSideIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Gather.Pruning;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.SpatialShuffle;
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
    Pruning planned = stage.pruning();
    return (planned.dynamic() ? planned.intersection(prune(stage.task(), snapshot)) : planned)
        .ranges();
  }

  private static Pruning prune(Plan plan, Snapshot snapshot) {
    List<JoinEdge> edges = new ArrayList<>();
    Plan source = plan;
    while (source instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      edges.add(edge);
      source = input;
    }
    if (source instanceof Broadcast || source instanceof SpatialShuffle) {
      return Pruning.NO_KEYS;
    }
    if (!(source instanceof Scan scan)) {
      return source.inputs().stream()
          .map(input -> prune(input, snapshot))
          .reduce(Pruning.NO_KEYS, Pruning::union);
    }
    Table table = snapshot.table(scan.table()).orElseThrow();

    Pruning pruning = new Pruning(table.footprint(), false);
    int tiled = scan.columns().indexOf(Scan.placing(table.columns()));
    boolean readAtHome = edges.stream().noneMatch(JoinEdge::atReferencePoint);
    for (JoinEdge edge : edges) {
      if (edge.needsMatch() && edge.probe().distance() == null && edge.probesWith(tiled)) {
        pruning = pruning.intersection(near(edge, table.geometry(), readAtHome));
      }
    }
    return pruning;
  }

  /**
   * Every key at which a row that has a match by this edge can be read. If there are few shapes and
   * they are read at their homes, it is those, and the keys of the points that can have one.
   */
  private static Pruning near(JoinEdge edge, GeometrySummary probes, boolean readAtHome) {
    Reach reach = edge.predicate().reach();
    boolean fewShapes =
        probes.shapes() == 0
            || (readAtHome && probes.isMostlyPoints() && !probes.shapeKeys().equals(KeyRanges.ALL));
    // On the globe an edge may leave its shape's box.
    double bulge = reach == Reach.GEODESIC && !fewShapes ? probes.bulge() : 0;
    double span = fewShapes ? 0 : probes.span() + bulge;
    if (!(edge.side() instanceof JoinSide.BroadcastSide side)
        || !EnvelopeExpansion.isFaithful(reach, probes.extent())
        || bulge >= Geodesy.UNBOUNDED) {
      return Pruning.ALL_KEYS;
    }
    Plan rows = side.rows() instanceof Broadcast broadcast ? broadcast.input() : side.rows();
    List<SpatialExchange.File> kept =
        rows instanceof SpatialExchange.Pull pull ? pull.kept() : List.of();
    Batch sent =
        switch (rows) {
          case Values values -> values.rows();
          case SpatialExchange.Pull pull -> pull.sent();
          default -> null;
        };
    if (sent == null || sent.size() + kept.size() > MOST_WINDOWS) {
      return new Pruning(KeyRanges.ALL, sent == null);
    }
    BatchIndex index = ComputedSideIndex.index(side.operand(), reach, sent);
    Set<Integer> srids = new HashSet<>(index.srids());
    List<Box> windows = new ArrayList<>();
    IntStream.range(0, index.size()).mapToObj(index::reach).forEach(windows::add);
    for (SpatialExchange.File file : kept) {
      srids.addAll(file.srids());
      windows.addAll(file.cover().boxes());
    }
    if (!new SridCheck(reach, srids).accepts(probes.srids())) {
      return Pruning.ALL_KEYS;
    }
    List<Cell> cells = new ArrayList<>();
    for (Box window : windows) {
      Box box = window.widen(span, span);
      cells.addAll(Cell.covering(box.intersection(probes.extent()), kept.isEmpty() ? DETAIL : 1));
    }
    return new Pruning(
        KeyRanges.of(cells).union(fewShapes ? probes.shapeKeys() : KeyRanges.NONE), false);
  }
}

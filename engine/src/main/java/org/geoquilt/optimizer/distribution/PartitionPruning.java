package org.geoquilt.optimizer.distribution;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Gather.Pruning;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialShuffle;

/**
 * Partition pruning: finds the keys that each {@link Gather} needs, so that a query about one place
 * asks only the workers there. It is static for tables' footprints and constant shapes, and dynamic
 * for shapes that a broadcast has yet to compute. The {@link Windows} may be on any table of a
 * join.
 */
public final class PartitionPruning {
  /** Cells this much finer than a window cover little else. */
  private static final int DETAIL = 3;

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
    int tiled = scan.columns().indexOf(Scan.placing(table.columns()));
    return new Pruning(table.footprint(), false).intersection(near(edges, tiled, table.geometry()));
  }

  /**
   * Every key at which a row that passes the edges can be read. If there are few shapes and they
   * are read at their homes, it is those, and the keys of the points that can pass.
   */
  private static Pruning near(List<JoinEdge> edges, int tiled, GeometrySummary probes) {
    boolean readAtHome = edges.stream().noneMatch(JoinEdge::atReferencePoint);
    boolean fewShapes =
        probes.shapes() == 0
            || (readAtHome && probes.isMostlyPoints() && !probes.shapeKeys().equals(KeyRanges.ALL));
    Windows windows = Windows.of(edges, tiled, probes, fewShapes ? 0 : probes.bulge());
    KeyRanges keys = KeyRanges.ALL;
    for (Windows.Cover cover : windows.known()) {
      List<Cell> cells = new ArrayList<>();
      for (Box window : cover.boxes()) {
        Box box = Windows.around(window, fewShapes ? 0 : probes.span(), probes);
        cells.addAll(Cell.covering(box, cover.isRough() ? 1 : DETAIL));
      }
      keys = keys.intersection(KeyRanges.of(cells));
    }
    return new Pruning(
        keys.union(fewShapes ? probes.shapeKeys() : KeyRanges.NONE), windows.dynamic());
  }
}

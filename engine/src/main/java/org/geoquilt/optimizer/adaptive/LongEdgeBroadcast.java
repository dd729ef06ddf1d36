package org.geoquilt.optimizer.adaptive;

import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.halo.HaloJoin;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * Outliers apart: the few rows of a side that have long edges are put into the plan. On the globe
 * such an edge is an arc far from where its row is stored, and one of them would otherwise widen
 * every task's halo by that much. Of a giant only those edges are sent.
 *
 * <p>It only saves work. Whichever bulge it settles on, and if none, the answer is the same.
 *
 * @param gateway runs tasks
 */
public record LongEdgeBroadcast(Snapshot snapshot, TaskContext gateway, List<Double> bulges) {
  /**
   * In degrees, tried in turn. The first is about 100 m, by which an edge of 100 km strays at
   * middle latitudes.
   */
  public static final List<Double> BULGES = List.of(0.001, 0.03, 1.0, 30.0);

  /** The rows are sent with every task. */
  private static final long MOST_BYTES = 1 << 20;

  /** A plan for tasks, with the same rows. */
  public Plan addTo(Plan plan) {
    return switch (plan.mapInputs(this::addTo)) {
      case SpatialJoin(Plan input, JoinEdge edge) -> new SpatialJoin(input, addTo(edge));
      case NearestSearch search -> search.withEdge(addTo(search.edge()));
      case Plan other -> other;
    };
  }

  /**
   * The same for the joins at the top of a plan that the gateway runs itself, but only where their
   * halo would else be the whole table.
   */
  public Plan addToOwn(Plan plan) {
    return switch (plan) {
      case Filter _, Project _ -> plan.mapInputs(this::addToOwn);
      case SpatialJoin(Plan input, JoinEdge edge) ->
          new SpatialJoin(addToOwn(input), addIfUnbounded(edge));
      case NearestSearch search -> search.withEdge(addIfUnbounded(search.edge()));
      default -> plan;
    };
  }

  /** A side's own edges may have broadcasts that are not values yet. */
  private JoinEdge addIfUnbounded(JoinEdge edge) {
    return edge.side() instanceof JoinSide.IndexedSide side
            && side.edges().isEmpty()
            && Math.min(side.geometry().bulge(), side.longEdged().bulge()) >= Geodesy.UNBOUNDED
        ? addTo(edge)
        : edge;
  }

  private JoinEdge addTo(JoinEdge given) {
    if (!(given.side() instanceof JoinSide.IndexedSide indexed)) {
      return given;
    }
    JoinSide.IndexedSide side =
        indexed.withEdges(indexed.edges().stream().map(this::addTo).toList());
    JoinEdge edge = given.withSide(side);
    if (edge.strategy() != JoinStrategy.HALO
        || edge.predicate().reach() != Reach.GEODESIC
        || !HaloJoin.serves(edge)) {
      return edge;
    }
    for (double bulge : bulges) {
      JoinSide.LongEdgedRows rows = bulge < side.geometry().bulge() ? collect(edge, bulge) : null;
      if (rows != null) {
        return edge.withSide(side.withLongEdged(rows));
      }
    }
    return edge;
  }

  /** Null if they are too many, or cannot be had: the query itself may never reach those rows. */
  private JoinSide.LongEdgedRows collect(JoinEdge edge, double bulge) {
    long table = ((JoinSide.IndexedSide) edge.side()).scan().table();
    KeyRanges ranges = snapshot.table(table).orElseThrow().footprint();
    HaloScan scan = HaloScan.of(edge, bulge);
    BufferedRows held = new BufferedRows(scan.types());
    try (BatchSource rows = gateway.delegate(ranges, scan)) {
      return held.fill(rows, Long.MAX_VALUE, MOST_BYTES)
          ? new JoinSide.LongEdgedRows(bulge, held.drain())
          : null;
    } catch (SqlException _) {
      gateway.checkpoint();
      return null;
    }
  }
}

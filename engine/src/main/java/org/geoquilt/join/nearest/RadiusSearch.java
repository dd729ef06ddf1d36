package org.geoquilt.join.nearest;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.HashJoin;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.order.LimitOperator;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Values;
import org.locationtech.jts.geom.Geometry;

/**
 * Nearest neighbours by distance joins of growing radius, for any probes and in bounded memory.
 * Once enough neighbours lie within some radius of a row, its nearest are among them. A row that
 * never finds enough is compared with the whole side, since rows at no distance at all, NULL or
 * empty, then count as well.
 */
final class RadiusSearch {
  private static final double GROWTH = 3;
  private static final double HALF_WAY_ROUND = 21e6;

  /** No more neighbours than these are kept from one batch to the next. */
  private static final int MOST_SHARED = 4096;

  private final NearestOrder order;
  private final NearestSearch plan;
  private final JoinContext task;
  private final SpatialJoinOperator join;
  private final MemoryReservation memory;
  private final Projection keys;
  private final Evaluator condition;
  private final Evaluator geometry;
  private final boolean sharesAnswerOfNull;

  /** The neighbours of every probe without a shape, once the first of those has found them. */
  private List<Object[]> ofNull;

  /** The join follows the plan's edge. */
  RadiusSearch(
      NearestOrder order, JoinContext task, SpatialJoinOperator join, MemoryReservation memory) {
    this.order = order;
    plan = order.plan;
    sharesAnswerOfNull = order.treatsProbesAlike && plan.count().rows() <= MOST_SHARED;
    geometry = ExpressionCompiler.compile(plan.edge().probe().geometry());
    this.task = task;
    this.join = join;
    this.memory = memory;
    keys = new Projection(plan.keys());
    condition = ExpressionCompiler.compile(plan.condition());
  }

  /**
   * The joined rows.
   *
   * @param first the radius to begin with, as a gap
   * @param hopeless rows for which no radius is enough
   */
  Batch search(Batch batch, double first, IntPredicate hopeless) {
    NearestHeaps best = new NearestHeaps(plan, batch.size(), memory);
    if (plan.bounded()) {
      searchWithin(batch, RowNumbers.range(0, batch.size()), 0, best);
      return output(batch, best::of);
    }
    Vector shapes = geometry.evaluate(batch);
    IntPredicate shares = row -> sharesAnswerOfNull && shapes.isNull(row);
    int[] scout =
        IntStream.range(0, batch.size()).filter(shares).limit(ofNull == null ? 1 : 0).toArray();
    int[] pending = IntStream.range(0, batch.size()).filter(hopeless.or(shares).negate()).toArray();
    if (!join.side().extent().isEmpty()) {
      Metric metric = DistanceFunction.of(plan.keys().getFirst()).metric();
      double farthest = metric.isGeodesic() ? HALF_WAY_ROUND : farthestOnPlane(shapes);
      double radius = Math.max(metric.greatestDistance(first), farthest * 1e-9);
      for (boolean more = true; more && pending.length > 0; radius *= GROWTH) {
        searchWithin(batch, pending, radius, best);
        pending = best.clearUnlessFull(pending);
        more = radius < farthest;
      }
    }
    int[] wanting =
        Ints.concat(
            pending,
            scout,
            IntStream.range(0, batch.size()).filter(hopeless.and(shares.negate())).toArray());
    if (wanting.length > 0) {
      compareWithAll(probes(batch, wanting, 0), best);
    }
    ofNull = scout.length > 0 ? best.of(scout[0]) : ofNull;
    return output(batch, row -> shares.test(row) ? ofNull : best.of(row));
  }

  /**
   * Compares each row with all that pass the condition's equalities, by a hash join. Returns the
   * joined rows, or null if that makes more than so many pairs.
   */
  Batch searchByEqualities(Batch batch, long mostPairs) {
    NearestHeaps best = new NearestHeaps(plan, batch.size(), memory);
    Batch probes = probes(batch, RowNumbers.range(0, batch.size()), 0);
    Plan side = withKeysOf(probes, plan.edge().side().asPlan());
    List<Type> types = PlanBuilder.concat(plan.input().types(), NearestSearch.ADDED_COLUMNS);
    // The few probes are hashed and the side streams past them, so its shapes stay undecoded.
    int own = types.size();
    int theirs = PlanBuilder.width(side);
    Expr equal = order.equalities.renumber(column -> column < own ? column + theirs : column - own);
    Join byKeys = new Join(JoinKind.INNER, side, new Values(types, probes), equal);
    List<Integer> probesFirst =
        PlanBuilder.concat(
            PlanBuilder.positions(theirs, theirs + own), PlanBuilder.positions(0, theirs));
    // Each row of the side is in some pair, so one that is cut off shows as too many pairs.
    BatchSource rows = new LimitOperator(open(side), 0, LongMath.saturatedAdd(mostPairs, 1));
    long count = 0;
    try (BatchSource found =
        new HashJoin(byKeys, rows, BatchSource.of(List.of(probes)), task.context, 0)) {
      for (Batch joined = found.next(); joined != null; joined = found.next()) {
        Batch pairs = joined.select(probesFirst);
        count += pairs.size();
        if (count > mostPairs) {
          return null;
        }
        offer(pairs.take(condition.select(pairs)), best);
      }
    }
    return output(batch, best::of);
  }

  /** Returns those of the side's rows that have the keys of some probe. */
  private Plan withKeysOf(Batch probes, Plan side) {
    JoinKeys equal = order.keysOf(order.equalities);
    List<Type> types = equal.left().stream().map(Expr::type).toList();
    List<Expr> given = PlanBuilder.columns(types, PlanBuilder.width(side));
    List<Expr> terms = new ArrayList<>();
    for (int key = 0; key < types.size(); key++) {
      String symbol = equal.strict().contains(key) ? "=" : "is_not_distinct_from";
      terms.add(
          new Expr.Call(symbol, List.of(equal.right().get(key), given.get(key)), Type.BOOLEAN));
    }
    Values keys = new Values(types, new Projection(equal.left()).apply(probes).flat());
    return new Join(JoinKind.SEMI, side, keys, Expr.and(terms));
  }

  private BatchSource open(Plan ofSide) {
    return plan.edge().side() instanceof JoinSide.IndexedSide
        ? task.context.delegate(KeyRanges.ALL, ofSide)
        : task.opener.apply(ofSide);
  }

  private void searchWithin(Batch batch, int[] rows, double radius, NearestHeaps best) {
    try (BatchSource found = join.probeWith(BatchSource.of(List.of(probes(batch, rows, radius))))) {
      for (Batch pairs = found.next(); pairs != null; pairs = found.next()) {
        offer(pairs, best);
      }
    }
  }

  private static Batch probes(Batch batch, int[] rows, double radius) {
    Vector positions = new LongVector(Arrays.stream(rows).asLongStream().toArray());
    Vector radii = Vector.constant(Type.DOUBLE, radius, rows.length);
    return batch.take(rows).beside(new Batch(rows.length, List.of(positions, radii)));
  }

  /** Holds every neighbour of every row. It need not be exact: it only ends the search. */
  private double farthestOnPlane(Vector shapes) {
    Box all = join.side().extent();
    for (int row = 0; row < shapes.size(); row++) {
      Box box = shapes.isNull(row) ? Box.EMPTY : Box.of((Geometry) shapes.get(row));
      all = Double.isFinite(box.margin()) ? all.union(box) : all;
    }
    return all.margin();
  }

  private void offer(Batch pairs, NearestHeaps best) {
    int width = PlanBuilder.width(plan.input());
    List<Vector> neighbours =
        pairs.columns().subList(width + NearestSearch.ADDED_COLUMNS.size(), pairs.columns().size());
    best.offer(((LongVector) pairs.column(width).flat()).values(), keys.apply(pairs), neighbours);
  }

  private void compareWithAll(Batch probes, NearestHeaps best) {
    try (BatchSource all = open(plan.edge().side().asPlan())) {
      for (Batch neighbours = all.next(); neighbours != null; neighbours = all.next()) {
        for (int probe = 0; probe < probes.size(); probe++) {
          task.context.checkpoint();
          Batch pairs = beside(probes, probe, neighbours);
          offer(pairs.take(condition.select(pairs)), best);
        }
      }
    }
  }

  private Batch output(Batch batch, IntFunction<List<Object[]>> best) {
    List<Type> types = plan.edge().side().types();
    List<Integer> rows = new ArrayList<>();
    List<Object[]> neighbours = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      neighbours.addAll(best.apply(row));
      if (neighbours.size() == rows.size() && plan.kind() == JoinKind.LEFT) {
        neighbours.add(new Object[types.size()]);
      }
      while (rows.size() < neighbours.size()) {
        rows.add(row);
      }
    }
    return batch
        .take(rows.stream().mapToInt(row -> row).toArray())
        .beside(Batch.ofRows(types, neighbours));
  }

  /** One probe with each of the sides. */
  private static Batch beside(Batch probes, int probe, Batch neighbours) {
    int[] repeated = new int[neighbours.size()];
    Arrays.fill(repeated, probe);
    return probes.take(repeated).beside(neighbours);
  }
}

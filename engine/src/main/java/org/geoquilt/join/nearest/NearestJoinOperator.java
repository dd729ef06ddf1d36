package org.geoquilt.join.nearest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.locationtech.jts.geom.Geometry;

/**
 * A k-nearest-neighbour join by distance joins of growing radius, which runs a {@link
 * NearestSearch}. Once enough neighbours lie within some radius of a row, its nearest are among
 * them. A row that never finds enough is compared with the whole side, since rows at no distance at
 * all, NULL or empty, then count as well.
 */
public final class NearestJoinOperator implements BatchSource {
  /** The first radius, as a share of the one that would do if the side were spread evenly. */
  private static final double FIRST_SHARE = 1.0 / 8;

  /** By then the radius has passed the one that would do for an even spread. */
  private static final int NEAR_ROUNDS = 3;

  private static final int PILOTED = 16;

  /** Of all the heaps that are kept at once, unless one alone has more. */
  private static final long MOST_ENTRIES = 1 << 16;

  private static final double METRES_PER_DEGREE = 111_000;
  private static final double HALF_WAY_ROUND = 21e6;

  private final NearestSearch plan;
  private final JoinContext task;
  private final BatchSource input;
  private final SpatialJoinOperator radiusJoin;
  private final Projection keys;
  private final Evaluator distance;
  private final Evaluator condition;
  private final MemoryReservation memory;
  private final int width;
  private BatchSource slices = BatchSource.of(List.of());

  public NearestJoinOperator(NearestSearch plan, JoinContext task) {
    this.plan = plan;
    this.task = task;
    input = task.opener.apply(plan.input());
    radiusJoin = new SpatialJoinOperator(plan.edge(), task);
    keys = new Projection(plan.keys());
    distance = ExpressionCompiler.compile(plan.keys().getFirst());
    condition = ExpressionCompiler.compile(plan.condition());
    memory = task.context.memory().reserve("a nearest-neighbour join");
    width = plan.input().types().size();
  }

  @Override
  public Batch next() {
    Batch batch = slices.next();
    while (batch == null) {
      Batch whole = input.next();
      if (whole == null) {
        return null;
      }
      int rows = Math.clamp(MOST_ENTRIES / Math.max(1, plan.count()), 1, Integer.MAX_VALUE);
      slices = BatchSource.inSlices(whole.size(), rows, whole::slice);
      batch = slices.next();
    }
    memory.close();
    return output(batch, new Search(batch).run());
  }

  /** The search for one batch. */
  private final class Search {
    private final Batch batch;
    private final NearestHeaps best;
    private final SearchRadii radii;

    /** The rows that have too few neighbours at any radius. */
    private final IntArrayList wanting = new IntArrayList();

    Search(Batch batch) {
      this.batch = batch;
      best = new NearestHeaps(plan, batch.size(), memory);
      Box extent = radiusJoin.side().extent();
      double farthest = farthest(batch, extent);
      radii =
          new SearchRadii(batch.size(), Math.max(firstRadius(extent), farthest * 1e-9), farthest);
    }

    NearestHeaps run() {
      int[] all = RowNumbers.range(0, batch.size());
      if (radiusJoin.side().extent().isEmpty()) {
        wanting.addElements(0, all);
      } else {
        searchFar(widen(all, NEAR_ROUNDS));
      }
      if (!wanting.isEmpty()) {
        compareWithAll(probes(wanting.toIntArray()), best);
      }
      return best;
    }

    /** Returns the rows that must look farther still. */
    private int[] widen(int[] rows, int rounds) {
      int[] pending = rows;
      for (int round = 0; round < rounds && pending.length > 0; round++) {
        try (BatchSource found = radiusJoin.probeWith(BatchSource.of(List.of(probes(pending))))) {
          for (Batch pairs = found.next(); pairs != null; pairs = found.next()) {
            offer(pairs, best);
          }
        }
        IntArrayList farther = new IntArrayList();
        for (int row : best.clearUnlessFull(pending)) {
          (radii.grow(row) ? farther : wanting).add(row);
        }
        pending = farther.toIntArray();
      }
      return pending;
    }

    /**
     * From afar, a radius that grows blindly takes in most of the side at once. Rows come in curve
     * order, so a few go first, and the neighbours of each show those after it how far to look.
     */
    private void searchFar(int[] rows) {
      int[] pilots =
          IntStream.range(0, rows.length)
              .filter(at -> at % PILOTED == 0)
              .map(at -> rows[at])
              .toArray();
      if (pilots.length > 1) {
        searchFar(pilots);
        int[] followers = IntStream.range(0, rows.length).filter(at -> at % PILOTED != 0).toArray();
        for (int at : followers) {
          learn(
              rows[at],
              pilots[at / PILOTED],
              pilots[Math.min(at / PILOTED + 1, pilots.length - 1)]);
        }
        widen(RowNumbers.take(rows, followers), Integer.MAX_VALUE);
      } else {
        widen(rows, Integer.MAX_VALUE);
      }
    }

    private void learn(int row, int pilot, int otherPilot) {
      radii.learn(
          row,
          Math.min(best.lastDistance(pilot), best.lastDistance(otherPilot)),
          Math.min(toNeighboursOf(pilot, row), toNeighboursOf(otherPilot, row)));
    }

    /** How far a row is from the farthest of another's neighbours; infinite if that is unknown. */
    private double toNeighboursOf(int other, int row) {
      List<Object[]> neighbours = best.of(other);
      Vector distances =
          distance.evaluate(
              beside(
                  probes(new int[] {row}),
                  0,
                  Batch.ofRows(plan.edge().side().types(), neighbours)));
      return IntStream.range(0, neighbours.size())
          .mapToDouble(
              at -> distances.get(at) instanceof Double known ? known : Double.POSITIVE_INFINITY)
          .max()
          .orElse(Double.POSITIVE_INFINITY);
    }

    private Batch probes(int[] rows) {
      Vector positions = new LongVector(Arrays.stream(rows).asLongStream().toArray());
      return batch.take(rows).beside(new Batch(rows.length, List.of(positions, radii.of(rows))));
    }
  }

  /** One probe with each of the sides. */
  private static Batch beside(Batch probes, int probe, Batch neighbours) {
    int[] repeated = new int[neighbours.size()];
    Arrays.fill(repeated, probe);
    return probes.take(repeated).beside(neighbours);
  }

  private boolean isGeodesic() {
    return plan.edge().predicate().reach() == Reach.GEODESIC;
  }

  private double firstRadius(Box extent) {
    double even =
        diagonal(extent) * Math.sqrt((double) plan.count() / Math.max(1, plan.sideRows()));
    return FIRST_SHARE * even * (isGeodesic() ? METRES_PER_DEGREE : 1);
  }

  /**
   * A radius that holds every neighbour of every row. It need not be exact: it only ends the
   * search.
   */
  private double farthest(Batch batch, Box extent) {
    if (isGeodesic()) {
      return HALF_WAY_ROUND;
    }
    Vector geometry = ExpressionCompiler.compile(plan.edge().probe().geometry()).evaluate(batch);
    Box all = extent;
    for (int row = 0; row < batch.size(); row++) {
      all = geometry.isNull(row) ? all : all.union(Box.of((Geometry) geometry.get(row)));
    }
    return diagonal(all);
  }

  private static double diagonal(Box box) {
    return box.isEmpty() ? 0 : Math.hypot(box.maxX() - box.minX(), box.maxY() - box.minY());
  }

  private void offer(Batch pairs, NearestHeaps best) {
    List<Vector> neighbours =
        pairs.columns().subList(width + NearestSearch.ADDED_COLUMNS.size(), pairs.columns().size());
    best.offer(((LongVector) pairs.column(width).flat()).values(), keys.apply(pairs), neighbours);
  }

  private void compareWithAll(Batch probes, NearestHeaps best) {
    JoinSide side = plan.edge().side();
    Plan whole = side.asPlan();
    try (BatchSource all =
        side instanceof JoinSide.IndexedSide
            ? task.context.delegate(KeyRanges.ALL, whole)
            : task.opener.apply(whole)) {
      for (Batch neighbours = all.next(); neighbours != null; neighbours = all.next()) {
        for (int probe = 0; probe < probes.size(); probe++) {
          task.context.checkpoint();
          Batch pairs = beside(probes, probe, neighbours);
          offer(pairs.take(condition.select(pairs)), best);
        }
      }
    }
  }

  private Batch output(Batch batch, NearestHeaps best) {
    List<Type> types = plan.edge().side().types();
    List<Integer> rows = new ArrayList<>();
    List<Object[]> neighbours = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      neighbours.addAll(best.of(row));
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

  @Override
  public void close() {
    memory.close();
    radiusJoin.close();
    input.close();
  }
}

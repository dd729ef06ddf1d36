package org.geoquilt.join.nearest;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.halo.Neighbourhood;
import org.geoquilt.join.halo.Places;
import org.geoquilt.join.halo.Surroundings;
import org.geoquilt.operator.JoinMeter;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;

/**
 * A k-nearest-neighbour join, which runs a {@link NearestSearch}. Nearly all rows are served by a
 * {@link RunSearch} in the side's {@link Surroundings}. The others, and all of them once there is
 * no room for a halo, take a {@link RadiusSearch}.
 */
public final class NearestJoinOperator extends ConcatenatedSource {
  /** The first gap that is fetched, as a share of what would do if the side were spread evenly. */
  private static final double FIRST_SHARE = 1.0 / 4;

  private static final double GROWTH = 2;

  /** By then the gap has grown from the least to the greatest that there is. */
  private static final int MOST_ROUNDS = 48;

  /** If the condition bounds the distance, a join on it fetches less than a long search. */
  private static final int MOST_ROUNDS_IF_BOUNDED = 3;

  /** A row looks at up to so many of its nearest for those that pass the condition. */
  private static final int MOST_WANTED = 4096;

  /** The same, if the condition bounds the distance, and so a join on it is cheap. */
  private static final int MOST_WANTED_IF_BOUNDED = 16;

  /** Of all the neighbours that are kept at once, unless one row has more. */
  private static final long MOST_ENTRIES = 1 << 16;

  /** A search with ties takes fewer rows at once, as if each had this many neighbours more. */
  private static final long ROOM_FOR_TIES = 64;

  /** A joined row only refers to its two halves, until its values are read. */
  private static final long JOINED_ROW_BYTES = 64;

  /**
   * What scanning a row and ranking a pair with equal keys cost, if a search's candidate costs 1.
   */
  private static final double SCAN_COST = 0.1;

  private static final double PAIR_COST = 0.25;

  /** One in so many rows searches first, to show how many of the nearest pass an equality. */
  private static final int ROWS_FOR_EACH_TRIED = 8;

  private final NearestSearch plan;
  private final JoinContext task;
  private final JoinMeter meter;
  private final BatchSource input;
  private final SpatialJoinOperator join;
  private final MemoryReservation memory;
  private final NearestOrder order;
  private final RadiusSearch byRadius;
  private final Evaluator geometry;
  private final Metric metric;
  private BatchSource slices = BatchSource.of(List.of());

  /** Null until it is needed, and if the side has none. */
  private Surroundings surroundings;

  public static BatchSource open(NearestSearch plan, JoinContext task) {
    JoinMeter meter = new JoinMeter(() -> JoinMeter.nameOf(plan), task.context);
    return meter.output(new NearestJoinOperator(plan, task, meter));
  }

  private NearestJoinOperator(NearestSearch plan, JoinContext task, JoinMeter meter) {
    this.meter = meter;
    this.plan = plan;
    this.task = task;
    input = meter.firstInput(task.opener.apply(plan.input()));
    join = new SpatialJoinOperator(plan.edge(), task);
    memory = task.context.memory().reserve("a nearest-neighbour join");
    order = new NearestOrder(plan);
    byRadius = new RadiusSearch(order, task, join, memory);
    geometry = ExpressionCompiler.compile(plan.edge().probe().geometry());
    metric = order.function.metric();
  }

  @Override
  protected BatchSource nextPhase() {
    Batch batch = slices.next();
    while (batch == null) {
      Batch whole = input.next();
      if (whole == null) {
        return null;
      }
      long entries =
          LongMath.saturatedAdd(plan.count().rows(), plan.count().withTies() ? ROOM_FOR_TIES : 0);
      int rows = Math.clamp(MOST_ENTRIES / entries, 1, Integer.MAX_VALUE);
      slices = BatchSource.inSlices(whole.size(), rows, whole::slice);
      batch = slices.next();
    }
    memory.close();
    return BatchSource.of(new Search(batch).run());
  }

  /** The search for one batch. */
  private final class Search {
    private final Batch batch;
    private final List<Batch> output = new ArrayList<>();

    /** The rows for a {@link RadiusSearch}, and those of them that no radius will help. */
    private final IntArrayList left = new IntArrayList();

    private final BitSet exhausted = new BitSet();
    private Places places;

    /** The share of the nearest rows that passed the condition, in the last round. */
    private double selectivity;

    private int joinedByKeys;
    private boolean hasTriedKeys;

    Search(Batch batch) {
      this.batch = batch;
    }

    List<Batch> run() {
      int[] eligible = order.ofProbe.select(batch);
      if (plan.kind() == JoinKind.LEFT && eligible.length < batch.size()) {
        addUnmatched(eligible);
      }
      int[] suited = suited(eligible);
      int tried = Math.ceilDiv(suited.length, mayTurnToKeys() ? ROWS_FOR_EACH_TRIED : 1);
      int[] rest = Arrays.copyOfRange(suited, tried, suited.length);
      if (!searchFartherAndFarther(Arrays.copyOf(suited, tried), rest)) {
        searchFartherAndFarther(rest, new int[0]);
      }
      meter.count("nearest search of a run", eligible.length - left.size() - joinedByKeys);
      if (!left.isEmpty()) {
        int[] rows = left.toIntArray();
        output.add(byRadius.search(batch.take(rows), firstGap(), at -> exhausted.get(rows[at])));
      }
      output.removeIf(rows -> rows.size() == 0);
      return output;
    }

    /** Returns whether it turned to the keys, and so has joined the waiting rows too. */
    private boolean searchFartherAndFarther(int[] rows, int[] waiting) {
      long most =
          Math.max(plan.count().rows(), plan.bounded() ? MOST_WANTED_IF_BOUNDED : MOST_WANTED);
      long wanted = order.ofPair == null ? plan.count().rows() : plan.count().rows() + 1;
      int[] pending = rows;
      for (; pending.length > 0 && wanted <= most + 1; wanted *= 4) {
        pending = searchRuns(pending, (int) wanted);
        if (pending.length > 0 && turnsToKeys(Ints.concat(pending, waiting))) {
          return true;
        }
      }
      left.addElements(left.size(), pending);
      return false;
    }

    private void addUnmatched(int[] eligible) {
      int[] others =
          IntStream.range(0, batch.size())
              .filter(row -> Arrays.binarySearch(eligible, row) < 0)
              .toArray();
      List<Vector> nulls =
          plan.edge().side().types().stream()
              .map(type -> Vector.constant(type, null, others.length))
              .toList();
      output.add(batch.take(others).beside(new Batch(others.length, nulls)));
    }

    /** Those of the rows that a {@link RunSearch} can serve, in curve order. The rest are left. */
    private int[] suited(int[] rows) {
      IntArrayList suited = new IntArrayList(rows.length);
      places =
          rows.length == 0 || surroundings() == null
              ? null
              : new Places(geometry.evaluate(batch), metric);
      boolean comparable = places != null && haveOneSrid(places);
      for (int row : rows) {
        (comparable && places.suits(row) ? suited : left).add(row);
      }
      if (comparable && !places.isStored()) {
        long[] keys = new long[batch.size()];
        suited.forEach(row -> keys[row] = Grid.key(places.box(row).minX(), places.box(row).minY()));
        suited.unstableSort((one, other) -> Long.compare(keys[one], keys[other]));
      }
      return suited.toIntArray();
    }

    /** Returns the rows that must look at more than so many. */
    private int[] searchRuns(int[] rows, int wanted) {
      Ranking ranking = new Ranking(order, surroundings, batch, places, wanted, this::addRanked);
      int[] pending = rows;
      double gap = firstGap();
      int rounds = plan.bounded() ? MOST_ROUNDS_IF_BOUNDED : MOST_ROUNDS;
      while (pending.length > 0) {
        RunSearch search = new RunSearch(ranking, pending, gap, task.context::checkpoint);
        search.run();
        left.addAll(search.crowded);
        pending = search.deferred.toIntArray();
        boolean looksFarther = !search.missing.isEmpty();
        if ((looksFarther && (--rounds == 0 || !surroundings.cover(search.missing)))
            || !surroundings.load(search.absent)) {
          left.addElements(left.size(), pending);
          break;
        }
        gap *= looksFarther ? GROWTH : 1;
      }
      left.addAll(ranking.exhausted);
      ranking.exhausted.forEach(exhausted::set);
      selectivity = (ranking.passed + 1.0) / (ranking.tested + 1);
      return ranking.unfinished.toIntArray();
    }

    private void addRanked(Batch joined) {
      if (plan.count().withTies()) {
        memory.add(JOINED_ROW_BYTES * joined.size());
      }
      output.add(joined);
    }

    private boolean mayTurnToKeys() {
      return !hasTriedKeys && !plan.bounded() && !order.equalities.equals(Expr.TRUE);
    }

    /**
     * An equality that few of the nearest rows pass makes a long search. A key that follows places
     * does not, and no statistic tells which it is, so the search's own record decides. Returns
     * whether these rows have been joined.
     */
    private boolean turnsToKeys(int[] rows) {
      double bySearch = rows.length * (double) plan.count().rows() / selectivity;
      double byKeys = plan.sideRows() * (SCAN_COST + PAIR_COST * rows.length * selectivity);
      if (!mayTurnToKeys() || !task.context.takesFastPath(byKeys < bySearch)) {
        return false;
      }
      hasTriedKeys = true;
      Batch joined = byRadius.searchByEqualities(batch.take(rows), (long) (bySearch / PAIR_COST));
      if (joined == null) {
        return false;
      }
      output.add(joined);
      joinedByKeys = rows.length;
      meter.count("nearest among equal keys", rows.length);
      return true;
    }
  }

  /** Otherwise comparing them may be an error, which a join raises. */
  private boolean haveOneSrid(Places probes) {
    Set<Integer> srids = new HashSet<>(join.side().srids().side());
    srids.addAll(probes.srids());
    return srids.size() == 1
        && (!metric.isGeodesic() || Geometries.canBeGeography(srids.iterator().next()));
  }

  private Surroundings surroundings() {
    if (surroundings != null
        || !plan.byDistance()
        || plan.count().rows() > MOST_WANTED
        || join.side().extent().isEmpty()) {
      return surroundings;
    }
    if (plan.edge().side() instanceof JoinSide.IndexedSide side) {
      surroundings =
          Neighbourhood.suits(metric, side.geometry()) ? join.neighbourhood(metric) : null;
    } else if (!plan.bounded() && (metric.isGeodesic() || metric.suits(join.side().extent()))) {
      surroundings = new ComputedSurroundings(join.side(), metric);
    }
    return surroundings;
  }

  private double firstGap() {
    Box extent = join.side().extent();
    double size = Math.min(extent.margin(), metric.isGeodesic() ? 360 : Double.MAX_VALUE);
    return FIRST_SHARE * size * Math.sqrt(plan.count().rows() / Math.max(1, plan.sideRows()));
  }

  @Override
  protected void release() {
    memory.close();
    join.close();
    input.close();
  }
}

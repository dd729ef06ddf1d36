package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.join.RandomTable.GEOMETRY;
import static org.geoquilt.join.RandomTable.N;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.Box;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.optimizer.distribution.ScatteredCluster.FastPaths;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

/**
 * Forces the selection by join indexes and windows, and each way of merging points and shapes, on
 * and off. The reference joins every pair, with no fast path.
 */
class StarAggregationTest {
  private static final long SEEDS = Long.getLong("seeds", briefOrFull(3, 100));
  private static final List<String> PREDICATES =
      List.of("st_intersects", "st_intersects", "st_contains", "st_covers", "st_touches");
  private static final List<JoinKind> KINDS =
      List.of(JoinKind.INNER, JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI);

  @Test
  void testFastPathsChangeNoAnswer() {
    long preAggregated =
        LongStream.range(0, SEEDS).parallel().map(s -> new Trial(s, false).run()).sum();
    assertThat(preAggregated).isGreaterThan(SEEDS);
  }

  @Test
  void testSlotsOfChainsChangeNoAnswer() {
    long slotted =
        LongStream.range(0, 4 * SEEDS)
            .parallel()
            .map(
                seed -> {
                  Trial trial = new Trial(seed, true);
                  int _ = trial.run();
                  return trial.cluster.rowsCounted("slots of a chain");
                })
            .sum();
    assertThat(slotted).isGreaterThan(SEEDS);
  }

  private static final class Trial {
    private final boolean ofShapes;
    private final long seed;
    private final Random random;
    private final AwkwardShapes shapes;
    private final List<RandomTable> tables;
    private final Snapshot snapshot;
    private final ScatteredCluster cluster;

    /** The largest table has points, or else shapes at the start of a chain. */
    Trial(long seed, boolean ofShapes) {
      this.ofShapes = ofShapes;
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L + 1);
      shapes = new AwkwardShapes(random);
      boolean odd = seed % 4 == 0;
      Supplier<Geometry> points =
          () -> odd && random.nextInt(500) == 0 ? shapes.shape() : shapes.point();
      Supplier<Geometry> areas = () -> odd && random.nextInt(6) == 0 ? shapes.any() : area();
      tables =
          List.of(
              ofShapes
                  ? new RandomTable(1, random, odd ? shapes::any : shapes::shape, 120)
                  : new RandomTable(1, random, points, 12_000, seed % 3 == 0),
              new RandomTable(2, random, areas, 9),
              new RandomTable(3, random, areas, 5));
      snapshot =
          new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
      cluster = new ScatteredCluster(random, snapshot, tables);
    }

    /** Returns how many of its queries were pre-aggregated. */
    int run() {
      int preAggregated = 0;
      for (int query = 0; query < 3; query++) {
        Plan joined = ofShapes ? chain() : joins();
        Plan rows = withArguments(joined);
        List<Integer> keys = keys(joined.types().size());
        List<AggregateCall> calls = calls(rows, joined.types().size());
        Plan fast = Optimizer.plan(new Aggregate(rows, keys, calls), snapshot);
        Plan plain =
            Optimizer.plan(
                new Aggregate(new Limit(rows, 0, Long.MAX_VALUE), keys, calls), snapshot);
        List<String> expected = answer(plain, FastPaths.NEVER);
        for (FastPaths paths : FastPaths.values()) {
          assertThat(answer(fast, paths)).as("seed %d, %s", seed, paths).isEqualTo(expected);
        }
        assertThat(answer(plain, FastPaths.ALWAYS)).as("seed %d, pairs", seed).isEqualTo(expected);
        if (query == 2) {
          cluster.evictAtRandom();
          assertThat(answer(fast, FastPaths.ALWAYS)).as("seed %d", seed).isEqualTo(expected);
        }
        preAggregated += preAggregates(fast) ? 1 : 0;
      }
      return preAggregated;
    }

    private List<String> answer(Plan plan, FastPaths paths) {
      cluster.fastPaths = paths;
      return RandomJoinsTest.print(cluster.run(plan));
    }

    private Geometry area() {
      return Stream.generate(shapes::shape)
          .filter(Polygonal.class::isInstance)
          .findFirst()
          .orElseThrow();
    }

    private Expr window(Expr points) {
      Expr shape =
          new Expr.Constant(random.nextBoolean() ? area() : area().getEnvelope(), Type.GEOMETRY);
      return switch (random.nextInt(4)) {
        case 0 -> call("&&", shape, points);
        case 1 ->
            call(
                "st_dwithin",
                shape,
                points,
                new Expr.Constant(Box.of(area()).margin() / 8, Type.DOUBLE));
        default -> call(pick(PREDICATES), shape, points);
      };
    }

    /** A star or a chain from the points, with filters, a window and residual conditions. */
    private Plan joins() {
      Plan plan = sometimesFiltered(tables.getFirst().scan());
      if (random.nextInt(3) == 0) {
        plan = new Filter(plan, window(column(plan, GEOMETRY)));
      }
      for (RandomTable table : tables.subList(1, random.nextInt(2, 4))) {
        int width = plan.types().size();
        Expr condition =
            call(
                pick(PREDICATES),
                new Expr.Input(width + GEOMETRY, Type.GEOMETRY),
                column(plan, 3 * random.nextInt(width / 3) + GEOMETRY));
        if (random.nextInt(5) == 0) {
          Expr own = column(plan, 3 * random.nextInt(width / 3) + N);
          condition =
              Expr.and(
                  List.of(condition, call("<=", own, new Expr.Input(width + N, Type.INTEGER))));
        }
        plan = new Join(pick(KINDS), plan, sometimesFiltered(table.scan()), condition);
      }
      return plan;
    }

    /** The first table meets the second, and the second the third. */
    private Plan chain() {
      Plan plan = sometimesFiltered(tables.getFirst().scan());
      if (random.nextInt(4) == 0) {
        plan = new Filter(plan, window(column(plan, GEOMETRY)));
      }
      for (RandomTable table : tables.subList(1, 3)) {
        int width = plan.types().size();
        Expr own = column(plan, width - 3 + GEOMETRY);
        Expr other = new Expr.Input(width + GEOMETRY, Type.GEOMETRY);
        Expr distance = new Expr.Constant(Box.of(area()).margin() / 16, Type.DOUBLE);
        List<Expr> terms = new ArrayList<>();
        terms.add(
            random.nextInt(3) == 0
                ? call("st_dwithin", other, own, distance)
                : call(pick(PREDICATES), other, own));
        if (random.nextInt(4) == 0) {
          Expr earlier = column(plan, 3 * random.nextInt(width / 3) + N);
          terms.add(call("<=", earlier, new Expr.Input(width + N, Type.INTEGER)));
        }
        JoinKind kind = width > 3 && random.nextInt(4) == 0 ? JoinKind.LEFT : JoinKind.INNER;
        plan = new Join(kind, plan, sometimesFiltered(table.scan()), Expr.and(terms));
      }
      return plan;
    }

    private Plan sometimesFiltered(Plan scan) {
      Expr small = call("<", column(scan, N), new Expr.Constant(3L, Type.INTEGER));
      return random.nextInt(3) == 0 ? new Filter(scan, small) : scan;
    }

    /** Adds columns that read the points, the last table, or both. */
    private static Plan withArguments(Plan joined) {
      Expr own = column(joined, N);
      Expr other = column(joined, joined.types().size() - 3 + N);
      Expr tenth = new Expr.Constant(0.1, Type.DOUBLE);
      Expr unlessZero = call("<>", other, new Expr.Constant(0L, Type.INTEGER));
      return PlanBuilder.append(
          joined,
          List.of(
              call(">", own, new Expr.Constant(1L, Type.INTEGER)),
              call("-", own, other),
              call("*", own, tenth),
              call("*", other, tenth),
              Expressions.cast(own, Type.TEXT),
              Expressions.cast(other, Type.NUMERIC),
              // This fails wherever it is evaluated without its guard.
              call(
                  "case",
                  Expr.and(List.of(unlessZero, call(">", own, other))),
                  call("/", column(joined, joined.types().size() - 3), other)),
              new Expr.Constant(0.5, Type.DOUBLE)));
    }

    private List<Integer> keys(int width) {
      int last = width - 3;
      return pick(
              List.of(
                  List.<Integer>of(),
                  List.of(last + N),
                  List.of(last + N),
                  List.of(last),
                  List.of(N, last + N),
                  List.of(width + 1),
                  List.of(width + 2, width + 3),
                  List.of(width + 4)))
          .stream()
          .distinct()
          .toList();
    }

    private List<AggregateCall> calls(Plan rows, int width) {
      List<AggregateCall> calls =
          new ArrayList<>(
              List.of(aggregate(rows, "count", false, -1), aggregate(rows, "sum", false, -1, N)));
      List<AggregateCall> others =
          new ArrayList<>(
              List.of(
                  aggregate(rows, "count", false, -1, N),
                  aggregate(rows, "count", true, -1, N),
                  aggregate(rows, "count", true, -1, 0),
                  aggregate(rows, "count", true, width, N),
                  aggregate(rows, "count", true, -1, width - 3),
                  aggregate(rows, "count", false, width),
                  aggregate(rows, "avg", false, width, N),
                  aggregate(rows, "max", false, -1, 0),
                  aggregate(rows, "sum", false, -1, width - 3 + N),
                  aggregate(rows, "sum", false, -1, width + 1),
                  aggregate(rows, "min", false, width, width + 1),
                  aggregate(rows, "sum", false, -1, width + 2),
                  aggregate(rows, "avg", false, -1, width + 3),
                  aggregate(rows, "stddev", false, width, width + 3),
                  aggregate(rows, "max", false, -1, width + 4),
                  aggregate(rows, "count", true, -1, width + 4),
                  aggregate(rows, "sum", false, -1, width + 5),
                  aggregate(rows, "sum", false, -1, width + 6),
                  median(width + 2, width + 7),
                  median(width + 3, width + 7),
                  new AggregateCall(
                      "array_agg",
                      List.of(width - 3 + N),
                      false,
                      -1,
                      SortKey.ascending(List.of(width - 3 + N)),
                      Type.INTEGER.array())));
      Collections.shuffle(others, random);
      calls.addAll(others.subList(0, random.nextInt(3) == 0 ? 0 : random.nextInt(5)));
      return calls;
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }

  private static AggregateCall aggregate(
      Plan input, String function, boolean distinct, int filter, Integer... columns) {
    List<Type> types = Stream.of(columns).map(input.types()::get).toList();
    Type result = AggregateSignature.resolve(function, types).result();
    return new AggregateCall(function, List.of(columns), distinct, filter, List.of(), result);
  }

  private static AggregateCall median(int value, int half) {
    return new AggregateCall(
        "percentile_cont",
        List.of(value, half),
        false,
        -1,
        SortKey.ascending(List.of(value)),
        Type.DOUBLE);
  }

  private static Expr column(Plan plan, int column) {
    return new Expr.Input(column, plan.types().get(column));
  }

  private static boolean preAggregates(Plan plan) {
    return (plan instanceof PartialAggregate grouping
            && StarJoin.branchesOf(grouping.input()).stream()
                .anyMatch(rows -> StarJoin.of(rows).isPresent()))
        || plan.inputs().stream().anyMatch(StarAggregationTest::preAggregates);
  }
}

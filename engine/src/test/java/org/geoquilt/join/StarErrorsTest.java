package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.join.RandomTable.GEOMETRY;
import static org.geoquilt.join.RandomTable.N;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.optimizer.distribution.ScatteredCluster.FastPaths;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

/**
 * Forces slots and hoisted expressions on, off and at random, with comparisons between the tables
 * and with terms that fail for some rows. The reference joins every pair, and groups those.
 */
@Tag("slow")
class StarErrorsTest {
  private static final long SEEDS = Long.getLong("seeds", 10);
  private static final List<String> COMPARISONS = List.of("<", "<=", ">", ">=", "=");
  private static final List<String> FUNCTIONS = List.of("count", "sum", "avg", "min", "max");
  private static final List<JoinKind> KINDS =
      List.of(
          JoinKind.INNER,
          JoinKind.INNER,
          JoinKind.INNER,
          JoinKind.LEFT,
          JoinKind.SEMI,
          JoinKind.ANTI);

  @Test
  void testSplitExpressionsChangeNoAnswerOrError() {
    List<Trial> trials =
        LongStream.range(0, SEEDS).parallel().mapToObj(seed -> new Trial(seed).run()).toList();
    assertThat(trials.stream().mapToLong(trial -> trial.slotted).sum()).isGreaterThan(2 * SEEDS);

    assertThat(trials.stream().mapToLong(trial -> trial.failed).sum()).isBetween(1L, 2 * SEEDS);
  }

  private static final class Trial {
    private final long seed;
    private final Random random;
    private final List<RandomTable> tables;
    private final Snapshot snapshot;
    private final ScatteredCluster cluster;
    private int slotted;
    private int failed;

    Trial(long seed) {
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L + 2);
      AwkwardShapes shapes = new AwkwardShapes(random);
      boolean odd = seed % 4 == 0;
      Supplier<Geometry> points =
          () -> odd && random.nextInt(500) == 0 ? shapes.shape() : shapes.point();
      Supplier<Geometry> areas =
          () ->
              odd && random.nextInt(6) == 0
                  ? shapes.any()
                  : Stream.generate(shapes::shape)
                      .filter(Polygonal.class::isInstance)
                      .findFirst()
                      .orElseThrow();
      tables =
          List.of(
              new RandomTable(1, random, points, seed % 5 == 1 ? 6000 : 1500, seed % 3 == 0),
              new RandomTable(2, random, areas, 30, seed % 2 == 0),
              new RandomTable(3, random, areas, 8, seed % 5 == 0));
      snapshot =
          new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
      // The cluster draws a varying number of values, which must not change the queries.
      cluster = new ScatteredCluster(new Random(random.nextLong()), snapshot, tables);
    }

    Trial run() {
      for (int query = 0; query < 10; query++) {
        Aggregate grouping = grouping(star());
        String expected =
            outcome(
                grouping.mapInputs(rows -> new Limit(rows, 0, Long.MAX_VALUE)), FastPaths.NEVER);
        long before = cluster.rowsCounted("pre-aggregation");
        for (FastPaths paths : FastPaths.values()) {
          assertThat(outcome(grouping, paths))
              .as("seed %d, query %d, %s", seed, query, paths)
              .isEqualTo(expected);
        }
        // Small blocks are indexed only after a few visits.
        assertThat(outcome(grouping, FastPaths.ALWAYS))
            .as("seed %d, query %d", seed, query)
            .isEqualTo(expected);
        slotted += cluster.rowsCounted("pre-aggregation") > before ? 1 : 0;
        failed += expected.startsWith("22") ? 1 : 0;
        cluster.evictAtRandom();
      }
      return this;
    }

    private String outcome(Plan plan, FastPaths paths) {
      cluster.fastPaths = paths;
      try {
        return RandomJoinsTest.print(cluster.run(Optimizer.plan(plan, snapshot))).toString();
      } catch (SqlException failure) {
        return failure.state().code();
      }
    }

    private Plan star() {
      Plan plan = tables.getFirst().scan();
      for (RandomTable table : tables.subList(1, random.nextInt(2, 4))) {
        int width = plan.types().size();
        List<Expr> terms = new ArrayList<>();
        terms.add(call("st_intersects", column(width, GEOMETRY), column(0, GEOMETRY)));
        for (int left = random.nextInt(3); left > 0; left--) {
          terms.add(inAnyOrder(pick(COMPARISONS), smallNumber(0), smallNumber(width)));
        }
        plan = new Join(pick(KINDS), plan, table.scan(), Expr.and(terms));
      }
      return plan;
    }

    /** Returns n, a number in the order of n, or one in another order. */
    private Expr smallNumber(int firstColumn) {
      return switch (random.nextInt(5)) {
        case 0 -> call("+", column(firstColumn, N), new Expr.Constant(2L, Type.INTEGER));
        case 1 -> call("%", column(firstColumn, 0), new Expr.Constant(7L, Type.BIGINT));
        default -> column(firstColumn, N);
      };
    }

    /**
     * Some terms overflow for some rows, some only in a sum with another term, and some in a total.
     */
    private Expr term(int firstColumn) {
      Expr small = smallNumber(firstColumn);
      return switch (random.nextInt(16)) {
        case 0 ->
            call(
                "+",
                small,
                new Expr.Constant(Integer.MAX_VALUE - random.nextLong(3, 9), Type.INTEGER));
        case 1 -> call("*", small, new Expr.Constant(-1L << random.nextInt(45, 62), Type.BIGINT));
        default -> small;
      };
    }

    private Aggregate grouping(Plan star) {
      Expr place = call("st_isempty", column(0, GEOMETRY));
      List<Expr> columns = new ArrayList<>(List.of(place, smallNumber(0)));
      List<AggregateCall> calls =
          new ArrayList<>(
              List.of(new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT)));
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        int side = star.types().size() == 3 ? 0 : 3 * random.nextInt(1, star.types().size() / 3);
        Expr argument =
            switch (random.nextInt(4)) {
              case 0 -> term(0);
              case 1 -> term(side);
              default -> inAnyOrder(pick(List.of("+", "-")), term(0), term(side));
            };
        String function = pick(FUNCTIONS);
        Type result = AggregateSignature.resolve(function, List.of(argument.type())).result();
        calls.add(
            new AggregateCall(function, List.of(columns.size()), false, -1, List.of(), result));
        columns.add(argument);
      }
      return new Aggregate(new Project(star, columns), List.of(0, 1), calls);
    }

    private Expr inAnyOrder(String operator, Expr first, Expr second) {
      return random.nextBoolean() ? call(operator, first, second) : call(operator, second, first);
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }

  private static Expr column(int firstColumn, int column) {
    return new Expr.Input(firstColumn + column, RandomTable.TYPES.get(column));
  }
}

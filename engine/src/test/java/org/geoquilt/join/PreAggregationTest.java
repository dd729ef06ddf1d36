package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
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
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

/**
 * A grouping of pre-aggregated points equals that of all the joined rows, which other tests vouch
 * for.
 */
class PreAggregationTest {
  private static final List<String> PREDICATES =
      List.of("st_intersects", "st_intersects", "st_contains", "st_covers", "st_touches");
  private static final List<JoinKind> KINDS =
      List.of(JoinKind.INNER, JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI);

  @Test
  @Tag("slow")
  void preAggregationChangesNoGroup() {
    long preAggregated =
        LongStream.range(0, 60)
            .parallel()
            .filter(PreAggregationTest::agreesAndPreAggregates)
            .count();
    assertThat(preAggregated).isGreaterThan(30);
  }

  private static boolean agreesAndPreAggregates(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    AwkwardShapes shapes = new AwkwardShapes(random);
    boolean odd = seed % 3 == 0;
    Supplier<Geometry> areas = () -> odd && random.nextInt(4) == 0 ? shapes.point() : area(shapes);
    Supplier<Geometry> points =
        () -> odd && random.nextInt(500) == 0 ? shapes.shape() : shapes.point();
    List<RandomTable> tables =
        List.of(
            new RandomTable(1, random, points, 9000),
            new RandomTable(2, random, areas, 9),
            new RandomTable(3, random, random.nextInt(4) == 0 ? shapes::shape : areas, 5));
    Snapshot snapshot =
        new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
    ScatteredCluster quilt = new ScatteredCluster(random, snapshot, tables);
    Plan joined = joins(random, tables);
    List<Integer> keys = joined.types().size() > 3 && seed % 4 > 0 ? List.of(3 + N) : List.of();
    List<AggregateCall> calls = calls(joined);
    Plan preAggregating = Optimizer.plan(new Aggregate(joined, keys, calls), snapshot);
    Plan plain =
        Optimizer.plan(new Aggregate(new Limit(joined, 0, Long.MAX_VALUE), keys, calls), snapshot);
    assertThat(preAggregates(plain)).isFalse();
    List<String> first = RandomJoinsTest.print(quilt.run(preAggregating));
    assertThat(RandomJoinsTest.print(quilt.run(plain)))
        .as("seed %d", seed)
        .isEqualTo(first)
        .as("seed %d, with the indexes built", seed)
        .isEqualTo(RandomJoinsTest.print(quilt.run(preAggregating)));
    quilt.evictAtRandom();
    assertThat(RandomJoinsTest.print(quilt.run(preAggregating)))
        .as("seed %d, with evictions", seed)
        .isEqualTo(first);
    return preAggregates(preAggregating);
  }

  @Test
  void aGroupedLeftJoinKeepsEveryLeftRow() {
    LongStream.range(0, briefOrFull(4, 40))
        .parallel()
        .forEach(PreAggregationTest::compareLeftJoins);
  }

  private static void compareLeftJoins(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    AwkwardShapes shapes = new AwkwardShapes(random);
    RandomTable points = new RandomTable(1, random, shapes::point, 9000);
    RandomTable areas = new RandomTable(2, random, () -> area(shapes), 9);
    Snapshot snapshot = new Snapshot(1, List.of(points.record(), areas.record()), Layout.UNPLACED);
    ScatteredCluster quilt = new ScatteredCluster(random, snapshot, List.of(points, areas));
    Expr meets =
        call(
            PREDICATES.get(random.nextInt(PREDICATES.size())),
            new Expr.Input(GEOMETRY, Type.GEOMETRY),
            new Expr.Input(3 + GEOMETRY, Type.GEOMETRY));
    Plan joined = new Join(JoinKind.LEFT, areas.scan(), points.scan(), meets);
    List<AggregateCall> calls = new ArrayList<>();
    for (String function : List.of("count", "sum", "avg", "min")) {
      calls.add(aggregate(joined, function, false, 3 + N));
    }
    calls.add(aggregate(joined, "count", false, 3 + GEOMETRY));
    calls.add(aggregate(joined, "count", true, 0));
    if (random.nextBoolean()) {
      // These would count a row that was padded without need.
      calls.add(
          random.nextBoolean()
              ? aggregate(joined, "count", false)
              : aggregate(joined, "count", false, 0));
    }
    List<Integer> keys = List.of(random.nextBoolean() ? 0 : N);
    Plan preAggregating = Optimizer.plan(new Aggregate(joined, keys, calls), snapshot);
    Plan plain =
        Optimizer.plan(new Aggregate(new Limit(joined, 0, Long.MAX_VALUE), keys, calls), snapshot);
    assertThat(RandomJoinsTest.print(quilt.run(plain)))
        .as("seed %d", seed)
        .isEqualTo(RandomJoinsTest.print(quilt.run(preAggregating)));
  }

  @Test
  @Tag("slow")
  void aComputedArgumentFailsOnlyForPointsThatAreJoined() {
    int failed = 0;
    for (long seed = 0; seed < 30; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      AwkwardShapes shapes = new AwkwardShapes(random);
      RandomTable points = new RandomTable(1, random, shapes::point, 9000);
      RandomTable areas = new RandomTable(2, random, () -> area(shapes), 2);
      Snapshot snapshot =
          new Snapshot(1, List.of(points.record(), areas.record()), Layout.UNPLACED);
      ScatteredCluster quilt = new ScatteredCluster(random, snapshot, List.of(points, areas));
      Expr meets =
          call(
              "st_intersects",
              new Expr.Input(GEOMETRY, Type.GEOMETRY),
              new Expr.Input(3 + GEOMETRY, Type.GEOMETRY));
      Plan joined = new Join(JoinKind.INNER, points.scan(), areas.scan(), meets);
      Expr fromOneId = call("-", column(joined, 0), new Expr.Constant(90_000 + seed, Type.BIGINT));
      Expr ratio = call("/", new Expr.Constant(1.0, Type.DOUBLE), fromOneId);
      List<String> outcomes = new ArrayList<>();
      for (Plan rows : List.of(joined, new Limit(joined, 0, Long.MAX_VALUE))) {
        Plan ratios = new Project(rows, List.of(ratio));
        List<AggregateCall> sum = List.of(aggregate(ratios, "sum", false, 0));
        Plan plan = Optimizer.plan(new Aggregate(ratios, List.of(), sum), snapshot);
        try {
          outcomes.add(RandomJoinsTest.print(quilt.run(plan)).toString());
        } catch (SqlException e) {
          outcomes.add(e.state().code());
        }
      }
      assertThat(outcomes.getFirst()).as("seed %d", seed).isEqualTo(outcomes.getLast());
      failed += outcomes.getFirst().equals("22012") ? 1 : 0;
    }
    assertThat(failed).isBetween(1, 29);
  }

  private static Geometry area(AwkwardShapes shapes) {
    return Stream.generate(shapes::shape)
        .filter(Polygonal.class::isInstance)
        .findFirst()
        .orElseThrow();
  }

  /** A star or a chain from the points. */
  private static Plan joins(Random random, List<RandomTable> tables) {
    Plan plan = tables.getFirst().scan();
    if (random.nextBoolean()) {
      plan = new Filter(plan, call("<", column(plan, N), new Expr.Constant(3L, Type.INTEGER)));
    }
    for (RandomTable table : tables.subList(1, random.nextInt(2, 4))) {
      int width = plan.types().size();
      Expr condition =
          call(
              PREDICATES.get(random.nextInt(PREDICATES.size())),
              new Expr.Input(width + GEOMETRY, Type.GEOMETRY),
              column(plan, 3 * random.nextInt(width / 3) + GEOMETRY));
      plan = new Join(KINDS.get(random.nextInt(KINDS.size())), plan, table.scan(), condition);
    }
    return plan;
  }

  private static List<AggregateCall> calls(Plan joined) {
    List<AggregateCall> calls = new ArrayList<>(List.of(aggregate(joined, "count", false)));
    for (String function : List.of("count", "sum", "avg", "min", "max")) {
      calls.add(aggregate(joined, function, false, N));
    }
    calls.add(aggregate(joined, "max", false, 0));
    calls.add(aggregate(joined, "stddev", false, N));
    calls.add(aggregate(joined, "st_extent", false, GEOMETRY));
    calls.add(aggregate(joined, "count", false, GEOMETRY));
    if (joined.types().size() > 3) {
      int last = joined.types().size() - 3;
      calls.add(aggregate(joined, "count", false, last + N));
      calls.add(aggregate(joined, "count", true, last));
      calls.add(aggregate(joined, "min", false, last));
      calls.add(aggregate(joined, "avg", false, last + N));
    }
    return calls;
  }

  private static AggregateCall aggregate(
      Plan input, String function, boolean distinct, Integer... columns) {
    List<Type> types = List.of(columns).stream().map(input.types()::get).toList();
    Type result = AggregateSignature.resolve(function, types).result();
    return new AggregateCall(function, List.of(columns), distinct, -1, List.of(), result);
  }

  private static Expr column(Plan plan, int column) {
    return new Expr.Input(column, plan.types().get(column));
  }

  private static boolean preAggregates(Plan plan) {
    return (plan instanceof PartialAggregate grouping
            && StarJoin.branchesOf(grouping.input()).stream()
                .anyMatch(rows -> StarJoin.of(rows).isPresent()))
        || plan.inputs().stream().anyMatch(PreAggregationTest::preAggregates);
  }
}

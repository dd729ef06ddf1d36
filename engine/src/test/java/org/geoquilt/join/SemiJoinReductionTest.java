package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.join.RandomJoinsTest.print;
import static org.geoquilt.join.RandomTable.GEOMETRY;
import static org.geoquilt.join.RandomTable.N;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.optimizer.distribution.ScatteredCluster.FastPaths;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.util.AffineTransformation;

/**
 * Chains of joins over tables of many blocks, whose shapes lie far enough apart for most to have no
 * match. {@link RandomJoinsTest} compares the same paths with nested loops, on smaller tables.
 */
@Tag("slow")
class SemiJoinReductionTest {
  private static final List<String> PREDICATES =
      List.of("st_intersects", "st_intersects", "st_intersects", "st_contains", "st_touches");
  private static final List<JoinKind> KINDS =
      List.of(JoinKind.INNER, JoinKind.INNER, JoinKind.INNER, JoinKind.SEMI, JoinKind.LEFT);

  @Test
  void testReductionChangesNoRow() {
    long rows =
        LongStream.range(0, Long.getLong("seeds", 12))
            .parallel()
            .map(SemiJoinReductionTest::compare)
            .sum();
    assertThat(rows).isGreaterThan(1000);
  }

  private static long compare(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    AwkwardShapes shapes = new AwkwardShapes(random, 0, 1.0 / 64, false);
    Supplier<Geometry> mixed = () -> random.nextInt(20) == 0 ? shapes.any() : shapes.shape();
    List<RandomTable> tables =
        List.of(
            new RandomTable(1, random, spread(seed % 2 == 0 ? shapes::point : mixed, random), 2000),
            new RandomTable(2, random, spread(seed % 3 == 0 ? mixed : shapes::shape, random), 900),
            new RandomTable(3, random, spread(seed % 5 == 0 ? shapes::point : mixed, random), 600),
            new RandomTable(4, random, spread(shapes::shape, random), 200));
    Snapshot snapshot =
        new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
    ScatteredCluster cluster = new ScatteredCluster(random, snapshot, tables);
    Plan plan =
        Optimizer.plan(ids(chain(tables.subList(0, random.nextInt(2, 5)), random)), snapshot);

    cluster.fastPaths = FastPaths.NEVER;
    List<String> expected = print(cluster.run(plan));
    for (FastPaths paths : List.of(FastPaths.ALWAYS, FastPaths.ALWAYS, FastPaths.AT_RANDOM)) {
      cluster.fastPaths = paths;
      assertThat(print(cluster.run(plan))).as("seed %d, %s", seed, paths).isEqualTo(expected);
    }
    cluster.evictAtRandom();
    assertThat(print(cluster.run(plan))).as("seed %d, with evictions", seed).isEqualTo(expected);
    return expected.size();
  }

  /** Moves each shape by whole units, so that vertices and edges still coincide. */
  private static Supplier<Geometry> spread(Supplier<Geometry> shapes, Random random) {
    return () ->
        AffineTransformation.translationInstance(
                random.nextInt(200) / 64.0, random.nextInt(200) / 64.0)
            .transform(shapes.get());
  }

  private static Plan chain(List<RandomTable> tables, Random random) {
    Plan first = tables.getFirst().scan();
    if (tables.size() == 1 || random.nextInt(3) == 0) {
      Expr value = new Expr.Constant(random.nextLong(5), Type.INTEGER);
      first = new Filter(first, call("<=", new Expr.Input(N, Type.INTEGER), value));
    }
    if (random.nextInt(3) == 0) {
      first = new Filter(first, window(random));
    }
    if (tables.size() == 1) {
      return first;
    }
    Expr meets =
        call(
            PREDICATES.get(random.nextInt(PREDICATES.size())),
            new Expr.Input(3 + GEOMETRY, Type.GEOMETRY),
            new Expr.Input(GEOMETRY, Type.GEOMETRY));
    JoinKind kind = KINDS.get(random.nextInt(KINDS.size()));
    return new Join(kind, first, chain(tables.subList(1, tables.size()), random), meets);
  }

  private static Expr window(Random random) {
    double x = random.nextInt(64) / 64.0;
    Geometry box = new GeometryFactory().toGeometry(new Envelope(x, x + 2, 0.25, 2.5));
    Expr area = new Expr.Constant(box, Type.GEOMETRY);
    Expr shape = new Expr.Input(GEOMETRY, Type.GEOMETRY);
    return switch (random.nextInt(3)) {
      case 0 -> call("&&", shape, area);
      case 1 -> call("st_dwithin", shape, area, new Expr.Constant(0.125, Type.DOUBLE));
      default -> call("st_intersects", shape, area);
    };
  }

  private static Plan ids(Plan rows) {
    return new Project(
        rows,
        IntStream.range(0, rows.types().size() / 3)
            .<Expr>mapToObj(table -> new Expr.Input(3 * table, Type.BIGINT))
            .toList());
  }
}

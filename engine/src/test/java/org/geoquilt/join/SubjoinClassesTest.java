package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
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
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** Forces the sharing of a subjoin among equivalent shapes on, off and at random. */
@Tag("slow")
class SubjoinClassesTest {
  private static final long SEEDS = Long.getLong("seeds", 8);
  private static final List<JoinKind> KINDS =
      List.of(JoinKind.INNER, JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI);

  @Test
  void testSharedSubjoinsChangeNoAnswer() {
    long sharing =
        LongStream.range(0, SEEDS).parallel().filter(SubjoinClassesTest::agreesAndShares).count();

    assertThat(sharing).isGreaterThan(SEEDS / 8);
  }

  private static boolean agreesAndShares(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L + 3);
    AwkwardShapes shapes = new AwkwardShapes(random);
    Supplier<Geometry> areas =
        () -> seed % 4 == 0 && random.nextInt(6) == 0 ? shapes.any() : shapes.shape();
    List<RandomTable> tables =
        List.of(
            new RandomTable(1, random, shapes::point, 3000),
            new RandomTable(
                2,
                random,
                () -> random.nextInt(10) == 0 ? areas.get() : parcel(shapes.point()),
                150),
            new RandomTable(3, random, areas, 5),
            new RandomTable(4, random, areas, 4));
    Snapshot snapshot =
        new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
    ScatteredCluster cluster = new ScatteredCluster(random, snapshot, tables);

    Plan joined = join(JoinKind.INNER, tables.getFirst().scan(), 0, tables.get(1), false);
    for (RandomTable table : tables.subList(2, random.nextInt(3, 5))) {
      int probing = 3 * random.nextInt(1, joined.types().size() / 3);
      joined =
          join(
              KINDS.get(random.nextInt(KINDS.size())),
              joined,
              probing,
              table,
              random.nextInt(3) == 0);
    }
    List<Integer> keys =
        IntStream.range(1, joined.types().size() / 3)
            .filter(_ -> random.nextInt(4) > 0)
            .mapToObj(table -> 3 * table + N)
            .toList();
    AggregateCall count = new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT);
    Plan plan = Optimizer.plan(new Aggregate(joined, keys, List.of(count)), snapshot);

    cluster.fastPaths = FastPaths.NEVER;
    List<String> expected = RandomJoinsTest.print(cluster.run(plan));
    for (FastPaths paths : FastPaths.values()) {
      cluster.fastPaths = paths;
      assertThat(RandomJoinsTest.print(cluster.run(plan)))
          .as("seed %d, %s", seed, paths)
          .isEqualTo(expected);
    }
    return cluster.rowsCounted("subjoin of an equivalent shape") > 0;
  }

  /** A small square seldom reaches beyond the tiles of its worker. */
  private static Geometry parcel(Geometry point) {
    Envelope box = point.getEnvelopeInternal();
    box.expandBy(1e-6);
    Geometry square = point.getFactory().toGeometry(box);
    square.setSRID(point.getSRID());
    return square;
  }

  /** Joins a table to the one whose columns start at a position. */
  private static Plan join(
      JoinKind kind, Plan left, int probing, RandomTable table, boolean compares) {
    int width = left.types().size();
    Expr meets =
        call(
            "st_intersects",
            new Expr.Input(width + GEOMETRY, Type.GEOMETRY),
            new Expr.Input(probing + GEOMETRY, Type.GEOMETRY));
    Expr less =
        call(
            "<=",
            new Expr.Input(probing + N, Type.INTEGER),
            new Expr.Input(width + N, Type.INTEGER));
    return new Join(kind, left, table.scan(), compares ? Expr.and(List.of(meets, less)) : meets);
  }
}

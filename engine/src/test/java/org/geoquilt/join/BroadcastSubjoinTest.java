package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.adaptive.BroadcastSubjoin;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;

class BroadcastSubjoinTest {
  private final Random random = new Random(5);

  @Test
  void testShapesThatOnlyAConditionReadsAreNotSent() {
    List<RandomTable> tables =
        List.of(
            new RandomTable(1, random, this::point, 500),
            new RandomTable(2, random, () -> point().buffer(30), 20),
            new RandomTable(3, random, () -> point().buffer(20), 10));
    Snapshot snapshot =
        new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
    Plan pairs =
        new Join(
            JoinKind.INNER, tables.get(0).scan(), tables.get(1).scan(), test("st_intersects", 0));
    Expr straddles =
        Expr.and(List.of(test("st_intersects", 1), Expressions.call("not", test("st_covers", 1))));
    Plan chain = new Join(JoinKind.INNER, pairs, tables.get(2).scan(), straddles);
    Plan task =
        Optimizer.plan(new Project(chain, List.of(new Expr.Input(6, Type.BIGINT))), snapshot);
    while (!(task instanceof SpatialJoin)) {
      task = task.inputs().getFirst();
    }
    ScatteredCluster cluster = new ScatteredCluster(random, snapshot, tables);

    SpatialJoin join =
        (SpatialJoin)
            new BroadcastSubjoin(snapshot, cluster.gateway(), KeyRanges.ALL, 1000).addTo(task);

    Batch sent = ((JoinSide.IndexedSide) join.edge().side()).materialized().rows();
    assertThat(sent.size()).isPositive();
    assertThat(
            sent.columns().stream()
                .flatMap(column -> IntStream.range(0, sent.size()).mapToObj(column::get)))
        .noneMatch(Geometry.class::isInstance);
  }

  private Geometry point() {
    return Geometries.point(random.nextDouble(100), random.nextDouble(100), 0);
  }

  /** Returns a predicate of the shapes of a table and of the next. */
  private static Expr test(String predicate, int table) {
    int column = 3 * table + RandomTable.GEOMETRY;
    return Expressions.call(
        predicate,
        new Expr.Input(column, Type.GEOMETRY),
        new Expr.Input(column + 3, Type.GEOMETRY));
  }
}

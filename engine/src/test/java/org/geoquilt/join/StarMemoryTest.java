package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.join.RandomTable.GEOMETRY;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** What an aggregation of a star holds does not grow with the shapes over each point. */
class StarMemoryTest {
  private static final int WIDTH = RandomTable.TYPES.size();

  private final Random random = new Random(1);
  private final GeometryFactory factory = new GeometryFactory();
  private final SingleWorker worker = new SingleWorker();

  @Test
  void testDroppedPointsUnderManyShapesTakeLittleMemory() {
    RandomTable points = table(1, () -> factory.createPoint(place()), 60_000);
    RandomTable squares = table(2, () -> square(0.15), 1000);
    RandomTable everywhere = table(3, () -> square(2), 8);

    assertThat(worker.answer(joinsWithAntiJoinLast(points, squares, everywhere))).isEmpty();

    assertThat(worker.memory().peak()).isLessThan(64L * points.rows.size());
    assertThat(worker.counts).containsKey("pre-aggregation");
  }

  private Coordinate place() {
    return new Coordinate(random.nextDouble(), random.nextDouble());
  }

  private Geometry square(double radius) {
    Envelope box = new Envelope(place());
    box.expandBy(radius);
    return factory.toGeometry(box);
  }

  private RandomTable table(long id, Supplier<Geometry> kind, int rowLimit) {
    RandomTable table = new RandomTable(id, random, kind, rowLimit);
    List<Split> splits =
        table.parts.stream()
            .map(part -> new Split(part.covering(KeyRanges.ALL), KeyRanges.ALL))
            .toList();
    worker.tables.put(id, new TableSegments(KeyRanges.ALL, splits, List.of()));
    return table;
  }

  private static Plan joinsWithAntiJoinLast(
      RandomTable points, RandomTable inner, RandomTable anti) {
    Plan joined = meeting(JoinKind.ANTI, meeting(JoinKind.INNER, points.scan(), inner), anti);
    AggregateCall count = new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT);
    Plan plan =
        Optimizer.plan(
            new Aggregate(joined, List.of(WIDTH), List.of(count)),
            new Snapshot(
                1, List.of(points.record(), inner.record(), anti.record()), Layout.UNPLACED));
    List<JoinEdge> edges = new ArrayList<>();
    for (; !(plan instanceof Scan); plan = plan.inputs().getFirst()) {
      if (plan instanceof SpatialJoin join) {
        edges.add(join.edge());
      }
    }
    edges.sort(Comparator.comparing(edge -> edge.kind() == JoinKind.ANTI));
    Plan rows = PlanBuilder.spatialJoins(plan, edges);
    List<Integer> keys = List.of(rows.types().size() - 1);
    return new PartialAggregate(
        rows, keys, List.of(count), GroupingSpec.of(rows, keys, List.of(count)).stateTypes());
  }

  private static Plan meeting(JoinKind kind, Plan left, RandomTable right) {
    Expr shape = new Expr.Input(left.types().size() + GEOMETRY, Type.GEOMETRY);
    Expr meets = call("st_intersects", shape, new Expr.Input(GEOMETRY, Type.GEOMETRY));
    return new Join(kind, left, right.scan(), meets);
  }
}

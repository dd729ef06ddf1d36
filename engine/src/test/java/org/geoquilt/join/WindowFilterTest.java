package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.expression.Expressions.call;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;

/** A window's filter must keep exactly the points for which its predicate is true. */
class WindowFilterTest {
  private static final Expr POINTS = new Expr.Input(RandomTable.GEOMETRY, Type.GEOMETRY);

  @Test
  void testWindowsKeepThePointsThatTheirPredicatesKeep() {
    for (int seed = 0; seed < briefOrFull(3, 6); seed++) {
      Random random = new Random(seed);
      // On the finest lattice, neighbouring points are less than a float apart.
      double step = List.of(1e-6, 0.001, 0.25).get(seed % 3);
      Supplier<Coordinate> place =
          () -> new Coordinate(100 + step * random.nextInt(100), 55 + step * random.nextInt(100));
      RandomTable table =
          new RandomTable(1, random, () -> Geometries.factory(0).createPoint(place.get()), 9000);
      SingleWorker worker = new SingleWorker();
      List<Split> splits =
          table.parts.stream()
              .map(part -> new Split(part.covering(KeyRanges.ALL), KeyRanges.ALL))
              .toList();
      worker.tables.put(table.id, new TableSegments(KeyRanges.ALL, splits, List.of()));
      Snapshot snapshot = new Snapshot(1, List.of(table.record()), Layout.UNPLACED);
      for (int trial = 0; trial < 16; trial++) {
        Plan ids =
            new Project(
                new Filter(table.scan(), window(trial, place, step * random.nextInt(50))),
                List.of(new Expr.Input(0, Type.BIGINT)));
        assertThat(worker.answer(Optimizer.plan(ids, snapshot)))
            .as("seed %d, trial %d", seed, trial)
            .isEqualTo(worker.answer(ids));
      }
    }
  }

  private static Expr window(int trial, Supplier<Coordinate> place, double degrees) {
    Coordinate[] corners = Stream.generate(place).limit(1 + trial / 4).toArray(Coordinate[]::new);
    Expr shape =
        new Expr.Constant(
            Geometries.factory(0).createMultiPointFromCoords(corners).convexHull(), Type.GEOMETRY);
    return switch (trial % 4) {
      case 0 -> call("&&", POINTS, shape);
      case 1 -> call("st_intersects", POINTS, shape);
      case 2 -> call("st_dwithin", POINTS, shape, new Expr.Constant(degrees, Type.DOUBLE));
      default ->
          call(
              "st_dwithin",
              Expressions.cast(POINTS, Type.GEOGRAPHY),
              Expressions.cast(shape, Type.GEOGRAPHY),
              new Expr.Constant(degrees * 80_000, Type.DOUBLE));
    };
  }
}

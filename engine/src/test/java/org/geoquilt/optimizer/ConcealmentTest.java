package org.geoquilt.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.join.RandomTable;
import org.geoquilt.plan.Scan;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;

class ConcealmentTest {
  /** A window is widened by both before it prunes, and a failing condition shows how far. */
  @Test
  void testSpanAndBulgeOfHiddenShapesAreOnlyRoughBounds() {
    RandomTable smaller = circles(0.7);
    RandomTable larger = circles(0.71);

    GeometrySummary planned = asPlanned(smaller);

    assertThat(planned.span()).isEqualTo(asPlanned(larger).span());
    assertThat(planned.bulge()).isEqualTo(asPlanned(larger).bulge());
    assertThat(planned.span()).isBetween(1.42, 2.8);
    assertThat(planned.bulge()).isGreaterThanOrEqualTo(larger.record().geometry().bulge());
  }

  @Test
  void testCountOfAConcealedTableIsOnlyRough() {
    Table table = circles(1).record().withPending(List.of());
    assertThat(Stream.of(30, 31, 40))
        .map(rows -> plannedTable(table.withCommitted(table.committed().withCount(rows))).rows())
        .containsOnly(32L);
  }

  private static RandomTable circles(double radius) {
    Geometry circle = Geometries.point(10, 50, 0).buffer(radius);
    return new RandomTable(1, new Random(1), () -> circle, 20);
  }

  private static GeometrySummary asPlanned(RandomTable table) {
    return plannedTable(table.record()).geometry();
  }

  private static Table plannedTable(Table table) {
    Snapshot stored = new Snapshot(1, List.of(table), Layout.UNPLACED);
    Scan hidden = new Scan(table.id(), Scan.CONCEALED, List.of(), List.of(), Expr.TRUE);
    return Concealment.forPlanning(hidden, stored).table(table.id()).orElseThrow();
  }
}

package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;

class ShapeOrderTest {
  /** The order is PostGIS's. */
  @Test
  void pointsSortAlongAHilbertCurve() {
    String order =
        IntStream.range(0, 16)
            .mapToObj(i -> Geometries.point(1 + i % 4 / 4.0, 1 + (i >> 2) / 4.0, 0))
            .sorted((one, other) -> ValueOrder.compare(Type.GEOMETRY, one, other))
            .map(point -> "%.0f%.0f".formatted(4 * point.getX() - 4, 4 * point.getY() - 4))
            .collect(Collectors.joining(" "));
    assertThat(order).isEqualTo("00 01 11 10 20 30 31 21 22 32 33 23 13 12 02 03");
  }

  @Test
  void emptyShapesComeFirstAndOnlyEqualBytesTie() {
    Geometry origin = Geometries.point(0, 0, 0);
    Geometry empty = origin.getFactory().createPolygon();
    assertThat(ValueOrder.compare(Type.GEOMETRY, empty, origin)).isNegative();
    assertThat(ValueOrder.compare(Type.GEOMETRY, origin, origin.copy())).isZero();
    assertThat(ValueOrder.compare(Type.GEOMETRY, origin, Geometries.point(-0.0, 0, 0))).isNotZero();
  }
}

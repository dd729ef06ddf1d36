package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.data.format.TextFormat;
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

  /** The order is PostGIS's. These lines cross the antimeridian. */
  @Test
  void geographiesSortByTheirBoxesInSpace() {
    IntFunction<Object> line =
        i ->
            TextFormat.parse(
                Type.GEOGRAPHY,
                "LINESTRING(%d %d,%d %d)"
                    .formatted(
                        170 + i % 4 * 3, 40 + i / 4 * 9, i * i % 5 * 20 - 175, 50 + i % 3 * 9));
    String order =
        IntStream.range(0, 16)
            .boxed()
            .sorted((i, j) -> ValueOrder.compare(Type.GEOGRAPHY, line.apply(i), line.apply(j)))
            .map(String::valueOf)
            .collect(Collectors.joining(" "));
    assertThat(order).isEqualTo("0 5 3 9 6 1 4 10 15 2 11 14 8 7 12 13");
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

package org.geoquilt.expression.function.spatial.algorithm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

class PreparedPairTest {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  private int validations;

  @Test
  void testAlternatingInvalidPolygonsArePreparedOnce() {
    PreparedPair pair = new PreparedPair();
    Point point = FACTORY.createPoint(new Coordinate(6, 6));
    for (int round = 0; round < 2; round++) {
      assertThat(pair.of(withStrayHoleAt(5), point).intersects()).isFalse();
      assertThat(pair.of(withStrayHoleAt(7), point).intersects()).isTrue();
    }
    int afterFirstRounds = validations;
    assertThat(pair.of(withStrayHoleAt(5), point).intersects()).isFalse();
    assertThat(validations).isPositive().isEqualTo(afterFirstRounds);
  }

  /** Returns a new object each time, as a scan does. */
  @SuppressWarnings("serial")
  private Polygon withStrayHoleAt(double corner) {
    return new Polygon(square(0), new LinearRing[] {square(corner)}, FACTORY) {
      @Override
      public boolean isValid() {
        validations++;
        return super.isValid();
      }
    };
  }

  private static LinearRing square(double corner) {
    Envelope box = new Envelope(corner, corner + 10, corner, corner + 10);
    return FACTORY.createLinearRing(FACTORY.toGeometry(box).getCoordinates());
  }
}

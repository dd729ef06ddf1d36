package org.geoquilt.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;

class ShapefileGeometryTest {
  private static final int POLYLINE_M = 23;

  @Test
  void testLineKeepsItsMeasuresBesideThoseOfNoData() {
    ByteBuffer record = ByteBuffer.allocate(136).order(ByteOrder.LITTLE_ENDIAN);
    record.putInt(POLYLINE_M).position(36).putInt(1).putInt(3).putInt(0);
    record.asDoubleBuffer().put(new double[] {0, 0, 1, 1, 2, 2, 7, 7, 7, -1e39, Double.NaN});
    assertThat(ShapefileGeometry.decode(record.array(), 4326).getCoordinates())
        .extracting(Coordinate::getM)
        .containsExactly(7.0, -1e39, -Double.MAX_VALUE);
  }
}

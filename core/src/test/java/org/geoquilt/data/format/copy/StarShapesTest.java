package org.geoquilt.data.format.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Polygon;

class StarShapesTest {
  /** The vertices lie on a small grid, so that many are equal, collinear or at the centre. */
  @Test
  void testWhatItProvesValidIsValid() {
    Random random = new Random(1);
    int proved = 0;
    for (int trial = 0; trial < 30_000; trial++) {
      int vertices = random.nextInt(3, 9);
      double step = (random.nextBoolean() ? 2 : -2) * Math.PI * random.nextInt(1, 3) / vertices;
      double unit = random.nextBoolean() ? 1 : 0.1;
      double[] ring = new double[2 * vertices + 2];
      for (int at = 0; at < vertices; at++) {
        double angle = step * (at + random.nextGaussian() / 3);
        int radius = random.nextInt(5);
        ring[2 * at] = unit * Math.rint(radius * Math.cos(angle));
        ring[2 * at + 1] = unit * Math.rint(radius * Math.sin(angle));
      }
      System.arraycopy(ring, 0, ring, 2 * vertices, 2);
      Polygon shape =
          Geometries.polygon(Geometries.factory(0), List.of(Dimensions.XY.vertices(ring)));
      if (StarShapes.isSurelyValid(shape)) {
        proved++;
        assertThat(shape.isValid()).as("%s", shape).isTrue();
      }
    }
    assertThat(proved).isGreaterThan(1000);
  }
}

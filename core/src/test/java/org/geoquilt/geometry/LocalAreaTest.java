package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.PolygonArea;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.impl.CoordinateArraySequence;

class LocalAreaTest {
  @ParameterizedTest
  @ValueSource(doubles = {1e-5, 1e-4, 1e-3, 0.02, 0.9})
  void testAreaIsThatOfTheInverseProblems(double size) {
    SplittableRandom random = new SplittableRandom(1);
    for (int turn = 0; turn < 500; turn++) {
      Geodesic earth = turn % 5 == 0 ? Geodesy.SPHERE : Geodesic.WGS84;
      double x = random.nextDouble(-179, 179);
      double y = random.nextDouble(-84, 84);
      Coordinate[] ring = new Coordinate[4 + random.nextInt(6) + (int) (200 * size)];
      PolygonArea expected = new PolygonArea(earth, false);
      double step = (turn % 2 == 0 ? 2 : -2) * Math.PI / (ring.length - 1);
      for (int at = 0; at < ring.length - 1; at++) {
        double radius = size / 2 - random.nextDouble(Math.min(size / 4, 0.01));
        ring[at] =
            new Coordinate(x + radius * Math.cos(at * step), y + radius * Math.sin(at * step));
        expected.AddPoint(ring[at].y, ring[at].x);
      }
      ring[ring.length - 1] = ring[0];
      double area = expected.Compute(false, true).area;
      // The inverse problems themselves round by up to 0.0001 square metres.
      assertThat(LocalArea.of(new CoordinateArraySequence(ring), earth))
          .isCloseTo(area, within(size < 0.1 ? 0.0002 : 0.001));
    }
  }
}

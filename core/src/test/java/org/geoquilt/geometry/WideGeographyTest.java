package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.data.type.Geometries;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.densify.Densifier;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/** Polygons that fit into no hemisphere. With short edges, they hold what they do on the plane. */
class WideGeographyTest {
  private static final GeometryFactory FACTORY = Geometries.factory(0);

  @ParameterizedTest
  @ValueSource(ints = {80, 95, 130, 155, 170, 179, 180})
  void aBandHoldsItsInside(int halfWidth) {
    for (Box box :
        new Box[] {new Box(-halfWidth, -21, halfWidth, 21), new Box(-halfWidth, -9, 170, 33)}) {
      Geometry band = Densifier.densify(Geometries.rectangle(box, 0), 2);
      Geometry holed = band.difference(Geometries.rectangle(new Box(1, 1, 9, 9), 0));
      holds(band, band);
      holds(band.reverse(), band);
      holds(holed, holed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-30, -10, 0})
  void aShellRoundTheEarthHoldsTheSideThatHasItsHole(int south) {
    for (int north : new int[] {10, 60}) {
      Polygon belt = FACTORY.createPolygon(parallel(south), new LinearRing[] {parallel(north)});
      holds(belt, Geometries.rectangle(new Box(-180, south, 180, north), 0));
    }
  }

  private static LinearRing parallel(int latitude) {
    Coordinate[] ring = new Coordinate[181];
    for (int i = 0; i < ring.length; i++) {
      ring[i] = new Coordinate(i % 180 * 2 - 179, latitude);
    }
    return FACTORY.createLinearRing(ring);
  }

  private static void holds(Geometry geography, Geometry onPlane) {
    GeodesicShape shape = Geodesy.prepare(geography);
    for (double x = -179.5; x < 180; x += 23) {
      for (double y = -86.5; y < 90; y += 13) {
        assertThat(shape.isWithin(x, y, 0))
            .as("%s %s", x, y)
            .isEqualTo(onPlane.intersects(Geometries.point(x, y, 0)));
      }
    }
  }
}

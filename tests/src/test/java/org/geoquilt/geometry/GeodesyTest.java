package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import net.sf.geographiclib.GeodesicLine;
import org.geoquilt.KnownBug;
import org.geoquilt.peers.Postgis;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.io.WKBWriter;

class GeodesyTest {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  private static final Geodesic SPHERE = new Geodesic(6_371_008.8, 0);

  private final Random random = new Random(1);

  /** An edge and a place near it. */
  private record Nearby(Coordinate from, Coordinate to, Coordinate place) {
    Geometry edge() {
      return FACTORY.createLineString(new Coordinate[] {from, to});
    }

    Geometry point() {
      return FACTORY.createPoint(place);
    }

    double distance() {
      return Geodesy.prepare(edge()).distance(Geodesy.prepare(point()));
    }
  }

  @Test
  void theDistanceToANearbyEdgeIsWithinACentimetreOfTheEllipsoidsOwn() {
    for (Nearby pair : nearby(1000, 400)) {
      assertThat(pair.distance()).isCloseTo(bySearch(Geodesic.WGS84, pair), within(0.01));
    }
  }

  @Test
  @KnownBug(name = "long-geography-edges-are-inexact", failsWith = "to be close to")
  void testDistanceToALongEdgeIsWithinACentimetreOfTheEllipsoidsOwn() {
    for (Nearby pair : nearby(1_000_000, 500)) {
      assertThat(pair.distance()).isCloseTo(bySearch(Geodesic.WGS84, pair), within(0.01));
    }
  }

  /** Like PostGIS, we pick the nearest place on a sphere, where angles are off by up to 0.0067. */
  @Test
  void theDistanceToAShortEdgeIsWithin23PartsPerMillionOfTheEllipsoidsOwn() {
    for (Nearby pair : nearby(2000, 1000)) {
      double exact = bySearch(Geodesic.WGS84, pair);
      assertThat(pair.distance())
          .isCloseTo(exact, within(0.001 + 23e-6 * exact))
          .as("by PostGIS's method")
          .isCloseTo(bySearch(SPHERE, pair), within(0.001));
    }
  }

  /** Where PostGIS and the ellipsoid's own edges differ, joins must return PostGIS's rows. */
  @Test
  @Tag("peers")
  void theDistanceToAShortEdgeIsWithinAMillimetreOfPostgis() throws SQLException {
    double postgisError = 0;
    try (Postgis postgis = new Postgis();
        Connection connection = postgis.connect()) {
      for (Nearby pair : nearby(2000, 1000)) {
        double theirs = distanceIn(connection, pair);
        assertThat(pair.distance()).isCloseTo(theirs, within(0.001));
        postgisError = Math.max(postgisError, Math.abs(theirs - bySearch(Geodesic.WGS84, pair)));
      }
    }
    assertThat(postgisError).as("PostGIS is itself over a centimetre off").isGreaterThan(0.01);
  }

  @Test
  void theIndexFindsWhatComparingEveryEdgeFinds() {
    for (int round = 0; round < 200; round++) {
      Coordinate centre = anywhere();
      LineString ring = star(centre, 50_000, 3 + random.nextInt(100)).getExteriorRing();
      LineString other =
          star(step(centre, random.nextDouble(360), random.nextDouble(120_000)), 20_000, 9)
              .getExteriorRing();
      double least = Double.POSITIVE_INFINITY;
      for (Geometry edge : edges(ring)) {
        for (Geometry theirs : edges(other)) {
          least = Math.min(least, onSphere(edge, theirs));
        }
      }
      assertThat(onSphere(ring, other)).isCloseTo(least, within(1e-6));
    }
  }

  @Test
  void theShortcutsOfIsWithinAgreeWithTheDistance() {
    for (int round = 0; round < 200; round++) {
      Coordinate centre = anywhere();
      double radius = Math.pow(10, random.nextDouble(2, 6.5));
      GeodesicShape shape = Geodesy.prepare(star(centre, radius, 8 + random.nextInt(200)));
      assertThat(shape.isWithin(centre.x, centre.y, 0)).isTrue();
      for (int probe = 0; probe < 20; probe++) {
        Coordinate place =
            step(centre, random.nextDouble(360), radius * random.nextDouble(1.01, 3));
        GeodesicShape point = Geodesy.prepare(FACTORY.createPoint(place));
        double metres = shape.distance(point);
        assertThat(metres).isPositive();
        for (double factor : new double[] {0.9, 0.999999, 1.000001, 1.1}) {
          assertThat(shape.isWithin(place.x, place.y, metres * factor)).isEqualTo(factor > 1);
          assertThat(point.isWithin(shape, metres * factor)).isEqualTo(factor > 1);
        }
      }
    }
  }

  @Test
  void everyPlaceWithinADistanceLiesInExactlyOneBoxOfTheReach() {
    for (int round = 0; round < 2000; round++) {
      Coordinate centre = anywhere();
      double radius = Math.pow(10, random.nextDouble(2, 6.5));
      double metres = radius * random.nextDouble(0.3);
      Polygon polygon = star(centre, radius, 3 + random.nextInt(5));
      GeodesicShape shape = Geodesy.prepare(polygon);
      double bulge = Geodesy.bulge(polygon);
      List<Box> reach = Geodesy.reach(Box.of(polygon), bulge, metres);
      for (int probe = 0; probe < 50; probe++) {
        Coordinate place = step(centre, random.nextDouble(360), random.nextDouble(radius + metres));
        if (shape.isWithin(place.x, place.y, metres)) {
          assertThat(reach.stream().filter(box -> box.contains(place.x, place.y))).hasSize(1);
        }
        Point point = FACTORY.createPoint(place);
        if (shape.isWithin(place.x, place.y, 0) != polygon.intersects(point)) {
          assertThat(polygon.getBoundary().distance(point)).isLessThanOrEqualTo(bulge);
        }
      }
    }
  }

  @Test
  void theAntimeridianHasTwoNames() {
    List<Box> reach = Geodesy.reach(new Box(180, 10, 180, 10), 0, 0);
    assertThat(reach)
        .anyMatch(box -> box.contains(-180, 10))
        .anyMatch(box -> box.contains(180, 10));
    assertThat(Geodesy.prepare(FACTORY.createPoint(new Coordinate(180, 10))).isWithin(-180, 10, 0))
        .isTrue();
  }

  /** Edges of up to so many metres, each with a place up to so many from its start. */
  private List<Nearby> nearby(double longest, double farthest) {
    List<Nearby> pairs = new ArrayList<>();
    for (int round = 0; round < 500; round++) {
      Coordinate from = anywhere();
      Coordinate to = step(from, random.nextDouble(360), random.nextDouble(longest));
      pairs.add(
          new Nearby(from, to, step(from, random.nextDouble(360), random.nextDouble(farthest))));
    }
    return pairs;
  }

  private static double distanceIn(Connection postgis, Nearby pair) throws SQLException {
    try (PreparedStatement query =
        postgis.prepareStatement("SELECT ST_Distance(ST_GeogFromWKB(?), ST_GeogFromWKB(?))")) {
      query.setBytes(1, new WKBWriter().write(pair.edge()));
      query.setBytes(2, new WKBWriter().write(pair.point()));
      ResultSet answer = query.executeQuery();
      assertThat(answer.next()).isTrue();
      return answer.getDouble(1);
    }
  }

  /** Often near a pole or the antimeridian. */
  private Coordinate anywhere() {
    double longitude =
        random.nextInt(4) == 0 ? 180 - random.nextDouble(0.01) : random.nextDouble(-180, 180);
    double latitude =
        random.nextInt(4) == 0
            ? 90 - Math.pow(10, random.nextDouble(-3, 1))
            : random.nextDouble(90);
    return new Coordinate(longitude, random.nextBoolean() ? latitude : -latitude);
  }

  private Polygon star(Coordinate centre, double radius, int corners) {
    Coordinate[] ring = new Coordinate[corners + 1];
    Arrays.setAll(ring, i -> step(centre, 360.0 * i / corners, radius * random.nextDouble(0.5, 1)));
    ring[corners] = ring[0];
    return FACTORY.createPolygon(ring);
  }

  private static List<LineString> edges(LineString line) {
    return IntStream.range(1, line.getNumPoints())
        .mapToObj(
            i -> FACTORY.createLineString(Arrays.copyOfRange(line.getCoordinates(), i - 1, i + 1)))
        .toList();
  }

  private static double onSphere(Geometry one, Geometry other) {
    return Geodesy.prepare(one, Geodesy.SPHERE).distance(Geodesy.prepare(other, Geodesy.SPHERE));
  }

  private static Coordinate step(Coordinate from, double azimuth, double metres) {
    GeodesicData way = Geodesic.WGS84.Direct(from.y, from.x, azimuth, metres);
    return new Coordinate(way.lon2, way.lat2);
  }

  /** Metres on the ellipsoid to the place on an edge that is nearest on the given surface. */
  private static double bySearch(Geodesic surface, Nearby pair) {
    Coordinate place = pair.place;
    GeodesicLine line = surface.InverseLine(pair.from.y, pair.from.x, pair.to.y, pair.to.x);
    DoubleUnaryOperator apart =
        along -> {
          GeodesicData at = line.Position(along);
          return surface.Inverse(at.lat2, at.lon2, place.y, place.x).s12;
        };
    double low = 0;
    double high = line.Distance();
    while (high - low > 1e-4) {
      double third = (high - low) / 3;
      if (apart.applyAsDouble(low + third) < apart.applyAsDouble(high - third)) {
        high -= third;
      } else {
        low += third;
      }
    }
    GeodesicData nearest = line.Position(low);
    return Geodesic.WGS84.Inverse(nearest.lat2, nearest.lon2, place.y, place.x).s12;
  }
}

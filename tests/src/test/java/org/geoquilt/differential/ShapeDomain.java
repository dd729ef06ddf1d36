package org.geoquilt.differential;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.geoquilt.geometry.AwkwardShapes;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.util.GeometryTransformer;

/** Where one trial's shapes lie: on a small lattice of the plane, or all over the globe. */
final class ShapeDomain {
  private static final GeometryFactory FACTORY = new GeometryFactory();
  private static final int GIANT_VERTICES = 1025;

  /** The lattice then has places on both poles and on both sides of the antimeridian. */
  private static final double GLOBE_UNIT = 15;

  final boolean isGlobe;

  private final RandomGenerator random;
  private final Dialect dialect;
  private final AwkwardShapes shapes;

  ShapeDomain(RandomGenerator random, Dialect dialect) {
    this.random = random;
    this.dialect = dialect;
    isGlobe = random.nextInt(4) == 0;
    boolean nudged = dialect == Dialect.REFERENCE;
    if (isGlobe) {
      shapes = new AwkwardShapes(random, 0, GLOBE_UNIT, nudged);
    } else if (nudged) {
      shapes = new AwkwardShapes(random);
    } else {
      shapes = new AwkwardShapes(random, 256 * random.nextInt(-1, 2), 0.5, false);
    }
  }

  double unit() {
    return shapes.unit();
  }

  Geometry point() {
    Point point = shapes.point();
    if (isGlobe && random.nextInt(3) == 0) {
      double step = Math.scalb(1.0, -random.nextInt(8));
      return confined(
          FACTORY.createPoint(
              new Coordinate(
                  point.getX() + step * random.nextInt(-2, 3),
                  Math.clamp(point.getY(), -90, 90) + step * random.nextInt(-2, 3))));
    }
    return confined(point);
  }

  /** Points on the globe, and perhaps several in one geometry. */
  Geometry points() {
    return twoOf(this::point);
  }

  Geometry twoOf(Supplier<Geometry> point) {
    return FACTORY.createMultiPoint(new Point[] {(Point) point.get(), (Point) point.get()});
  }

  /** A point of the globe that is off the lattice, so that no two distances to such points tie. */
  Geometry stray() {
    return FACTORY.createPoint(
        away(point().getCoordinate(), random.nextDouble(360), random.nextDouble(10)));
  }

  /** Polygons of the globe, each far smaller than a hemisphere; some hold a pole or wrap. */
  Geometry patch() {
    while (true) {
      Geometry patch =
          random.nextInt(6) == 0 ? FACTORY.createMultiPolygon(new Polygon[] {cap(), cap()}) : cap();
      if (patch.isValid()) {
        return patch;
      }
    }
  }

  private Polygon cap() {
    Coordinate centre = stray().getCoordinate();
    double degrees = random.nextBoolean() ? random.nextDouble(0.1, 4) : random.nextDouble(4, 40);
    int vertices = random.nextInt(25) == 0 ? GIANT_VERTICES : random.nextInt(3, 9);
    LinearRing[] holes =
        vertices > 4 && random.nextBoolean()
            ? new LinearRing[] {ring(centre, degrees / 3, 4)}
            : null;
    return FACTORY.createPolygon(ring(centre, degrees, vertices), holes);
  }

  private LinearRing ring(Coordinate centre, double degrees, int vertices) {
    CoordinateList ring = new CoordinateList();
    double turn = random.nextDouble();
    for (int vertex = 0; vertex < vertices; vertex++) {
      ring.add(
          away(
              centre,
              360 * (vertex + turn) / vertices,
              degrees * (1 - random.nextDouble() / vertices)),
          true);
    }
    ring.closeRing();
    return FACTORY.createLinearRing(ring.toCoordinateArray());
  }

  private static Coordinate away(Coordinate from, double azimuth, double degrees) {
    GeodesicData end = Geodesic.WGS84.ArcDirect(from.y, from.x, azimuth, degrees);
    return new Coordinate(end.lon2, end.lat2);
  }

  Geometry empty() {
    return FACTORY.createEmpty(random.nextInt(3));
  }

  Geometry shape() {
    while (true) {
      Geometry shape = confined(shapes.shape());
      if (suits(shape)) {
        return shape;
      }
    }
  }

  /** One polygon, which overlaps many others. */
  Geometry largeArea() {
    while (true) {
      Geometry shape = shape();
      if (shape instanceof Polygon && shape.getEnvelopeInternal().getWidth() > 6 * unit()) {
        return shape;
      }
    }
  }

  Geometry line() {
    boolean giant = random.nextInt(12) == 0;
    while (true) {
      Geometry shape = giant ? giant() : shape();
      if (shape.getDimension() == 1) {
        return shape;
      }
    }
  }

  Geometry any() {
    Geometry any = confined(shapes.any());
    return suits(any) ? any : shape();
  }

  private boolean suits(Geometry shape) {
    boolean collection = shape.getGeometryType().equals(Geometry.TYPENAME_GEOMETRYCOLLECTION);
    return shape.isValid() && (dialect == Dialect.REFERENCE || (!collection && shape.isSimple()));
  }

  /** An ordinary shape whose edges were halved until it became a giant. */
  Geometry giant() {
    while (true) {
      Geometry shape = shape();
      while (shape.getDimension() > 0 && shape.getNumPoints() < GIANT_VERTICES) {
        shape = new Halving().transform(shape);
      }
      if (shape.getDimension() > 0 && shape.isValid()) {
        return shape;
      }
    }
  }

  private Geometry confined(Geometry shape) {
    if (isGlobe) {
      for (Coordinate vertex : shape.getCoordinates()) {
        vertex.x = Math.clamp(vertex.x, -180, 180);
        vertex.y = Math.clamp(vertex.y, -90, 90);
      }
      shape.geometryChanged();
    }
    return shape;
  }

  private static final class Halving extends GeometryTransformer {
    @Override
    protected CoordinateSequence transformCoordinates(CoordinateSequence line, Geometry parent) {
      CoordinateList halved = new CoordinateList();
      for (int end = 1; end < line.size(); end++) {
        Coordinate from = line.getCoordinate(end - 1);
        Coordinate to = line.getCoordinate(end);
        halved.add(from, true);
        halved.add(new Coordinate((from.x + to.x) / 2, (from.y + to.y) / 2), true);
      }
      halved.add(line.getCoordinate(line.size() - 1), true);
      return createCoordinateSequence(halved.toCoordinateArray());
    }
  }
}

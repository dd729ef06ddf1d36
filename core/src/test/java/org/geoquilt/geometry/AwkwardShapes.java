package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * Random valid geometries whose vertices fall on each other, on each other's edges, on the edges of
 * cells, and one double away from all of these.
 */
public final class AwkwardShapes {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  /** Around zero, the root's centre; around 256, where the grid's steps change; and far outside. */
  private static final double[] ORIGINS = {0, 0, 0, 256, -256, 4e6, 1e15};

  private final RandomGenerator random;
  private final double origin;
  private final double unit;
  private final boolean nudged;

  public AwkwardShapes(RandomGenerator random) {
    this.random = random;
    origin = ORIGINS[random.nextInt(ORIGINS.length)];
    unit = Math.abs(origin) > 256 ? 64 : random.nextInt(4) == 0 ? 0.1 : 0.5;
    nudged = true;
  }

  /** Around a chosen place. Unless {@code nudged}, every vertex is exactly on the lattice. */
  public AwkwardShapes(RandomGenerator random, double origin, double unit, boolean nudged) {
    this.random = random;
    this.origin = origin;
    this.unit = unit;
    this.nudged = nudged;
  }

  /** The distance between neighbouring places that vertices favour. */
  public double unit() {
    return unit;
  }

  /** Any kind of geometry, possibly empty. */
  public Geometry any() {
    return switch (random.nextInt(20)) {
      case 0 -> FACTORY.createEmpty(random.nextInt(3));
      case 1, 2 -> point();
      case 3 -> FACTORY.createGeometryCollection(new Geometry[] {polygon(), polygon(), line()});
      default -> shape();
    };
  }

  /** Anything but a single point, a collection or nothing. */
  public Geometry shape() {
    while (true) {
      Geometry shape =
          switch (random.nextInt(10)) {
            case 0 -> FACTORY.createMultiPoint(new Point[] {point(), point(), point()});
            case 1 -> FACTORY.createMultiLineString(new LineString[] {line(), line()});
            case 2 -> FACTORY.createMultiPolygon(new Polygon[] {polygon(), polygon()});
            case 3, 4 -> line();
            default -> polygon();
          };
      if (shape.isValid()) {
        return shape;
      }
    }
  }

  /** An invalid polygon or multipolygon, with one or two of the defects that real data has. */
  public Geometry invalid() {
    while (true) {
      Geometry shape =
          switch (random.nextInt(5)) {
            case 0 -> FACTORY.createMultiPolygon(new Polygon[] {polygon(), polygon()});
            case 1 -> FACTORY.createMultiPolygon(new Polygon[] {polygon(), damaged()});
            default -> damaged();
          };
      if (!shape.isValid()) {
        return shape;
      }
    }
  }

  private Polygon damaged() {
    int x = random.nextInt(-8, 9);
    int y = random.nextInt(-8, 9);
    int radius = random.nextInt(2, 9);
    LinearRing[] holes = new LinearRing[Math.max(0, random.nextInt(-1, 3))];
    for (int hole = 0; hole < holes.length; hole++) {
      holes[hole] =
          damaged(ring(x + random.nextInt(-3, 4), y + random.nextInt(-3, 4), random.nextInt(1, 3)));
    }
    return FACTORY.createPolygon(damaged(ring(x, y, radius)), holes);
  }

  /** The ring may cross itself, have a spike, be collapsed to a line or a point, or be intact. */
  private LinearRing damaged(LinearRing ring) {
    List<Coordinate> vertices = new ArrayList<>(List.of(ring.getCoordinates()));
    vertices.removeLast();
    Coordinate first = vertices.getFirst();
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> Collections.swap(vertices, 0, random.nextInt(1, vertices.size()));
      case 3, 4, 5 -> vertices.addAll(1, List.of(point().getCoordinate(), first));
      case 6 -> vertices.addAll(List.copyOf(vertices.reversed()));
      case 7 -> vertices.addAll(List.copyOf(vertices));
      case 8 -> vertices.replaceAll(_ -> first);
      default -> {}
    }
    vertices.add(vertices.getFirst());
    return FACTORY.createLinearRing(vertices.toArray(Coordinate[]::new));
  }

  public Point point() {
    return FACTORY.createPoint(vertex(random.nextInt(-12, 13), random.nextInt(-12, 13)));
  }

  private LineString line() {
    while (true) {
      int x = random.nextInt(-12, 13);
      int y = random.nextInt(-12, 13);
      Coordinate[] vertices = new Coordinate[random.nextInt(2, 12)];
      for (int i = 0; i < vertices.length; i++) {
        vertices[i] = vertex(x, y);
        x += random.nextInt(-2, 3);
        y += random.nextInt(-2, 3);
      }
      LineString line = FACTORY.createLineString(vertices);
      if (line.isValid()) {
        return line;
      }
    }
  }

  private Polygon polygon() {
    while (true) {
      int x = random.nextInt(-10, 11);
      int y = random.nextInt(-10, 11);
      int radius = random.nextInt(8) == 0 ? 12 : random.nextInt(1, 5);
      LinearRing[] holes =
          radius > 2 && random.nextBoolean() ? new LinearRing[] {ring(x, y, radius / 3)} : null;
      Polygon polygon = FACTORY.createPolygon(ring(x, y, radius), holes);
      if (polygon.isValid()) {
        return polygon;
      }
    }
  }

  private LinearRing ring(int x, int y, int radius) {
    List<Coordinate> vertices = new ArrayList<>();
    int count = random.nextInt(3, 5 + 2 * radius);
    for (int i = 0; i < count; i++) {
      double angle = 2 * Math.PI * (i + 0.5) / count;
      double reach = radius * random.nextDouble(0.7, 1.3);
      vertices.add(
          vertex(x + Math.round(reach * Math.cos(angle)), y + Math.round(reach * Math.sin(angle))));
    }
    vertices.add(vertices.getFirst());
    return FACTORY.createLinearRing(vertices.toArray(Coordinate[]::new));
  }

  private Coordinate vertex(long x, long y) {
    return new Coordinate(ordinate(x), ordinate(y));
  }

  /** Next to zero the neighbouring double is so small that JTS's own arithmetic underflows. */
  private double ordinate(long place) {
    double exact = origin + place * unit;
    return switch (exact == 0 || !nudged ? -1 : random.nextInt(24)) {
      case 0 -> Math.nextUp(exact);
      case 1 -> Math.nextDown(exact);
      default -> exact;
    };
  }
}

package org.geoquilt.crs;

import static org.geoquilt.crs.ReferenceSystem.WGS_84;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.Irregularities;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/**
 * Traces the shapes of one system as a window of a map in longitude and latitude shows them.
 *
 * <p>Moving only the vertices would draw a long edge beside its course, send an edge across the
 * date line round the world, and leave a ring around a pole without an inside. So this follows each
 * edge, lets its longitudes run on, and repeats the shape in each turn that meets the window. A
 * vertex that has no place on Earth is passed over.
 */
public final class MapTracer {
  private static final GeometryFactory FACTORY = Geometries.factory(WGS_84);

  /** A satellite's track may run on for so many turns. */
  private static final int MAX_TURNS = 100;

  /** An edge is halved until it strays by less than this share of the window. */
  private static final double DETAIL = 1.0 / 2048;

  private static final int MAX_HALVINGS = 12;
  private static final int MAX_REFINED_VERTICES = 1 << 18;

  /** In degrees. A longer edge can bend to both sides, and so look straight at its middle. */
  private static final double LONGEST_EDGE = 1;

  /** A vertex in its own system, and where it lies in degrees. */
  private record Vertex(Coordinate own, Coordinate place) {}

  /** Null if the shapes are in degrees already. */
  private final Transformation toDegrees;

  private final boolean isSpherical;
  private final int maxTurns;
  private final Box window;
  private final double tolerance;

  /**
   * Fails if the system is unknown.
   *
   * @param system an end of a {@link Transformation}, or the SRID 0, which is taken for degrees
   * @param isSpherical whether edges are great circles, as in a geography
   */
  public MapTracer(Object system, boolean isSpherical, Box window) {
    this(
        system,
        isSpherical,
        window,
        DETAIL * Math.min(window.maxX() - window.minX(), window.maxY() - window.minY()));
  }

  /** The same, for a map whose edges may stray by so many degrees, whatever its window. */
  public MapTracer(Object system, boolean isSpherical, Box window, double tolerance) {
    this.isSpherical = isSpherical;
    this.toDegrees =
        system.equals(0) || system.equals(WGS_84) ? null : Transformation.between(system, WGS_84);
    this.maxTurns = maxTurns(system.equals(0));
    this.window = window;
    this.tolerance = tolerance;
  }

  /** Numbers without a system that lie further out are no degrees. */
  private static int maxTurns(boolean lacksSystem) {
    return lacksSystem ? 1 : MAX_TURNS;
  }

  /**
   * Returns the multiples of 360 which, taken from a box of SRID 0 or 4326, make it meet a window.
   */
  public static List<Integer> turnsInto(Box window, Box degrees, int srid) {
    return turnsInto(degrees, maxTurns(srid == 0), window);
  }

  private static List<Integer> turnsInto(Box degrees, int maxTurns, Box window) {
    if (degrees.minY() > window.maxY() || degrees.maxY() < window.minY()) {
      return List.of();
    }
    return IntStream.rangeClosed(
            (int) Math.max(-maxTurns, Math.ceil((degrees.minX() - window.maxX()) / 360)),
            (int) Math.min(maxTurns, Math.floor((degrees.maxX() - window.minX()) / 360)))
        .mapToObj(turn -> 360 * turn)
        .toList();
  }

  /** Moves {@code {x, y, z}} to the turn that is nearest the window, or to NaN. */
  public void place(double[] point) {
    if (toDegrees != null && !toDegrees.tryApply(point)) {
      point[0] = Double.NaN;
    }
    double turns = Math.rint((point[0] - (window.minX() + window.maxX()) / 2) / 360);
    point[0] -= 360 * Math.clamp(turns, -maxTurns, maxTurns);
  }

  /** Returns a shape of SRID 4326, which may miss the window, or null if nothing is to be drawn. */
  public Geometry trace(Geometry shape) {
    if (!Irregularities.isFinite(shape)) {
      return null;
    }
    List<Geometry> traced = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      traced.addAll(
          switch (part) {
            case Point point -> point(point.getCoordinateSequence());
            case Polygon polygon -> polygons(polygon);
            default -> lines(follow(Geodesy.paths(part).getFirst()));
          });
    }
    return traced.isEmpty() ? null : FACTORY.buildGeometry(traced);
  }

  private List<Geometry> point(CoordinateSequence vertex) {
    double[] point = {vertex.getX(0), vertex.getY(0), own(vertex, 0).z};
    place(point);
    return Double.isNaN(point[0])
        ? List.of()
        : List.of(Geometries.point(point[0], point[1], WGS_84));
  }

  private List<Geometry> lines(List<Coordinate> path) {
    List<Coordinate> line = path.size() == 1 ? List.of(path.getFirst(), path.getFirst()) : path;
    return copiesIn(window, line).stream().<Geometry>map(FACTORY::createLineString).toList();
  }

  private List<Geometry> polygons(Polygon polygon) {
    List<CoordinateSequence> rings = Geometries.rings(polygon);
    List<CoordinateSequence> shells = copiesIn(window, close(rings.getFirst()));
    // A map that repeats the world also shows what of a copy lies beyond the window.
    Box reach = shells.size() > 1 ? window.widen(360, 0) : window;
    List<CoordinateSequence> holes =
        rings.stream().skip(1).flatMap(ring -> copiesIn(reach, close(ring)).stream()).toList();
    if (shells.size() == 1) {
      return List.of(
          Geometries.polygon(FACTORY, Stream.concat(shells.stream(), holes.stream()).toList()));
    }
    // Around a pole, a hole can reach from one copy of the shell into the next.
    return Geodesy.simpleParts(
        holes.isEmpty() || shells.isEmpty()
            ? filled(shells)
            : OverlayNGRobust.overlay(
                GeometryFixer.fix(filled(shells)),
                GeometryFixer.fix(filled(holes)),
                OverlayNG.DIFFERENCE));
  }

  private static Geometry filled(List<CoordinateSequence> rings) {
    return FACTORY.createMultiPolygon(
        rings.stream()
            .map(ring -> Geometries.polygon(FACTORY, List.of(ring)))
            .toArray(Polygon[]::new));
  }

  /** A ring around a pole ends one turn from its start, and is closed along that pole. */
  private List<Coordinate> close(CoordinateSequence ring) {
    List<Coordinate> path = follow(ring);
    if (path.size() < 3) {
      return List.of();
    }
    if (Math.abs(path.getLast().x - path.getFirst().x) > 180) {
      Coordinate middle = locate(FACTORY.createLineString(ring).getEnvelopeInternal().centre());
      double pole = Math.copySign(90, (middle == null ? path.getFirst() : middle).y);
      path.add(new Coordinate(path.getLast().x, pole));
      path.add(new Coordinate(path.getFirst().x, pole));
    }
    path.add(path.getFirst());
    return path;
  }

  private List<CoordinateSequence> copiesIn(Box reach, List<Coordinate> path) {
    Box box = Box.EMPTY;
    for (Coordinate place : path) {
      box = box.union(new Box(place.x, place.y, place.x, place.y));
    }
    return turnsInto(box, maxTurns, reach).stream()
        .map(turn -> path.stream().map(place -> new Coordinate(place.x - turn, place.y)).toList())
        .map(copy -> Geometries.vertices(copy, Dimensions.XY))
        .toList();
  }

  private List<Coordinate> follow(CoordinateSequence vertices) {
    List<Coordinate> path = new ArrayList<>();
    Vertex previous = null;
    for (int at = 0; at < vertices.size(); at++) {
      Coordinate own = own(vertices, at);
      if (toDegrees == null && !isSpherical) {
        path.add(new Coordinate(own.x, own.y));
        continue;
      }
      Vertex next = new Vertex(own, locate(own));
      if (previous != null) {
        addBetween(previous, next, MAX_HALVINGS, path);
      }
      add(next.place(), path);
      previous = next;
    }
    return path;
  }

  /** Adds the places that an edge passes, without its ends. */
  private void addBetween(Vertex from, Vertex to, int halvings, List<Coordinate> path) {
    if (halvings == 0 || path.size() > MAX_REFINED_VERTICES) {
      return;
    }
    Coordinate own =
        isSpherical ? sphericalMiddle(from.own(), to.own()) : planarMiddle(from.own(), to.own());
    Vertex middle = new Vertex(own, locate(own));
    if (!isStraight(from.place(), middle.place(), to.place())) {
      addBetween(from, middle, halvings - 1, path);
      add(middle.place(), path);
      addBetween(middle, to, halvings - 1, path);
    }
  }

  private static Coordinate planarMiddle(Coordinate from, Coordinate to) {
    return new Coordinate((from.x + to.x) / 2, (from.y + to.y) / 2, (from.z + to.z) / 2);
  }

  /** It is the direction of the sum of both places' unit vectors. */
  private static Coordinate sphericalMiddle(Coordinate from, Coordinate to) {
    double x = 0;
    double y = 0;
    double z = 0;
    for (Coordinate end : List.of(from, to)) {
      double parallel = Math.cos(Math.toRadians(end.y));
      x += parallel * Math.cos(Math.toRadians(end.x));
      y += parallel * Math.sin(Math.toRadians(end.x));
      z += Math.sin(Math.toRadians(end.y));
    }
    return new Coordinate(
        Math.toDegrees(Math.atan2(y, x)), Math.toDegrees(Math.atan2(z, Math.hypot(x, y))), 0);
  }

  /** An edge of which no sample has a place counts as straight. */
  private boolean isStraight(Coordinate from, Coordinate middle, Coordinate to) {
    if (from == null || middle == null || to == null) {
      return from == null && middle == null && to == null;
    }
    double east = Math.IEEEremainder(to.x - from.x, 360);
    double north = to.y - from.y;
    return Math.abs(east) + Math.abs(north) <= LONGEST_EDGE
        && Math.abs(Math.IEEEremainder(middle.x - from.x, 360) - east / 2) <= tolerance
        && Math.abs(middle.y - from.y - north / 2) <= tolerance;
  }

  /** Adds a place in the turn that is nearest the path's end. */
  private static void add(Coordinate place, List<Coordinate> path) {
    if (place != null) {
      double turns = path.isEmpty() ? 0 : Math.rint((place.x - path.getLast().x) / 360);
      path.add(new Coordinate(place.x - 360 * turns, place.y));
    }
  }

  /** Returns null if the vertex has no place. */
  private Coordinate locate(Coordinate own) {
    double[] point = {own.x, own.y, Double.isNaN(own.z) ? 0 : own.z};
    return toDegrees == null || toDegrees.tryApply(point)
        ? new Coordinate(point[0], point[1])
        : null;
  }

  private static Coordinate own(CoordinateSequence vertices, int at) {
    return new Coordinate(
        vertices.getX(at), vertices.getY(at), vertices.hasZ() ? vertices.getZ(at) : 0);
  }
}

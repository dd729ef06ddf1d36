package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineSegment;

/**
 * {@code ST_Snap}: vertex snapping, and then edge snapping. As in PostGIS, each target in its turn
 * draws the one vertex nearest to it, where JTS would move all that lie within the tolerance.
 */
public final class Snapping {
  private final List<Coordinate> path;
  private final boolean closed;
  private final double tolerance;

  private Snapping(CoordinateSequence vertices, double tolerance) {
    this.path = new ArrayList<>(List.of(vertices.toCoordinateArray()));
    this.closed = path.size() > 1 && path.getFirst().equals2D(path.getLast());
    this.tolerance = tolerance;
  }

  public static Geometry snap(Geometry shape, Geometry reference, double tolerance) {
    List<Coordinate> targets = Stream.of(reference.getCoordinates()).distinct().toList();
    return Geometries.rebuild(
        ShapeBuilders.compact(shape),
        shape.getSRID(),
        vertices -> {
          Snapping snapping = new Snapping(vertices, tolerance);
          targets.forEach(snapping::moveVertexTo);
          targets.forEach(snapping::bendEdgeTo);
          return Geometries.vertices(snapping.path, Dimensions.of(shape));
        });
  }

  private void moveVertexTo(Coordinate target) {
    int vertex = nearest(path.size() - (closed ? 1 : 0), i -> path.get(i).distance(target));
    if (vertex >= 0) {
      move(vertex, target);
    }
  }

  private void move(int vertex, Coordinate target) {
    path.set(vertex, withZ(target, path.get(vertex)));
    if (closed && vertex % (path.size() - 1) == 0) {
      path.set(path.size() - 1 - vertex, path.get(vertex));
    }
  }

  private void bendEdgeTo(Coordinate target) {
    int edge = nearest(path.size() - 1, i -> edge(i).distance(target));
    if (edge < 0 || path.subList(edge, edge + 2).contains(target)) {
      return;
    }
    double fraction = edge(edge).projectionFactor(target);
    if (fraction <= 0 || fraction >= 1) {
      displace(edge, fraction >= 1, target);
    } else {
      Coordinate foot = Vertices.between(path.get(edge), path.get(edge + 1), fraction);
      path.add(edge + 1, withZ(target, foot));
    }
  }

  /** A target beyond an end of an edge takes its place, and that end joins the nearer edge. */
  private void displace(int edge, boolean atEnd, Coordinate target) {
    int vertex = atEnd ? edge + 1 : edge;
    Coordinate old = path.get(vertex);
    move(vertex, target);
    int edges = path.size() - 1;
    int beyond = atEnd ? edge + 1 : edge - 1;
    int other = closed ? Math.floorMod(beyond, edges) : Math.clamp(beyond, 0, edges - 1);
    path.add((edge(other).distance(old) < edge(edge).distance(old) ? other : edge) + 1, old);
  }

  private LineSegment edge(int start) {
    return new LineSegment(path.get(start), path.get(start + 1));
  }

  /** The first of the nearest, if it is within the tolerance; otherwise -1. */
  private int nearest(int count, IntToDoubleFunction distance) {
    int found = -1;
    double least = tolerance;
    for (int i = 0; i < count; i++) {
      double own = distance.applyAsDouble(i);
      if (own < least) {
        least = own;
        found = i;
      }
    }
    return found;
  }

  /** A flat target leaves the height as it was. */
  private static Coordinate withZ(Coordinate target, Coordinate old) {
    return new Coordinate(target.x, target.y, (Double.isNaN(target.getZ()) ? old : target).getZ());
  }
}

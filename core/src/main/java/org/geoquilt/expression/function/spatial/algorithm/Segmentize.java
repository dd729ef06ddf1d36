package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import net.sf.geographiclib.GeodesicData;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Puntal;

/** {@code ST_Segmentize}: adds vertices, so that no edge is longer than a limit. */
public final class Segmentize {
  /** The most vertices that one line may be cut into, so that one call cannot fill a heap. */
  private static final double MAX_VERTICES = 1 << 20;

  private Segmentize() {}

  public static Geometry of(Geometry shape, double longest, boolean onSphere) {
    if (shape instanceof Puntal || (onSphere && shape.isEmpty())) {
      return shape;
    }
    if (onSphere) {
      Geodesy.requireArcs(shape);
    }
    double length = onSphere ? Geodesy.length(shape, Geodesy.SPHERE) : shape.getLength();
    if (!(longest > 0 && length / longest <= MAX_VERTICES)) {
      throw Arguments.invalid(
          "ST_Segmentize: the length must be positive, and give at most a million segments");
    }
    HeapGuard.require(2 * HeapSize.VERTEX_BYTES * (long) (shape.getLength() / longest));
    Dimensions dimensions = Dimensions.of(shape);
    return Geometries.rebuild(
        Thinning.withoutRepeatsInPaths(shape),
        shape.getSRID(),
        path ->
            Geometries.vertices(
                onSphere
                    ? halve(Geometries.verticesAsGiven(path).toArray(Coordinate[]::new), longest)
                    : cut(Geometries.verticesAsGiven(path).toArray(Coordinate[]::new), longest),
                dimensions));
  }

  /** Each edge in equal pieces. */
  private static List<Coordinate> cut(Coordinate[] path, double longest) {
    List<Coordinate> vertices = new ArrayList<>();
    for (Coordinate to : path) {
      Coordinate from = vertices.isEmpty() ? to : vertices.getLast();
      double pieces = Math.ceil(from.distance(to) / longest);
      for (int piece = 1; piece < pieces; piece++) {
        vertices.add(Vertices.between(from, to, piece / pieces));
      }
      vertices.add(to);
    }
    return vertices;
  }

  /** Each great-circle arc in equal pieces, whose number is a power of two. */
  private static List<Coordinate> halve(Coordinate[] path, double longestMetres) {
    List<Coordinate> vertices = new ArrayList<>();
    for (Coordinate to : path) {
      Coordinate from = vertices.isEmpty() ? to : vertices.getLast();
      GeodesicData arc = Geodesy.SPHERE.Inverse(from.y, from.x, to.y, to.x);
      int pieces = 1;
      while (arc.s12 / pieces > longestMetres) {
        pieces *= 2;
      }
      for (int piece = 1; piece < pieces; piece++) {
        GeodesicData at = Geodesy.SPHERE.Direct(from.y, from.x, arc.azi1, arc.s12 * piece / pieces);
        Coordinate vertex = Vertices.between(from, to, (double) piece / pieces);
        vertex.setX(at.lon2);
        vertex.setY(at.lat2);
        vertices.add(vertex);
      }
      vertices.add(to);
    }
    return vertices;
  }
}

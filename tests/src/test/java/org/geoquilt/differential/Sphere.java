package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateFilter;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.util.PolygonExtracter;

/** Distances between shapes whose edges are great-circle arcs, by trying every pair. */
final class Sphere {
  /** The mean radius of WGS 84, which PostGIS uses when told not to use the spheroid. */
  private static final double RADIUS = 6_371_008.7714;

  /** Arcs that cross by less than this have an end as near to the other as makes no difference. */
  private static final double NEGLIGIBLE = 1e-12;

  private record Ray(double x, double y, double z) {
    static Ray of(Coordinate place) {
      double longitude = Math.toRadians(place.x);
      double latitude = Math.toRadians(place.y);
      double across = Math.cos(latitude);
      return new Ray(
          across * Math.cos(longitude), across * Math.sin(longitude), Math.sin(latitude));
    }

    Ray plus(Ray other) {
      return new Ray(x + other.x, y + other.y, z + other.z);
    }

    double dot(Ray other) {
      return x * other.x + y * other.y + z * other.z;
    }

    Ray cross(Ray other) {
      return new Ray(
          y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }

    double length() {
      return Math.sqrt(dot(this));
    }

    double chordTo(Ray other) {
      return new Ray(x - other.x, y - other.y, z - other.z).length();
    }
  }

  /** A point is an arc of no length. */
  private record Arc(Ray from, Ray to) {
    double chordTo(Ray point) {
      Ray pole = from.cross(to);
      if (pole.length() > NEGLIGIBLE
          && from.cross(point).dot(pole) > 0
          && point.cross(to).dot(pole) > 0) {
        return 2 * Math.sin(Math.asin(Math.min(1, Math.abs(point.dot(pole)) / pole.length())) / 2);
      }
      return Math.min(point.chordTo(from), point.chordTo(to));
    }

    boolean crosses(Arc other) {
      Ray pole = from.cross(to);
      Ray otherPole = other.from.cross(other.to);
      double sign = Math.signum(pole.dot(other.to));
      return sign * pole.dot(other.to) > NEGLIGIBLE
          && sign * pole.dot(other.from) < -NEGLIGIBLE
          && sign * otherPole.dot(from) > NEGLIGIBLE
          && sign * otherPole.dot(to) < -NEGLIGIBLE;
    }
  }

  private Sphere() {}

  static double metres(Geometry first, Geometry second) {
    if (holdsVertex(first, second) || holdsVertex(second, first)) {
      return 0;
    }
    List<Arc> others = arcs(second);
    double chord = 2;
    for (Arc arc : arcs(first)) {
      for (Arc other : others) {
        if (arc.crosses(other)) {
          return 0;
        }
        chord = Math.min(chord, Math.min(arc.chordTo(other.from), arc.chordTo(other.to)));
        chord = Math.min(chord, Math.min(other.chordTo(arc.from), other.chordTo(arc.to)));
      }
    }
    return 2 * Math.asin(chord / 2) * RADIUS;
  }

  /** Each polygon must be far smaller than a hemisphere. */
  private static boolean holdsVertex(Geometry areas, Geometry other) {
    for (Object part : PolygonExtracter.getPolygons(areas)) {
      Polygon polygon = (Polygon) part;
      Ray centre =
          Arrays.stream(polygon.getCoordinates()).map(Ray::of).reduce(Ray::plus).orElseThrow();
      Geometry flat = polygon.copy();
      flat.apply(
          (CoordinateFilter)
              vertex -> vertex.setCoordinate(onTangentPlane(Ray.of(vertex), centre)));
      flat.geometryChanged();
      for (Coordinate vertex : other.getCoordinates()) {
        if (Ray.of(vertex).dot(centre) > NEGLIGIBLE
            && SimplePointInAreaLocator.isContained(onTangentPlane(Ray.of(vertex), centre), flat)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The gnomonic projection, in which every great circle is a straight line. */
  private static Coordinate onTangentPlane(Ray place, Ray centre) {
    Ray across = centre.cross(new Ray(0.3, 0.5, 0.7));
    Ray up = centre.cross(across);
    return new Coordinate(place.dot(across) / place.dot(centre), place.dot(up) / place.dot(centre));
  }

  private static List<Arc> arcs(Geometry geometry) {
    List<Arc> arcs = new ArrayList<>();
    Geometry paths = geometry instanceof Polygonal ? geometry.getBoundary() : geometry;
    for (int part = 0; part < paths.getNumGeometries(); part++) {
      Coordinate[] vertices = paths.getGeometryN(part).getCoordinates();
      for (int end = 0; end < vertices.length; end++) {
        arcs.add(new Arc(Ray.of(vertices[Math.max(0, end - 1)]), Ray.of(vertices[end])));
      }
    }
    return arcs;
  }
}

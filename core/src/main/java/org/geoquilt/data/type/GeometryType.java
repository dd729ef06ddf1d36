package org.geoquilt.data.type;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiLineString;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** The OGC types of geometry, in the order of their codes in well-known binary. */
public enum GeometryType {
  POINT(1, "Point"),
  LINESTRING(2, "LineString"),
  POLYGON(3, "Polygon"),
  MULTIPOINT(4, "MultiPoint"),
  MULTILINESTRING(5, "MultiLineString"),
  MULTIPOLYGON(6, "MultiPolygon"),
  GEOMETRYCOLLECTION(7, "GeometryCollection");

  /** By code. */
  public static final List<GeometryType> ALL =
      Arrays.stream(values()).sorted(Comparator.comparingInt(GeometryType::code)).toList();

  private final int code;
  private final String title;

  GeometryType(int code, String title) {
    this.code = code;
    this.title = title;
  }

  public static GeometryType of(Geometry geometry) {
    return switch (geometry) {
      case Point _ -> POINT;
      case LineString _ -> LINESTRING;
      case Polygon _ -> POLYGON;
      case MultiPoint _ -> MULTIPOINT;
      case MultiLineString _ -> MULTILINESTRING;
      case MultiPolygon _ -> MULTIPOLYGON;
      default -> GEOMETRYCOLLECTION;
    };
  }

  public int code() {
    return code;
  }

  /** The name in mixed case. */
  public String title() {
    return title;
  }

  /** What each part of a multi-part kind is; null for the other kinds. */
  public GeometryType part() {
    return switch (this) {
      case MULTIPOINT -> POINT;
      case MULTILINESTRING -> LINESTRING;
      case MULTIPOLYGON -> POLYGON;
      case POINT, LINESTRING, POLYGON, GEOMETRYCOLLECTION -> null;
    };
  }

  /** The kind of a collection whose parts are all of this kind. */
  public GeometryType multi() {
    return switch (this) {
      case POINT -> MULTIPOINT;
      case LINESTRING -> MULTILINESTRING;
      case POLYGON -> MULTIPOLYGON;
      case MULTIPOINT, MULTILINESTRING, MULTIPOLYGON, GEOMETRYCOLLECTION -> GEOMETRYCOLLECTION;
    };
  }

  /** A collection of this kind. */
  public Geometry collect(GeometryFactory factory, List<? extends Geometry> parts) {
    return switch (this) {
      case MULTIPOINT -> factory.createMultiPoint(parts.toArray(Point[]::new));
      case MULTILINESTRING -> factory.createMultiLineString(parts.toArray(LineString[]::new));
      case MULTIPOLYGON -> factory.createMultiPolygon(parts.toArray(Polygon[]::new));
      case GEOMETRYCOLLECTION -> factory.createGeometryCollection(parts.toArray(Geometry[]::new));
      case POINT, LINESTRING, POLYGON -> throw new IllegalStateException(this + " has no parts");
    };
  }
}

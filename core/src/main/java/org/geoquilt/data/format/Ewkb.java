package org.geoquilt.data.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * Writes and reads geometries as PostGIS's extended well-known binary, byte for byte. Reading also
 * takes ISO's form and either byte order.
 */
public final class Ewkb {
  static final int HAS_Z = 0x8000_0000;
  static final int HAS_M = 0x4000_0000;
  static final int HAS_SRID = 0x2000_0000;
  static final int ISO_STEP = 1000;

  private final ByteBuffer out;
  private final Dimensions dimensions;
  private final boolean iso;

  private Ewkb(Geometry geometry, int srid, boolean iso, ByteOrder order) {
    this.dimensions = Dimensions.of(geometry);
    this.iso = iso;
    this.out = ByteBuffer.allocate(size(geometry) + (srid == 0 ? 0 : Integer.BYTES)).order(order);
    put(geometry, srid);
  }

  public static Geometry read(byte[] bytes) {
    return read(ByteBuffer.wrap(bytes));
  }

  /** Reads one geometry and advances past it. The buffer's byte order is left as it was. */
  public static Geometry read(ByteBuffer in) {
    return EwkbReader.read(in);
  }

  /** For what Geoquilt itself wrote, which functions may have nested deeper than a client can. */
  public static Geometry readStored(byte[] bytes) {
    return EwkbReader.readStored(ByteBuffer.wrap(bytes));
  }

  public static byte[] write(Geometry geometry) {
    return write(geometry, ByteOrder.LITTLE_ENDIAN);
  }

  public static byte[] write(Geometry geometry, ByteOrder order) {
    return new Ewkb(geometry, geometry.getSRID(), false, order).out.array();
  }

  /** The same as {@link #write(Geometry)}, for a point that has no object. */
  public static byte[] writePoint(double x, double y, int srid) {
    int size = 1 + Integer.BYTES + (srid == 0 ? 0 : Integer.BYTES) + 2 * Double.BYTES;
    ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    putHeader(out, GeometryType.POINT.code(), srid);
    return out.putDouble(x).putDouble(y).array();
  }

  /** The standard form, which has no SRID. */
  public static byte[] writeIso(Geometry geometry, ByteOrder order) {
    return new Ewkb(geometry, 0, true, order).out.array();
  }

  private int size(Geometry geometry) {
    int header = 1 + Integer.BYTES;
    int vertex = dimensions.count() * Double.BYTES;
    if (geometry instanceof Point) {
      return header + vertex;
    }
    int size = header + Integer.BYTES;
    if (geometry instanceof GeometryCollection) {
      for (int part = 0; part < partCount(geometry); part++) {
        size = Math.addExact(size, size(geometry.getGeometryN(part)));
      }
      return size;
    }
    if (geometry instanceof Polygon polygon && !polygon.isEmpty()) {
      size += (1 + polygon.getNumInteriorRing()) * Integer.BYTES;
    }
    return size + Math.multiplyExact(Geometries.vertexCount(geometry), vertex);
  }

  private void put(Geometry geometry, int srid) {
    putHeader(GeometryType.of(geometry), srid);
    switch (geometry) {
      case Point point when point.isEmpty() -> {
        for (int position = 0; position < dimensions.count(); position++) {
          out.putDouble(Double.NaN);
        }
      }
      case Point point -> putVertex(point.getCoordinateSequence(), 0);
      case LineString line -> putVertices(Geometries.asWritten(line.getCoordinateSequence()));
      case Polygon polygon -> {
        List<CoordinateSequence> rings = Geometries.rings(polygon);
        out.putInt(rings.size());
        rings.forEach(this::putVertices);
      }
      default -> {
        out.putInt(partCount(geometry));
        for (int part = 0; part < partCount(geometry); part++) {
          put(geometry.getGeometryN(part), 0);
        }
      }
    }
  }

  /** The standard form of a collection that holds only empty parts has none. */
  private int partCount(Geometry collection) {
    return iso && collection.isEmpty() ? 0 : collection.getNumGeometries();
  }

  private void putHeader(GeometryType kind, int srid) {
    int flags =
        iso
            ? ISO_STEP * ((dimensions.hasZ() ? 1 : 0) + (dimensions.hasM() ? 2 : 0))
            : (dimensions.hasZ() ? HAS_Z : 0) | (dimensions.hasM() ? HAS_M : 0);
    putHeader(out, kind.code() + flags, srid);
  }

  private static void putHeader(ByteBuffer out, int type, int srid) {
    out.put((byte) (out.order() == ByteOrder.LITTLE_ENDIAN ? 1 : 0));
    out.putInt(type | (srid == 0 ? 0 : HAS_SRID));
    if (srid != 0) {
      out.putInt(srid);
    }
  }

  private void putVertices(CoordinateSequence vertices) {
    out.putInt(vertices.size());
    for (int vertex = 0; vertex < vertices.size(); vertex++) {
      putVertex(vertices, vertex);
    }
  }

  private void putVertex(CoordinateSequence vertices, int vertex) {
    for (int position = 0; position < dimensions.count(); position++) {
      out.putDouble(dimensions.ordinate(vertices, vertex, position));
    }
  }
}

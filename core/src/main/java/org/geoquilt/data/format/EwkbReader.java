package org.geoquilt.data.format;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** Reads untrusted well-known binary: it never allocates more than the input could fill. */
final class EwkbReader {
  /** Z, M, SRID, and a fourth flag that PostGIS ignores too, which segments use as a mark. */
  private static final int FLAGS = 0xF0000000;

  private static final int SMALLEST_PART = 1 + 2 * Integer.BYTES;
  private static final int LAST_CURVED_CODE = 17;

  /** Far more than can be stored now. It guards only the stack. */
  private static final int MAX_STORED_NESTING = 2048;

  private final ByteBuffer in;
  private final int maxNesting;
  private GeometryFactory factory;
  private Dimensions dimensions;

  private EwkbReader(ByteBuffer in, int maxNesting) {
    this.in = in;
    this.maxNesting = maxNesting;
  }

  static Geometry read(ByteBuffer in) {
    return read(in, Geometries.MAX_NESTING);
  }

  static Geometry readStored(ByteBuffer in) {
    return read(in, MAX_STORED_NESTING);
  }

  private static Geometry read(ByteBuffer in, int maxNesting) {
    ByteOrder order = in.order();
    try {
      return new EwkbReader(in, maxNesting).geometry(null, 0);
    } catch (BufferUnderflowException e) {
      throw truncated();
    } finally {
      in.order(order);
    }
  }

  private Geometry geometry(GeometryType expected, int depth) {
    GeometryType kind = header(depth);
    if (expected != null && kind != expected) {
      throw malformed(expected.multi().title() + " cannot contain " + kind.title() + " element");
    }
    return dimensions.mark(
        switch (kind) {
          case POINT -> point();
          case LINESTRING -> Geometries.path(factory, vertices());
          case POLYGON -> polygon();
          case MULTIPOINT, MULTILINESTRING, MULTIPOLYGON, GEOMETRYCOLLECTION ->
              collection(kind, depth);
        });
  }

  private GeometryType header(int depth) {
    byte order = in.get();
    if (order != 0 && order != 1) {
      throw malformed("Invalid endian flag value encountered.");
    }
    in.order(order == 1 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    int word = in.getInt();
    int iso = (word & ~FLAGS) / Ewkb.ISO_STEP;
    int code = (word & ~FLAGS) % Ewkb.ISO_STEP;
    if (iso > 3 || code < 1 || code > LAST_CURVED_CODE) {
      throw malformed("Unknown WKB type (" + (word & ~FLAGS) + ")");
    }
    if (code > GeometryType.ALL.size()) {
      throw SqlException.unsupported("a curve or surface (WKB type " + code + ")");
    }
    Dimensions declared =
        Dimensions.of(
            (word & Ewkb.HAS_Z) != 0 || (iso & 1) != 0, (word & Ewkb.HAS_M) != 0 || (iso & 2) != 0);
    int srid = (word & Ewkb.HAS_SRID) != 0 ? in.getInt() : 0;
    if (depth == 0) {
      factory = Geometries.factory(srid);
      dimensions = declared;
    } else if (declared != dimensions) {
      throw malformed("can not mix dimensionality in a geometry");
    }
    return GeometryType.ALL.get(code - 1);
  }

  private Point point() {
    double[] ordinates = ordinates(1);
    return Double.isNaN(ordinates[0]) && Double.isNaN(ordinates[1])
        ? factory.createPoint()
        : factory.createPoint(dimensions.vertices(ordinates));
  }

  private Polygon polygon() {
    CoordinateSequence[] rings = new CoordinateSequence[count(Integer.BYTES)];
    Arrays.setAll(rings, _ -> vertices());
    return Geometries.polygon(factory, Arrays.asList(rings));
  }

  private Geometry collection(GeometryType kind, int depth) {
    if (depth >= maxNesting) {
      throw malformed("geometry has more than " + maxNesting + " nested collections");
    }
    List<Geometry> parts = new ArrayList<>();
    for (int remaining = count(SMALLEST_PART); remaining > 0; remaining--) {
      parts.add(geometry(kind.part(), depth + 1));
    }
    return kind.collect(factory, parts);
  }

  private CoordinateSequence vertices() {
    return dimensions.vertices(ordinates(count(dimensions.count() * Double.BYTES)));
  }

  private double[] ordinates(int vertices) {
    double[] ordinates = new double[vertices * dimensions.count()];
    for (int i = 0; i < ordinates.length; i++) {
      ordinates[i] = in.getDouble();
    }
    return ordinates;
  }

  private int count(int bytesEach) {
    int count = in.getInt();
    if (count < 0 || count > in.remaining() / bytesEach) {
      throw truncated();
    }
    return count;
  }

  private static SqlException truncated() {
    return malformed("WKB structure does not match expected size");
  }

  private static SqlException malformed(String message) {
    return new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, message);
  }
}

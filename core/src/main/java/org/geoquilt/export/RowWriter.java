package org.geoquilt.export;

import java.io.IOException;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Geometry;

/** Writes rows to a stream, which it does not close. Only {@link #finish} completes the output. */
public interface RowWriter {
  /** Values are held as {@link Type} says, and null is NULL. */
  void row(List<Object> values) throws IOException;

  void finish() throws IOException;

  /** As COPY prints it, but a shape as WKT, which people and GDAL read. */
  static String text(Type type, Object value) {
    return value instanceof Geometry shape
        ? WktWriter.iso(shape, GeometryConversions.ALL_DECIMALS)
        : TextFormat.print(type, value);
  }

  /** The same, but a shape with a line of one point as hexadecimal WKB, since WKT forbids it. */
  static String loadable(Type type, Object value) {
    return value instanceof Geometry shape && Geometries.vertexCount(shape) < shape.getNumPoints()
        ? TextFormat.print(Type.GEOMETRY, Geometries.withSrid(shape, 0))
        : text(type, value);
  }

  /** The same, with the SRID before every shape that has one. */
  static String textWithSystem(Type type, Object value) {
    return value instanceof Geometry shape && shape.getSRID() != 0
        ? "SRID=" + shape.getSRID() + ";" + loadable(type, value)
        : loadable(type, value);
  }
}

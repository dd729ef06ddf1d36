package org.geoquilt.console;

import com.fasterxml.jackson.annotation.JsonRawValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** Rows for the page. Values are PostgreSQL's text, since JavaScript would round a bigint. */
final class JsonRows {
  private static final int LABEL_DECIMALS = 6;

  /** The shape is GeoJSON, or null if it cannot be had in longitude and latitude. */
  record Shape(String label, @JsonRawValue String shape) {}

  private final List<Column> columns;
  private final GeometryConversions shapes = new GeometryConversions();

  private final Reprojection reprojection;

  JsonRows(List<Column> columns, Reprojection reprojection) {
    this.reprojection = reprojection;
    this.columns = columns;
  }

  private static boolean isNumber(Type type) {
    return type.isInteger() || type == Type.NUMERIC || type.storage() == Type.Storage.DOUBLE;
  }

  static RunEvent.Heading heading(Column column) {
    Type type = column.type();
    String kind = isNumber(type) ? "number" : "text";
    return new RunEvent.Heading(column.name(), type.sqlName(), type.isSpatial() ? "shape" : kind);
  }

  List<RunEvent.Heading> headings() {
    return columns.stream().map(JsonRows::heading).toList();
  }

  List<List<Object>> of(Batch batch) {
    Batch flat = batch.flat();
    return IntStream.range(0, flat.size()).mapToObj(row -> row(flat, row)).toList();
  }

  private List<Object> row(Batch batch, int row) {
    return IntStream.range(0, columns.size())
        .mapToObj(column -> cell(columns.get(column).type(), batch.column(column).get(row)))
        .toList();
  }

  private Object cell(Type type, Object value) {
    return switch (value) {
      case null -> null;
      case Geometry geometry ->
          new Shape(label(geometry), drawable(geometry, type == Type.GEOGRAPHY));
      case byte[] bytes when type == Type.RASTER -> label(Raster.of(bytes));
      default -> TextFormat.print(type, value);
    };
  }

  private static String label(Geometry geometry) {
    return geometry instanceof Point || geometry.isEmpty()
        ? WktWriter.iso(geometry, LABEL_DECIMALS)
        : String.format(
            Locale.ROOT, "%s, %,d points", geometry.getGeometryType(), geometry.getNumPoints());
  }

  private static String label(Raster raster) {
    return String.format(
        Locale.ROOT,
        "Raster, %,d by %,d pixels, %d %s",
        raster.width,
        raster.height,
        raster.bandCount,
        raster.bandCount == 1 ? "band" : "bands");
  }

  private String drawable(Geometry geometry, boolean isSpherical) {
    Geometry drawn = ResultShape.of(geometry, isSpherical, reprojection);
    return drawn == null ? null : shapes.asGeoJson(drawn);
  }
}

package org.geoquilt.export;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.GeometryConversions;
import org.geoquilt.geometry.Irregularities;
import org.geoquilt.geometry.StraightEdges;
import org.locationtech.jts.geom.Geometry;

/** A FeatureCollection. The first spatial column is the geometry, in longitude and latitude. */
public final class GeoJsonOutput implements RowWriter {
  private final GeometryConversions functions;
  private final ExportedShapes shapes;
  private final List<Column> columns;
  private final List<String> names;
  private final int spatial;
  private final JsonGenerator json;

  public GeoJsonOutput(List<Column> columns, AddedDefinitions added, OutputStream out)
      throws IOException {
    this(columns, added, new ExportedShapes(), out);
  }

  public GeoJsonOutput(
      List<Column> columns, AddedDefinitions added, ExportedShapes shapes, OutputStream out)
      throws IOException {
    this.shapes = shapes;
    functions = new GeometryConversions(added);
    this.columns = columns;
    spatial = Column.drawnAmong(columns);
    names = distinctNames(columns, spatial);
    json = new JsonFactory().createGenerator(out);
    json.writeStartObject();
    json.writeStringField("type", "FeatureCollection");
    json.writeArrayFieldStart("features");
  }

  /** Of two properties with one name readers keep one, so the later gets a number. */
  private static List<String> distinctNames(List<Column> columns, int spatial) {
    List<String> names = new ArrayList<>(columns.stream().map(Column::name).toList());
    Set<String> taken = new HashSet<>(names);
    Set<String> seen = new HashSet<>();
    for (int at = 0; at < names.size(); at++) {
      String name = names.get(at);
      if (at != spatial && !seen.add(name)) {
        int number = 2;
        while (!taken.add(name + "_" + number)) {
          number++;
        }
        names.set(at, name + "_" + number);
      }
    }
    return names;
  }

  @Override
  public void row(List<Object> values) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", "Feature");
    json.writeObjectFieldStart("properties");
    for (int at = 0; at < columns.size(); at++) {
      if (at != spatial) {
        json.writeFieldName(names.get(at));
        property(columns.get(at).type(), values.get(at));
      }
    }
    json.writeEndObject();
    json.writeFieldName("geometry");
    json.writeRawValue(
        spatial >= 0 && values.get(spatial) instanceof Geometry shape ? geometry(shape) : "null");
    json.writeEndObject();
    json.writeRaw('\n');
  }

  /** GeoJSON has no M and only straight edges. A shape that would become another is refused. */
  private String geometry(Geometry shape) {
    Column column = columns.get(spatial);
    if (Dimensions.of(shape).hasM()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "GeoJSON cannot hold the M of " + column.name(),
          "Write GeoParquet or CSV, or drop it with ST_Force2D or ST_Force3D.",
          null);
    }
    if (!hasFiniteOrdinates(shape)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "GeoJSON cannot hold the NaN or infinite coordinate in " + column.name(),
          "Write GeoParquet or CSV, or leave that row out.",
          null);
    }
    if (column.type() == Type.GEOGRAPHY && !StraightEdges.followGeodesics(shape)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "GeoJSON has only planar edges, and the spherical ones of "
              + column.name()
              + " would run elsewhere",
          "Write GeoParquet, shorten the edges with ST_Segmentize, or cast to geometry for the vertices alone.",
          null);
    }
    shapes.add(column.name(), shape);
    return functions.asGeoJson(shape);
  }

  /** JSON has no way to write a number that is not finite. */
  public static boolean hasFiniteOrdinates(Geometry shape) {
    return Irregularities.isFinite(shape)
        && (!Dimensions.of(shape).hasZ()
            || Stream.of(shape.getCoordinates()).allMatch(at -> Double.isFinite(at.getZ())));
  }

  private void property(Type type, Object value) throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Long truth when type == Type.BOOLEAN -> json.writeBoolean(truth != 0);
      case Long number when type.isInteger() -> json.writeNumber(number);
      case Double number when type == Type.REAL -> json.writeNumber(number.floatValue());
      case Double number -> json.writeNumber(number);
      case BigDecimal number -> json.writeNumber(number.toPlainString());
      default -> json.writeString(RowWriter.textWithSystem(type, value));
    }
  }

  @Override
  public void finish() throws IOException {
    json.writeEndArray();
    json.writeEndObject();
    json.flush();
  }
}

package org.geoquilt.export;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Geometry;

/** A FeatureCollection. The first spatial column is the geometry, in longitude and latitude. */
public final class GeoJsonOutput implements RowWriter {
  private final GeometryConversions functions = new GeometryConversions();
  private final List<Column> columns;
  private final int spatial;
  private final JsonGenerator json;

  public GeoJsonOutput(List<Column> columns, OutputStream out) throws IOException {
    this.columns = columns;
    spatial = Column.tiledAmong(columns);
    json = new JsonFactory().createGenerator(out);
    json.writeStartObject();
    json.writeStringField("type", "FeatureCollection");
    json.writeArrayFieldStart("features");
  }

  @Override
  public void row(List<Object> values) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", "Feature");
    json.writeObjectFieldStart("properties");
    for (int at = 0; at < columns.size(); at++) {
      if (at != spatial) {
        json.writeFieldName(columns.get(at).name());
        property(columns.get(at).type(), values.get(at));
      }
    }
    json.writeEndObject();
    json.writeFieldName("geometry");
    json.writeRawValue(
        spatial >= 0 && values.get(spatial) instanceof Geometry shape
            ? functions.asGeoJson(shape)
            : "null");
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private void property(Type type, Object value) throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Long truth when type == Type.BOOLEAN -> json.writeBoolean(truth != 0);
      case Long number when type.isInteger() -> json.writeNumber(number);
      case Double number when type == Type.REAL -> json.writeNumber(number.floatValue());
      case Double number -> json.writeNumber(number);
      case BigDecimal number -> json.writeNumber(number.toPlainString());
      default -> json.writeString(RowWriter.text(type, value));
    }
  }

  @Override
  public void finish() throws IOException {
    json.writeEndArray();
    json.writeEndObject();
    json.flush();
  }
}

package org.geoquilt.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.schema.Type;
import org.geoquilt.data.type.Column;

/** GeoParquet with WKB; or plain Parquet, whose geometry is found as that of CSV is. */
final class ParquetInput {
  private ParquetInput() {}

  static void read(Path path, InputOptions hints, RowVisitor visitor) throws IOException {
    try (ParquetRecords file = new ParquetRecords(path)) {
      JsonNode geo = ParquetValues.JSON.readTree(file.metadata("geo").orElse("{}"));
      String primary = geo.path("primary_column").asText(null);
      JsonNode description = geo.path("columns").path(Objects.toString(primary, ""));
      String boxes = description.at("/covering/bbox/xmin/0").asText(null);
      List<Type> fields =
          file.fields().stream().filter(field -> !field.getName().equals(boxes)).toList();
      List<String> names = fields.stream().map(Type::getName).toList();
      ShapeColumns shape =
          ShapeColumns.find(
              names, primary == null ? hints : described(primary, description, hints));
      shape.announce(
          fields.stream()
              .map(field -> new Column(field.getName(), ParquetValues.typeOf(field)))
              .toList(),
          visitor);
      for (long count = 1; file.hasNext(); count++) {
        List<String> values = file.next(record -> values(record, names));
        visitor.row(shape.row("row " + count, values, values::toString));
      }
    }
  }

  private static List<String> values(Group record, List<String> names) {
    List<String> values = new ArrayList<>(names.size());
    for (String name : names) {
      Object value = ParquetValues.value(record, record.getType().getFieldIndex(name));
      values.add(ParquetValues.text(value));
    }
    return values;
  }

  private static InputOptions described(String primary, JsonNode description, InputOptions hints) {
    String encoding = description.path("encoding").asText();
    if (!encoding.equals("WKB")) {
      throw new IllegalArgumentException("its geometry is encoded as " + encoding + ", not as WKB");
    }
    JsonNode id = description.at("/crs/id");
    int srid =
        description.has("crs")
            ? hints.sridOf(id.path("authority").asText() + ":" + id.path("code").asText())
            : hints.sridOrLonLat();
    return new InputOptions(srid, primary, null, null);
  }
}

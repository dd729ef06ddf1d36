package org.geoquilt.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeographyLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeometryLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.geoquilt.data.type.Column;

/** GeoParquet with WKB; or plain Parquet, whose geometry is found as that of CSV is. */
final class ParquetInput {
  private static final String LON_LAT = "OGC:CRS84";
  private static final String BY_KEY = "projjson:";

  private ParquetInput() {}

  static void read(Path path, InputOptions hints, RowVisitor visitor) throws IOException {
    try (ParquetRecords file = new ParquetRecords(path)) {
      JsonNode geo = ParquetValues.JSON.readTree(file.metadata("geo").orElse("{}"));
      String primary = geo.path("primary_column").asText(null);
      JsonNode description = geo.path("columns").path(Objects.toString(primary, ""));
      String boxes = description.at("/covering/bbox/xmin/0").asText(null);
      List<Type> fields =
          file.fields().stream()
              .filter(field -> field.isPrimitive() || !field.getName().equals(boxes))
              .toList();
      List<String> names = fields.stream().map(Type::getName).toList();
      ShapeColumns shape =
          ShapeColumns.find(
              names, primary == null ? typed(file, hints) : described(primary, description, hints));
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

  /** Without GeoParquet's metadata, a column's own type may tell that it is spatial. */
  private static InputOptions typed(ParquetRecords file, InputOptions hints) throws IOException {
    List<String> names = file.fields().stream().map(Type::getName).toList();
    List<Integer> found = ShapeColumns.find(names, hints).positions();
    boolean chosen = found.size() == 1 || hints.longitude() != null;
    for (Type field : chosen ? found.stream().map(file.fields()::get).toList() : file.fields()) {
      String system =
          switch (field.getLogicalTypeAnnotation()) {
            case GeometryLogicalTypeAnnotation type -> Objects.toString(type.getCrs(), LON_LAT);
            case GeographyLogicalTypeAnnotation type -> Objects.toString(type.getCrs(), LON_LAT);
            case null, default -> null;
          };
      if (system != null) {
        return new InputOptions(hints.sridOf(code(system, file)), field.getName(), null, null);
      }
    }
    return hints;
  }

  /**
   * A type names its system by a code, by PROJJSON, or by the key under which the file has that.
   */
  private static String code(String system, ParquetRecords file) throws IOException {
    String text =
        system.startsWith(BY_KEY)
            ? file.metadata(system.substring(BY_KEY.length())).orElse("")
            : system;
    return text.stripLeading().startsWith("{")
        ? code(ParquetValues.JSON.readTree(text))
        : text.replaceFirst("^srid:", "EPSG:");
  }

  private static String code(JsonNode projJson) {
    return projJson.at("/id/authority").asText() + ":" + projJson.at("/id/code").asText();
  }

  private static InputOptions described(String primary, JsonNode description, InputOptions hints) {
    String encoding = description.path("encoding").asText();
    if (!encoding.equals("WKB")) {
      throw new IllegalArgumentException("its geometry is encoded as " + encoding + ", not as WKB");
    }
    int srid =
        description.has("crs") ? hints.sridOf(code(description.get("crs"))) : hints.sridOrLonLat();
    return new InputOptions(srid, primary, null, null);
  }
}

package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;

/**
 * What the Arrow schema in a Parquet file says beyond Parquet's own types, by the {@link
 * DistinctNames} of its fields.
 *
 * @param shapes GeoArrow's descriptions, in the form that GeoParquet has
 * @param durations for each column that holds some, where they are
 */
record ArrowSchema(Map<String, JsonNode> shapes, Map<String, ArrowDurations> durations) {
  static final ArrowSchema NONE = new ArrowSchema(Map.of(), Map.of());

  private static final String PREFIX = "geoarrow.";

  /** A message starts with this mark, which older writers leave out, and then its length. */
  private static final int CONTINUATION = -1;

  static ArrowSchema parse(String base64) throws IOException {
    ArrowSchema found = new ArrowSchema(new HashMap<>(), new HashMap<>());
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64));
      bytes.position(bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
      Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
      for (Map.Entry<String, Field> field :
          ArrowDurations.byName(schema.fieldsLength(), schema::fields).entrySet()) {
        describe(field.getValue())
            .ifPresent(description -> found.shapes.put(field.getKey(), description));
        ArrowDurations durations = ArrowDurations.of(field);
        if (durations.hasAny()) {
          found.durations.put(field.getKey(), durations);
        }
      }
    } catch (RuntimeException | StackOverflowError e) {
      throw new IOException("its Arrow schema is damaged", e);
    }
    return found;
  }

  private static Optional<JsonNode> describe(Field field) throws IOException {
    Map<String, String> metadata = new HashMap<>();
    for (int at = 0; at < field.customMetadataLength(); at++) {
      String key = field.customMetadata(at).key();
      // The values of other extensions need not be text.
      ByteBuffer value = field.customMetadata(at).valueAsByteBuffer();
      metadata.put(key, value == null ? "" : UTF_8.decode(value).toString());
    }
    String extension = metadata.getOrDefault("ARROW:extension:name", "");
    String encoding = extension.startsWith(PREFIX) ? extension.substring(PREFIX.length()) : "";
    boolean isSerialized = encoding.equals("wkb") || encoding.equals("wkt");
    if (!isSerialized && GeoArrowShapes.kindOf(encoding) == null) {
      return Optional.empty();
    }
    ObjectNode description = ParquetValues.JSON.createObjectNode();
    if (ParquetValues.JSON.readTree(metadata.getOrDefault("ARROW:extension:metadata", ""))
        instanceof ObjectNode given) {
      description.setAll(given);
    }
    if (!description.hasNonNull("crs")) {
      description.remove("crs");
    }
    return Optional.of(description.put("encoding", isSerialized ? "WKB" : encoding));
  }
}

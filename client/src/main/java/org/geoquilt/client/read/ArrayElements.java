package org.geoquilt.client.read;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;

/**
 * Splits a field that goes into a column of arrays. Lists of Parquet and GeoJSON arrive as JSON.
 */
public final class ArrayElements {
  private ArrayElements() {}

  /** Returns the text of each element, or null for a NULL. */
  public static List<?> of(String field) {
    if (!field.startsWith("[") || !field.endsWith("]")) {
      return (List<?>) TextFormat.parse(Type.TEXT_ARRAY, field);
    }
    try (JsonParser parser = VerbatimJson.JSON.createParser(field)) {
      parser.nextToken();
      JsonNode list = VerbatimJson.tree(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "something follows the list");
      }
      return Streams.stream(list).map(VerbatimJson::text).toList();
    } catch (JsonProcessingException e) {
      throw InputRow.bad("it is neither an array nor a list in JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

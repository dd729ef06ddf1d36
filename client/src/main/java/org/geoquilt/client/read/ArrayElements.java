package org.geoquilt.client.read;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.collect.Streams;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;

/**
 * Splits a field that goes into a column of arrays. Lists of Parquet and GeoJSON arrive as JSON.
 */
public final class ArrayElements {
  private static final ObjectReader LISTS =
      ParquetValues.JSON.reader(
          DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
          DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private ArrayElements() {}

  /** Returns the text of each element, or null for a NULL. */
  public static List<?> of(String field) {
    if (!field.startsWith("[") || !field.endsWith("]")) {
      return (List<?>) TextFormat.parse(Type.TEXT_ARRAY, field);
    }
    try {
      return Streams.stream(LISTS.readTree(field))
          .map(item -> item.isContainerNode() ? item.toString() : item.asText(null))
          .toList();
    } catch (JsonProcessingException e) {
      throw InputRow.bad("it is neither an array nor a list in JSON: " + e.getOriginalMessage());
    }
  }
}

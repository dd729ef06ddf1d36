package org.geoquilt.client.read;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;

/** Reads JSON without changing how its numbers are written. */
final class VerbatimJson {
  static final ObjectMapper JSON = new ObjectMapper();

  private VerbatimJson() {}

  /** The value at the parser's token. Numbers stay as they are written, which no double could. */
  static JsonNode tree(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      ObjectNode object = JSON.createObjectNode();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        JsonNode value = tree(parser);
        JsonNode earlier = object.replace(name, value);
        if (earlier != null && !earlier.equals(value)) {
          throw new JsonParseException(parser, "\"" + name + "\" is given two values");
        }
      }
      return object;
    } else if (token == JsonToken.START_ARRAY) {
      ArrayNode array = JSON.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(tree(parser));
      }
      return array;
    }
    return token.isNumeric()
        ? JSON.getNodeFactory().rawValueNode(new RawValue(parser.getText()))
        : JSON.readTree(parser);
  }

  static String text(JsonNode value) {
    return value instanceof POJONode number
        ? (String) ((RawValue) number.getPojo()).rawValue()
        : value.isContainerNode() ? value.toString() : value.asText(null);
  }
}

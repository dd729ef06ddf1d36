package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.type.Collation;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** JSON text. A value is taken apart into pieces of its own text, since {@code json} keeps that. */
public final class Json {
  private static final String ESCAPED = "\"\\\b\f\n\r\t";
  private static final String ESCAPES = "\"\\bfnrt";

  /** Normalising recurses. */
  private static final int MAX_DEPTH = 100;

  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .build();

  /** For a value that exists already, which a function may have built beyond those limits. */
  private static final JsonFactory LENIENT_PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** The order of the keys in a {@code jsonb}. */
  private static final Comparator<String> SHORTER_FIRST =
      Comparator.<String>comparingInt(key -> key.getBytes(UTF_8).length)
          .thenComparing(Collation::compare);

  /** A member of an object, or with a null key an element of an array. */
  public record Member(String key, String value) {}

  private interface Reading<T> {
    T from(JsonParser parser) throws IOException;
  }

  private Json() {}

  public static String checked(String text) {
    read(PARSERS, text, JsonParser::skipChildren);
    return text;
  }

  /** As {@code jsonb} prints it: keys in order and once each, numbers without exponents. */
  public static String normalised(String text) {
    return read(PARSERS, text, Json::normalised);
  }

  private static String normalised(JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      Map<String, String> members = new TreeMap<>(SHORTER_FIRST);
      while (parser.nextValue() != JsonToken.END_OBJECT) {
        members.put(representable(parser.currentName()), normalised(parser));
      }
      return join(true, members.entrySet().stream().map(e -> new Member(e.getKey(), e.getValue())));
    }
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      StringJoiner elements = new StringJoiner(", ", "[", "]");
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(normalised(parser));
      }
      return elements.toString();
    }
    if (parser.currentToken().isNumeric()) {
      byte[] digits = parser.getText().getBytes(UTF_8);
      String number = NumberText.parseNumeric(digits, 0, digits.length).toPlainString();
      // Spelled out, it must still be short enough to be read again.
      parser.streamReadConstraints().validateFPLength(number.length());
      return number;
    }
    return parser.currentToken() == JsonToken.VALUE_STRING
        ? quote(representable(parser.getText()))
        : parser.getText();
  }

  /** An object or an array, spaced as {@code jsonb} is. */
  public static String join(boolean object, Stream<Member> members) {
    return object
        ? members
            .map(m -> quote(m.key) + ": " + m.value)
            .collect(Collectors.joining(", ", "{", "}"))
        : members.map(Member::value).collect(Collectors.joining(", ", "[", "]"));
  }

  /** What {@code json_typeof} says. */
  public static String kind(String value) {
    return switch (value.stripLeading().charAt(0)) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  /** None for a scalar. */
  public static List<Member> members(String value) {
    List<Member> members = uncheckedMembers(value);
    members.stream().filter(each -> each.key != null).forEach(each -> representable(each.key));
    return members;
  }

  /** For comparing values: a key may hold what no text can, since release 0.1 stored that. */
  public static List<Member> uncheckedMembers(String value) {
    return read(
        LENIENT_PARSERS,
        value,
        parser -> {
          List<Member> members = new ArrayList<>();
          boolean nested = parser.currentToken().isStructStart();
          while (nested && !parser.nextValue().isStructEnd()) {
            String key = parser.currentName();
            int start = (int) parser.currentTokenLocation().getCharOffset();
            parser.skipChildren().finishToken();
            members.add(
                new Member(
                    key, value.substring(start, (int) parser.currentLocation().getCharOffset())));
          }
          return members;
        });
  }

  /** A string without its quotes, null for {@code null}, and anything else as it is. */
  public static String asText(String value) {
    return switch (kind(value)) {
      case "string" -> representable(uncheckedText(value));
      case "null" -> null;
      default -> value;
    };
  }

  /** A string without its quotes, for comparing it. */
  public static String uncheckedText(String string) {
    return read(LENIENT_PARSERS, string, JsonParser::getText);
  }

  /** An escape can name what no text holds: NUL, or half of a surrogate pair. */
  private static String representable(String text) {
    if (text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    if (text.codePoints()
        .anyMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json");
    }
    return text;
  }

  public static String quote(String text) {
    StringBuilder out = new StringBuilder("\"");
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (ESCAPED.indexOf(next) >= 0) {
        out.append('\\').append(ESCAPES.charAt(ESCAPED.indexOf(next)));
      } else {
        out.append(next < ' ' ? "\\u" + HexFormat.of().toHexDigits(next) : String.valueOf(next));
      }
    }
    return out.append('"').toString();
  }

  /** The reading starts at the first token of the text's only value, and stops at its last. */
  private static <T> T read(JsonFactory parsers, String text, Reading<T> reading) {
    try (JsonParser parser = parsers.createParser(text.toCharArray())) {
      T result = parser.nextToken() == null ? null : reading.from(parser);
      if (result == null || parser.nextToken() != null) {
        throw new IOException("there must be exactly one value");
      }
      return result;
    } catch (IOException e) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type json",
          e.getMessage().lines().findFirst().orElse(null),
          e);
    }
  }
}

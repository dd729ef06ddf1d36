package org.geoquilt.expression.function.text;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TEXT_ARRAY;
import static org.geoquilt.data.type.Type.UNKNOWN;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.Xml;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.runtime.HeapGuard;

/** Functions of strings. Positions count code points, from 1. */
public final class TextFunctions {
  /** The longest string that a function builds, so that one call cannot fill a node's heap. */
  private static final int MAX_LENGTH = 1 << 24;

  private static final int SHORT = 1 << 14;

  private TextFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("xmlparse_document", TEXT)
        .returns(Type.XML, row -> Xml.checkedDocument(row.text(0)));
    registry
        .define("xmlparse_content", TEXT)
        .returns(Type.XML, row -> Xml.checkedContent(row.text(0)));
    defineConcatenation(registry);
    defineSlices(registry);
    registry
        .define("unsupported", TEXT)
        .returns(
            TEXT,
            row -> {
              throw SqlException.unsupported(row.text(0));
            });
    registry
        .define("length char_length character_length", TEXT)
        .returns(INTEGER, row -> length(row.text(0)));
    registry
        .define("upper", TEXT)
        .returns(TEXT, row -> ofCodePoints(row.text(0).codePoints().map(Character::toUpperCase)));
    registry.define("lower", TEXT).returns(TEXT, row -> lower(row.text(0)));
    registry
        .define("initcap", TEXT)
        .returns(TEXT, row -> initialCapitals(row.text(0), Character.MAX_CODE_POINT));
    registry.define("ascii_upper", TEXT).returns(TEXT, row -> Ascii.toUpperCase(row.text(0)));
    registry.define("ascii_lower", TEXT).returns(TEXT, row -> Ascii.toLowerCase(row.text(0)));
    registry
        .define("ascii_initcap", TEXT)
        .returns(TEXT, row -> initialCapitals(row.text(0), Ascii.MAX));
    registry
        .define("reverse", TEXT)
        .returns(TEXT, row -> new StringBuilder(row.text(0)).reverse().toString());
    registry
        .define("ascii", TEXT)
        .returns(INTEGER, row -> row.text(0).codePoints().findFirst().orElse(0));
    registry.define("chr", INTEGER).returns(TEXT, row -> character(row.integer(0)));
    registry
        .define("strpos", TEXT, TEXT)
        .returns(INTEGER, row -> position(row.text(0), row.text(1)));
    registry
        .define("starts_with ^@", TEXT, TEXT)
        .returns(BOOLEAN, row -> row.text(0).startsWith(row.text(1)));
    registry
        .define("replace", TEXT, TEXT, TEXT)
        .returns(TEXT, row -> replace(row.text(0), row.text(1), row.text(2)));
    registry.define("translate", TEXT, TEXT, TEXT).returns(TEXT, TextFunctions::translate);
    registry
        .define("repeat", TEXT, INTEGER)
        .returns(TEXT, row -> repeat(row.text(0), row.integer(1)));
    registry
        .define("to_hex", INTEGER)
        .returns(TEXT, row -> Integer.toHexString((int) row.integer(0)));
    registry.define("to_hex", BIGINT).returns(TEXT, row -> Long.toHexString(row.integer(0)));
  }

  private static void defineConcatenation(FunctionRegistry registry) {
    registry.define("||", TEXT, TEXT).returns(TEXT, row -> row.text(0) + row.text(1));
    for (Type type : Type.values()) {
      if (!type.isString() && type != UNKNOWN && type.shown().element() == null) {
        registry
            .define("||", TEXT, type)
            .returns(TEXT, row -> row.text(0) + Casts.convert(row.get(1), type, TEXT));
        registry
            .define("||", type, TEXT)
            .returns(TEXT, row -> Casts.convert(row.get(0), type, TEXT) + row.text(1));
      }
    }
    registry.defineVariadic("concat", TEXT, row -> join("", row, 0));
    registry.defineVariadic(
        "concat_ws", TEXT, row -> row.get(0) == null ? null : join(row.printed(0), row, 1));
  }

  private static void defineSlices(FunctionRegistry registry) {
    registry
        .define("substring substr", TEXT, INTEGER)
        .optional(INTEGER)
        .returns(TEXT, TextFunctions::substring);
    // Untyped arguments choose this one, as in PostgreSQL, and must not be taken for numbers.
    registry
        .define("substring", TEXT, TEXT, TEXT)
        .returns(
            TEXT,
            _ -> {
              throw SqlException.unsupported(
                  "substring with a pattern and an escape", "For positions, cast them to integer.");
            });
    registry
        .define("left", TEXT, INTEGER)
        .returns(
            TEXT,
            row ->
                slice(
                    row.text(0),
                    0,
                    row.integer(1) + (row.integer(1) < 0 ? length(row.text(0)) : 0)));
    registry
        .define("right", TEXT, INTEGER)
        .returns(
            TEXT,
            row ->
                slice(
                    row.text(0),
                    (row.integer(1) < 0 ? 0 : length(row.text(0))) - row.integer(1),
                    Long.MAX_VALUE));
    registry.define("btrim trim", TEXT).optional(TEXT).returns(TEXT, row -> trim(row, true, true));
    registry.define("ltrim", TEXT).optional(TEXT).returns(TEXT, row -> trim(row, true, false));
    registry.define("rtrim", TEXT).optional(TEXT).returns(TEXT, row -> trim(row, false, true));
    registry
        .define("lpad", TEXT, INTEGER)
        .optional(TEXT)
        .returns(TEXT, row -> padding(row) + slice(row.text(0), 0, row.integer(1)));
    registry
        .define("rpad", TEXT, INTEGER)
        .optional(TEXT)
        .returns(TEXT, row -> slice(row.text(0), 0, row.integer(1)) + padding(row));
    registry.define("split_part", TEXT, TEXT, INTEGER).returns(TEXT, TextFunctions::splitPart);
    registry
        .define("string_to_array", TEXT, TEXT)
        .optional(TEXT)
        .returnsGivenNulls(TEXT_ARRAY, TextFunctions::toArray);
  }

  static String lower(String text) {
    return ofCodePoints(text.codePoints().map(Character::toLowerCase));
  }

  private static String ofCodePoints(IntStream codePoints) {
    int[] all = codePoints.toArray();
    return new String(all, 0, all.length);
  }

  private static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Code points from {@code from} up to, and without, {@code to}, counted from 0 and clamped. */
  private static String slice(String text, long from, long to) {
    int start = Math.clamp(from, 0, length(text));
    int end = Math.clamp(to, start, length(text));
    return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
  }

  private static String substring(Arguments row) {
    long count = row.integer(2, Long.MAX_VALUE / 2);
    if (count < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return slice(row.text(0), row.integer(1) - 1, row.integer(1) - 1 + count);
  }

  private static int position(String text, String sought) {
    int index = text.indexOf(sought);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
  }

  private static String trim(Arguments row, boolean leading, boolean trailing) {
    String text = row.text(0);
    String unwanted = row.text(1, " ");
    int from = 0;
    int to = text.length();
    while (leading && from < to && unwanted.indexOf(text.codePointAt(from)) >= 0) {
      from = text.offsetByCodePoints(from, 1);
    }
    while (trailing && from < to && unwanted.indexOf(text.codePointBefore(to)) >= 0) {
      to = text.offsetByCodePoints(to, -1);
    }
    return text.substring(from, to);
  }

  private static String padding(Arguments row) {
    String fill = row.text(2, " ");
    long missing = row.integer(1) - length(row.text(0));
    return fill.isEmpty()
        ? ""
        : slice(repeat(fill, Math.ceilDiv(missing, length(fill))), 0, missing);
  }

  private static String repeat(String text, long times) {
    if (text.length() * times > MAX_LENGTH) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "requested length too large");
    }
    HeapGuard.require(text.length() * times);
    return text.repeat((int) Math.max(times, 0));
  }

  private static String replace(String text, String old, String replacement) {
    if (old.isEmpty()) {
      return text;
    }
    // Counting is left out where even a text of nothing else would stay short.
    if ((long) text.length() * replacement.length() > SHORT) {
      HeapGuard.require(text.length() + occurrences(text, old) * replacement.length());
    }
    return text.replace(old, replacement);
  }

  private static long occurrences(String text, String part) {
    long count = 0;
    for (int at = text.indexOf(part); at >= 0; at = text.indexOf(part, at + part.length())) {
      count++;
    }
    return count;
  }

  private static List<String> split(String text, String separator) {
    if (separator.isEmpty()) {
      return List.of(text);
    }
    if (text.length() > SHORT) {
      HeapGuard.require(text.length() + occurrences(text, separator) * HeapSize.ofValue(""));
    }
    return Splitter.on(separator).splitToList(text);
  }

  /** Without a separator, each character is a field. A field that equals the third is NULL. */
  private static List<String> toArray(Arguments row) {
    String text = row.text(0);
    if (text == null || text.isEmpty()) {
      return text == null ? null : List.of();
    }
    if (row.get(1) == null) {
      HeapGuard.require(text.length() * HeapSize.ofValue(""));
    }
    Stream<String> fields =
        row.get(1) == null
            ? text.codePoints().mapToObj(Character::toString)
            : split(text, row.text(1)).stream();
    return fields.map(field -> field.equals(row.text(2, null)) ? null : field).toList();
  }

  private static String character(long code) {
    if (code <= 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + code);
    }
    return Character.toString((int) code);
  }

  private static String splitPart(Arguments row) {
    if (row.integer(2) == 0) {
      throw Arguments.invalid("field position must not be zero");
    }
    List<String> fields = split(row.text(0), row.text(1));
    long index = row.integer(2) + (row.integer(2) < 0 ? fields.size() : -1);
    return index >= 0 && index < fields.size() ? fields.get((int) index) : "";
  }

  private static String translate(Arguments row) {
    StringBuilder out = new StringBuilder();
    for (int character : row.text(0).codePoints().toArray()) {
      int found = position(row.text(1), Character.toString(character));
      out.append(
          found == 0 ? Character.toString(character) : slice(row.text(2), found - 1L, found));
    }
    return out.toString();
  }

  private static String initialCapitals(String text, int lastLetter) {
    StringBuilder out = new StringBuilder();
    boolean inWord = false;
    for (int character : text.codePoints().toArray()) {
      out.appendCodePoint(
          character > lastLetter
              ? character
              : inWord ? Character.toLowerCase(character) : Character.toUpperCase(character));
      inWord = character <= lastLetter && Character.isLetterOrDigit(character);
    }
    return out.toString();
  }

  private static String join(String separator, Arguments row, int first) {
    return IntStream.range(first, row.size())
        .mapToObj(row::printed)
        .filter(Objects::nonNull)
        .collect(Collectors.joining(separator));
  }
}

package org.geoquilt.expression.function.text;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TEXT_ARRAY;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.LastValueCache;
import org.geoquilt.expression.function.text.regex.Alphabet;
import org.geoquilt.expression.function.text.regex.Regex;
import org.geoquilt.runtime.HeapGuard;

/** LIKE, SIMILAR TO and regular expressions, which all run on {@link Regex} in linear time. */
public final class PatternFunctions {
  /** Where regexp_replace has its flags. */
  private static final int REPLACE_FLAGS = 3;

  private static final int STRING_BYTES = 64;

  private PatternFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    test(registry, "~~", true, PatternFunctions::like);
    test(registry, "!~~", false, PatternFunctions::like);
    registry
        .define("like_escape", TEXT, TEXT)
        .returns(TEXT, row -> withBackslash(row.text(0), row.text(1)));
    registry.define("similar_to_escape", TEXT).returns(TEXT, row -> similarToRegex(row.text(0)));
    defineIn(registry, Alphabet.UNICODE, TextFunctions::lower);
    defineIn(registry, Alphabet.ASCII, Ascii::toLowerCase);
  }

  /** Those that know letters from other characters. */
  private static void defineIn(
      FunctionRegistry registry, Alphabet alphabet, UnaryOperator<String> lower) {
    for (String negation : List.of("", "!")) {
      boolean wanted = negation.isEmpty();
      String symbol = alphabet.variantOf(negation + "~");
      test(registry, symbol + "~*", wanted, pattern -> likeIgnoringCase(pattern, lower));
      test(registry, symbol, wanted, pattern -> finder(new Regex(pattern, "", alphabet)));
      test(registry, symbol + "*", wanted, pattern -> finder(new Regex(pattern, "i", alphabet)));
    }
    registry
        .define(alphabet.variantOf("substring"), TEXT, TEXT)
        .remembers(
            TEXT,
            () ->
                matching(
                    alphabet, 2, (_, match) -> match.find() ? groups(match).getFirst() : null));
    registry
        .define(alphabet.variantOf("regexp_like"), TEXT, TEXT)
        .optional(TEXT)
        .remembers(BOOLEAN, () -> matching(alphabet, 2, (_, match) -> match.occurs()));
    registry
        .define(alphabet.variantOf("regexp_match"), TEXT, TEXT)
        .optional(TEXT)
        .remembers(
            TEXT_ARRAY,
            () -> matching(alphabet, 2, (_, match) -> match.find() ? groups(match) : null));
    registry
        .defineSet(alphabet.variantOf("regexp_matches"), TEXT, TEXT)
        .optional(TEXT)
        .remembers(Type.TEXT_MATRIX, () -> matching(alphabet, 2, true, PatternFunctions::matches));
    registry
        .define(alphabet.variantOf("regexp_count"), TEXT, TEXT)
        .remembers(INTEGER, () -> matching(alphabet, 2, (_, match) -> count(match)));
    registry
        .define(alphabet.variantOf("regexp_split_to_array"), TEXT, TEXT)
        .optional(TEXT)
        .remembers(TEXT_ARRAY, () -> matching(alphabet, 2, PatternFunctions::split));
    registry
        .defineSet(alphabet.variantOf("regexp_split_to_table"), TEXT, TEXT)
        .optional(TEXT)
        .remembers(TEXT_ARRAY, () -> matching(alphabet, 2, PatternFunctions::split));
    registry
        .define(alphabet.variantOf("regexp_replace"), TEXT, TEXT, TEXT)
        .optional(TEXT)
        .remembers(TEXT, () -> matching(alphabet, REPLACE_FLAGS, true, PatternFunctions::replace));
  }

  private static void test(
      FunctionRegistry registry,
      String symbol,
      boolean wanted,
      Function<String, Predicate<String>> compile) {
    registry
        .define(symbol, TEXT, TEXT)
        .remembers(
            BOOLEAN,
            () -> {
              LastValueCache<String, Predicate<String>> tests = new LastValueCache<>(compile);
              return row -> tests.of(row.text(1)).test(row.text(0)) == wanted;
            });
  }

  private static BoxedCall.Body matching(
      Alphabet alphabet, int flagsAt, BiFunction<Arguments, Regex, Object> use) {
    return matching(alphabet, flagsAt, false, use);
  }

  /**
   * A body whose first argument is the text, its second the pattern, and another any flags.
   *
   * @param repeats whether the function knows the flag g
   */
  private static BoxedCall.Body matching(
      Alphabet alphabet, int flagsAt, boolean repeats, BiFunction<Arguments, Regex, Object> use) {
    LastValueCache<List<String>, Regex> patterns =
        new LastValueCache<>(key -> new Regex(key.getFirst(), key.getLast(), alphabet));
    return row -> {
      String flags = row.text(flagsAt, "");
      String options = repeats ? flags.replace("g", "") : flags;
      return use.apply(row, patterns.of(List.of(row.text(1), options)).in(row.text(0)));
    };
  }

  private static Predicate<String> finder(Regex pattern) {
    return text -> pattern.in(text).occurs();
  }

  private static Predicate<String> likeIgnoringCase(String pattern, UnaryOperator<String> lower) {
    Predicate<String> test = like(lower.apply(pattern));
    return text -> test.test(lower.apply(text));
  }

  private static Predicate<String> like(String pattern) {
    int from = pattern.startsWith("%") ? 1 : 0;
    int to = Math.max(from, pattern.length() - (pattern.endsWith("%") ? 1 : 0));
    String middle = pattern.substring(from, to);
    if (middle.chars().anyMatch(c -> c == '%' || c == '_' || c == '\\')) {
      return finder(regex("^" + likeToRegex(pattern) + "$", ""));
    }
    if (from > 0) {
      return to < pattern.length() ? text -> text.contains(middle) : text -> text.endsWith(middle);
    }
    return to < pattern.length() ? text -> text.startsWith(middle) : middle::equals;
  }

  private static String likeToRegex(String pattern) {
    StringBuilder regex = new StringBuilder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!escaped && (character == '%' || character == '_')) {
        regex.append(character == '%' ? ".*" : ".");
      } else if (escaped || character != '\\') {
        regex.append(Character.isLetterOrDigit(character) ? "" : "\\").appendCodePoint(character);
      }
      escaped = !escaped && character == '\\';
    }
    if (escaped) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    return regex.toString();
  }

  /** A LIKE pattern that has another escape character, or none, rewritten for the backslash. */
  private static String withBackslash(String pattern, String escape) {
    if (escape.codePoints().count() > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    StringBuilder out = new StringBuilder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      boolean isEscape = !escaped && escape.indexOf(character) == 0;
      out.append(isEscape || (character == '\\' && !escaped) ? "\\" : "");
      out.append(isEscape ? "" : Character.toString(character));
      escaped = isEscape;
    }
    return out.toString();
  }

  private static Regex regex(String pattern, String flags) {
    return new Regex(pattern, flags);
  }

  /** The parenthesised groups, or else the whole match. */
  private static List<String> groups(Regex match) {
    return IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
        .mapToObj(match::group)
        .toList();
  }

  private static List<List<String>> matches(Arguments row, Regex match) {
    List<List<String>> found = new ArrayList<>();
    boolean all = row.text(2, "").contains("g");
    HeapGuard guard = new HeapGuard();
    while ((all || found.isEmpty()) && match.find()) {
      found.add(groups(match));
      guard.took((match.groupCount() + 1L) * (STRING_BYTES + match.end() - match.start()));
    }
    return found;
  }

  private static int count(Regex match) {
    int count = 0;
    while (match.find()) {
      count++;
    }
    return count;
  }

  /** An empty match separates nothing at either end, or right after another match. */
  private static List<String> split(Arguments row, Regex match) {
    List<String> pieces = new ArrayList<>();
    int from = 0;
    while (match.find()) {
      if (match.end() > from && match.start() < row.text(0).length()) {
        pieces.add(row.text(0).substring(from, match.start()));
        from = match.end();
      }
    }
    pieces.add(row.text(0).substring(from));
    return pieces;
  }

  /** In brackets, every character keeps the meaning that it has in a regular expression. */
  private static String similarToRegex(String pattern) {
    StringBuilder regex = new StringBuilder("^(?:");
    Regex token = regex("\\[\\^?]?(?:\\[:[a-z]+:]|\\\\.|[^]\\\\])*]|\\\\?.", "").in(pattern);
    while (token.find()) {
      regex.append(
          switch (token.group(0)) {
            case "%" -> ".*";
            case "_" -> ".";
            case "(" -> "(?:";
            case "\\" -> "";
            case "\\\"" -> throw SqlException.unsupported("a separator in a SIMILAR TO pattern");
            case ".", "^", "$" -> "\\" + token.group(0);
            default -> token.group(0);
          });
    }
    return regex.append(")$").toString();
  }

  private static String replace(Arguments row, Regex match) {
    StringBuilder out = new StringBuilder();
    String text = row.text(0);
    boolean all = row.text(REPLACE_FLAGS, "").contains("g");
    HeapGuard guard = new HeapGuard();
    int copied = 0;
    for (boolean found = match.find(); found; found = all && match.find()) {
      int before = out.length();
      out.append(text, copied, match.start());
      expand(row.text(2), match, out);
      // The builder doubles, and is copied at the end.
      guard.took(3L * (out.length() - before));
      copied = match.end();
    }
    return out.append(text, copied, text.length()).toString();
  }

  private static void expand(String replacement, Regex match, StringBuilder out) {
    for (int at = 0; at < replacement.length(); at++) {
      boolean escapes = replacement.charAt(at) == '\\' && at + 1 < replacement.length();
      int group = escapes ? "&123456789".indexOf(replacement.charAt(at + 1)) : -1;
      if (group < 0) {
        out.append(replacement.charAt(at));
      } else if (group <= match.groupCount() && match.group(group) != null) {
        out.append(match.group(group));
      }
      at += group >= 0 || (escapes && replacement.charAt(at + 1) == '\\') ? 1 : 0;
    }
  }
}

package org.geoquilt.expression;

import static org.geoquilt.data.Type.BOOLEAN;
import static org.geoquilt.data.Type.INTEGER;
import static org.geoquilt.data.Type.TEXT;
import static org.geoquilt.data.Type.TEXT_ARRAY;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.Headroom;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/**
 * LIKE and regular expressions. Both run on RE2/J, which takes linear time whatever the pattern,
 * and like PostgreSQL can prefer the longest match.
 */
final class PatternFunctions {
  private PatternFunctions() {}

  static void defineIn(Library library) {
    for (String negation : List.of("", "!")) {
      boolean wanted = negation.isEmpty();
      test(library, negation + "~~", wanted, PatternFunctions::like);
      test(
          library,
          negation + "~~*",
          wanted,
          pattern -> ignoringCase(like(TextFunctions.lower(pattern))));
      test(library, negation + "~", wanted, pattern -> finder(regex(pattern, "")));
      test(library, negation + "~*", wanted, pattern -> finder(regex(pattern, "i")));
    }
    library
        .define("like_escape", TEXT, TEXT)
        .returns(TEXT, row -> withBackslash(row.text(0), row.text(1)));
    library
        .define("substring", TEXT, TEXT)
        .remembers(
            TEXT, () -> matching(2, (_, match) -> match.find() ? groups(match).getFirst() : null));
    library
        .define("regexp_like", TEXT, TEXT)
        .optional(TEXT)
        .remembers(BOOLEAN, () -> matching(2, (_, match) -> match.find()));
    library
        .define("regexp_match", TEXT, TEXT)
        .optional(TEXT)
        .remembers(
            TEXT_ARRAY, () -> matching(2, (_, match) -> match.find() ? groups(match) : null));
    library
        .define("regexp_count", TEXT, TEXT)
        .remembers(INTEGER, () -> matching(2, (_, match) -> count(match)));
    library
        .define("regexp_split_to_array", TEXT, TEXT)
        .optional(TEXT)
        .remembers(TEXT_ARRAY, () -> matching(2, PatternFunctions::split));
    library
        .defineSet("regexp_split_to_table", TEXT, TEXT)
        .optional(TEXT)
        .remembers(TEXT_ARRAY, () -> matching(2, PatternFunctions::split));
    library.define("similar_to_escape", TEXT).returns(TEXT, row -> similarToRegex(row.text(0)));
    library
        .define("regexp_replace", TEXT, TEXT, TEXT)
        .optional(TEXT)
        .remembers(TEXT, () -> matching(3, PatternFunctions::replace));
  }

  private static void test(
      Library library, String symbol, boolean wanted, Function<String, Predicate<String>> compile) {
    library
        .define(symbol, TEXT, TEXT)
        .remembers(
            BOOLEAN,
            () -> {
              Latest<String, Predicate<String>> tests = new Latest<>(compile);
              return row -> tests.of(row.text(1)).test(row.text(0)) == wanted;
            });
  }

  /** A body whose first argument is the text, its second the pattern, and another any flags. */
  private static RowByRow.Body matching(int flagsAt, BiFunction<Arguments, Matcher, Object> use) {
    Latest<List<String>, Pattern> patterns =
        new Latest<>(key -> regex(key.getFirst(), key.getLast()));
    return row ->
        use.apply(
            row,
            patterns
                .of(List.of(row.text(1), row.text(flagsAt, "")))
                .matcher(WatchedText.of(row.text(0))));
  }

  private static Predicate<String> wholly(Pattern pattern) {
    return text -> pattern.matcher(WatchedText.of(text)).matches();
  }

  private static Predicate<String> finder(Pattern pattern) {
    return text -> pattern.matcher(WatchedText.of(text)).find();
  }

  private static Predicate<String> ignoringCase(Predicate<String> test) {
    return text -> test.test(TextFunctions.lower(text));
  }

  private static Predicate<String> like(String pattern) {
    int from = pattern.startsWith("%") ? 1 : 0;
    int to = Math.max(from, pattern.length() - (pattern.endsWith("%") ? 1 : 0));
    String middle = pattern.substring(from, to);
    if (middle.chars().anyMatch(c -> c == '%' || c == '_' || c == '\\')) {
      return wholly(Pattern.compile(likeToRegex(pattern), Pattern.DOTALL));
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
        regex.append(Pattern.quote(Character.toString(character)));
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

  private static Pattern regex(String pattern, String flags) {
    if (!flags.matches("[gic]*")) {
      throw SqlException.unsupported("a regular expression option among \"" + flags + "\"");
    }
    PatternSize.requireModest(pattern);
    boolean reluctant = Pattern.matches(".*[^\\\\][*+?}]\\?.*", pattern);
    int options =
        Pattern.DOTALL
            | (reluctant ? 0 : Pattern.LONGEST_MATCH)
            | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0);
    try {
      return Pattern.compile(inRe2Syntax(pattern), options);
    } catch (PatternSyntaxException e) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: " + e.getDescription(),
          "Back references and lookaround are not supported.",
          e);
    }
  }

  /** Translates PostgreSQL's word boundaries, and its classes of letters, which cover Unicode. */
  private static String inRe2Syntax(String pattern) {
    StringBuilder out = new StringBuilder();
    boolean inBrackets = false;
    Matcher token = Pattern.compile("(?s)\\[:\\w+:\\]|\\\\?.").matcher(pattern);
    while (token.find()) {
      out.append(
          switch (token.group()) {
            case "\\y", "\\m", "\\M" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\b" -> "\\x08";
            case "\\w" -> inBrackets ? "\\pL\\d_" : "[\\pL\\d_]";
            case "\\W" -> inBrackets ? "\\W" : "[^\\pL\\d_]";
            case "[:alpha:]" -> "\\pL";
            case "[:alnum:]" -> "\\pL\\d";
            case "[:upper:]" -> "\\p{Lu}";
            case "[:lower:]" -> "\\p{Ll}";
            default -> token.group();
          });
      inBrackets = token.group().equals("[") || (inBrackets && !token.group().equals("]"));
    }
    return out.toString();
  }

  /** The parenthesised groups, or else the whole match. */
  private static List<String> groups(Matcher match) {
    return IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
        .mapToObj(match::group)
        .toList();
  }

  private static int count(Matcher match) {
    int count = 0;
    while (match.find()) {
      count++;
    }
    return count;
  }

  /** An empty match separates nothing at either end, or right after another match. */
  private static List<String> split(Arguments row, Matcher match) {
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

  private static String similarToRegex(String pattern) {
    StringBuilder regex = new StringBuilder("^(?:");
    Matcher token = Pattern.compile("(?s)\\[[^]]*]|\\\\?.").matcher(pattern);
    while (token.find()) {
      regex.append(
          switch (token.group()) {
            case "%" -> ".*";
            case "_" -> ".";
            case ".", "^", "$" -> "\\" + token.group();
            default -> token.group();
          });
    }
    return regex.append(")$").toString();
  }

  private static String replace(Arguments row, Matcher match) {
    StringBuilder out = new StringBuilder();
    String text = row.text(0);
    Headroom headroom = new Headroom();
    int copied = 0;
    for (int from = 0; match.find(from); ) {
      int before = out.length();
      out.append(text, copied, match.start());
      expand(row.text(2), match, out);
      // The builder doubles, and is copied at the end.
      headroom.took(3L * (out.length() - before));
      Checkpoint.pass();
      copied = match.end();
      boolean stuck = match.start() == copied;
      if (!row.text(3, "").contains("g") || (stuck && copied == text.length())) {
        break;
      }
      from = stuck ? text.offsetByCodePoints(copied, 1) : copied;
    }
    return out.append(text, copied, text.length()).toString();
  }

  private static void expand(String replacement, Matcher match, StringBuilder out) {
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

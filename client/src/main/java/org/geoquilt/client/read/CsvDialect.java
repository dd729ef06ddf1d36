package org.geoquilt.client.read;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.client.source.DarwinCoreTable;

/** How the fields of a CSV file are separated and quoted, as its start tells. */
record CsvDialect(char separator, char quote) {
  /** GBIF and eBird never quote a field, and their quotation marks need not pair up. */
  private static final List<String> UNQUOTED_HEADERS =
      List.of("gbifID\t", "GLOBAL UNIQUE IDENTIFIER\t");

  /** The second half of a surrogate pair, with which no field can start. */
  private static final char NO_QUOTE = Character.MAX_LOW_SURROGATE;

  /** Of two that nothing else tells apart, the earlier counts. */
  private static final List<Character> SEPARATORS = List.of('\t', ',', ';');

  /** So many rows of one number lie before the end of the text, which may cut the last. */
  private static final int WHOLE_ROWS = 1000;

  private static final Splitter LINES = Splitter.on(CharMatcher.anyOf("\r\n")).omitEmptyStrings();
  private static final Pattern BLANK_LINES = Pattern.compile("\\A[ \r\n]*[\r\n]");
  private static final Pattern BRACKETS = Pattern.compile("\\([^()\t]*\\)|\\[[^\\[\\]\t]*]");

  /** Tabs beside another mark, or at the end, only align the columns. */
  private static final Pattern PADDING = Pattern.compile("(?<=[,;]) *\t[ \t]*|\t[ \t]*(?=[,;]|$)");

  /** A quoted field, which the text's end may cut. */
  static final Pattern QUOTED = Pattern.compile("(?<=^|[,;|\t\r\n])(?:\"[^\"]*+(?:\"|\\z))++");

  private static final Pattern DECLARATION = Pattern.compile("(?i)(\"?)sep=([^\"])\\1[\r\n]");

  /** What a first line such as Excel's {@code sep=;} says; or null. */
  static CsvDialect declaredIn(String start) {
    Matcher declaration = DECLARATION.matcher(BLANK_LINES.matcher(start).replaceFirst(""));
    return declaration.lookingAt() ? new CsvDialect(declaration.group(2).charAt(0), '"') : null;
  }

  static CsvDialect of(DarwinCoreTable table) {
    return new CsvDialect(table.separator(), Objects.requireNonNullElse(table.quote(), NO_QUOTE));
  }

  /** The text starts with the header, and may end anywhere after it. */
  static CsvDialect of(String text, InputOptions hints) {
    List<String> lines = LINES.splitToList(withoutQuotedFields(text));
    if (lines.isEmpty()) {
      return new CsvDialect(',', '"');
    }
    String header = lines.getFirst();
    return UNQUOTED_HEADERS.stream().anyMatch(header::contains)
        ? new CsvDialect('\t', NO_QUOTE)
        : new CsvDialect(separator(header, lines.subList(1, lines.size()), hints), '"');
  }

  /**
   * The header's weightiest mark, unless the rows refute it. A few bad rows must not choose another
   * one, for then they would be stored instead of being refused.
   */
  private static char separator(String header, List<String> rows, InputOptions hints) {
    String marks = PADDING.matcher(BRACKETS.matcher(header).replaceAll("")).replaceAll("");
    char best =
        SEPARATORS.stream()
            .filter(mark -> count(mark, header) > 0)
            .max(
                Comparator.<Character, Boolean>comparing(mark -> !isRefuted(mark, header, rows))
                    .thenComparingInt(mark -> weight(mark, marks))
                    .thenComparingLong(mark -> fitting(mark, header, rows))
                    .thenComparingInt(mark -> -SEPARATORS.indexOf(mark)))
            .orElse(
                count('|', header) > 0 && 2 * fitting('|', header, rows) > rows.size() ? '|' : ',');
    if (best == ','
        && count(';', marks) >= Math.max(1, count(',', marks))
        && 2 * fitting(';', header, rows) > rows.size()) {
      throw new IllegalArgumentException(
          "its separator may be a comma or a semicolon; put a line sep=, or sep=; first");
    }
    if (best == '\t' || count(best, header) == 0 || bare(best, marks) > 0) {
      return best;
    }
    // The header has that mark only as punctuation, as in "Name|Area, ha".
    if (count('|', header) > 0 && 2 * fitting('|', header, rows) > rows.size()) {
      return '|';
    }
    if (best == ','
        && count(',', header) == 1
        && mayBeDecimals(rows.subList(0, Math.min(rows.size(), WHOLE_ROWS)))
        && !GeometryNames.havePair(Splitter.on(',').splitToList(header), hints)) {
      return switch (hints.values().decimalMark()) {
        case POINT -> ',';
        case COMMA -> ';';
        case null ->
            throw new IllegalArgumentException(
                "its commas may separate two columns, or start the decimals of one; give --decimal-mark point or comma, or put a line sep=, or sep=; first");
      };
    }
    return best;
  }

  /**
   * A program writes decimals with a fixed number of places, or else without needless zeros. So the
   * rows 1,5 and 2,70 prove two columns.
   */
  private static boolean mayBeDecimals(List<String> rows) {
    List<String> fractions =
        rows.stream()
            .filter(row -> row.contains(","))
            .map(row -> row.substring(row.indexOf(',') + 1).strip())
            .toList();
    return !fractions.isEmpty()
        && rows.stream()
            .allMatch(row -> !row.contains(",") || DecimalMark.COMMA.read(row.strip()) != null)
        && (fractions.stream().map(String::length).distinct().count() == 1
            || fractions.stream().noneMatch(digits -> digits.length() > 1 && digits.endsWith("0")));
  }

  private static int bare(char mark, String marks) {
    return count(mark, marks.replace(mark + " ", ""));
  }

  private static boolean isRefuted(char mark, String header, List<String> rows) {
    return fitting(mark, header, rows) == 0 && rows.stream().anyMatch(row -> count(mark, row) == 0);
  }

  /** Before a space a mark is mostly punctuation, as in "Area, ha;Height, m". A tab never is. */
  private static int weight(char mark, String marks) {
    int bare = bare(mark, marks);
    int spaced = count(mark, marks) - bare;
    return mark == '\t' ? 10 * (bare + spaced) : 5 * bare + 2 * spaced;
  }

  private static long fitting(char mark, String header, List<String> rows) {
    int wanted = count(mark, header);
    return rows.stream().filter(row -> count(mark, row) == wanted).count();
  }

  private static int count(char mark, String text) {
    return CharMatcher.is(mark).countIn(text);
  }

  /** Of each, only its quotation marks are left. */
  private static String withoutQuotedFields(String text) {
    return QUOTED.matcher(text).replaceAll("\"\"");
  }
}

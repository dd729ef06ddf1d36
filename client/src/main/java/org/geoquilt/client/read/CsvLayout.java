package org.geoquilt.client.read;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.client.NullRowMark;
import org.geoquilt.data.format.NullSpellings;
import org.geoquilt.data.type.Type;

/**
 * Where a CSV file's header is, and how its fields are written. Lines above the header are left out
 * only if they are clearly a title. Where that is open, the file is refused.
 *
 * <p>A title has fewer filled cells than a header below it that names a geometry. If the header
 * names none, the title may fill at most half as many cells, and some column must be at least half
 * numbers, dates or shapes.
 *
 * @param headerLine counted from 1
 * @param hasTitle whether the program chose to leave out lines that have text
 * @param quotesAll whether the header starts with a needless quotation mark. Such a writer quotes a
 *     missing value too; for any other, as for COPY, a quoted empty field is an empty text
 * @param quotesCommas whether the file's start has a quoted number with a comma. Only then is a
 *     file with commas between its fields searched for decimal commas before 1.234 is read
 * @param keepsEmptyRows whether the header has the {@link NullRowMark}
 */
public record CsvLayout(
    char separator,
    char quote,
    int headerLine,
    boolean hasTitle,
    boolean quotesAll,
    boolean quotesCommas,
    boolean keepsEmptyRows) {
  private static final int MAX_TITLE_LINES = 50;
  private static final int SAMPLED_ROWS = 20;
  private static final Pattern LINE_END =
      Pattern.compile(CsvDialect.QUOTED.pattern() + "|(?<end>\r\n?|\n)");
  private static final Pattern BLANK = Pattern.compile("[ \t,;]*(\r\n?|\n)");

  /** A first name that starts with # needs its quotes, or the line would be taken for a comment. */
  private static final Pattern NEEDLESS_QUOTES =
      Pattern.compile("(?:\"#[^\"]*\"[,;\t|])?\"(?!#)[^\",;\t\r\n]*\"(?!\")");

  private static final Pattern QUOTED_COMMA = Pattern.compile("\"-?[\\d.]++,\\d++\"");

  /** Whether its separator and its quote, if it has one, are each one byte in UTF-8. */
  boolean isAscii() {
    return separator <= Byte.MAX_VALUE && (quote <= Byte.MAX_VALUE || Character.isSurrogate(quote));
  }

  /** A line that could be the header, and the rows that would follow it. */
  private record Candidate(int line, String text, CsvDialect dialect, List<List<String>> records) {
    List<String> names() {
      return records.isEmpty() ? List.of() : records.getFirst();
    }

    long filled() {
      return names().stream().filter(name -> !name.isBlank()).count();
    }

    List<List<String>> fittingRows() {
      return records.stream().skip(1).filter(row -> row.size() == names().size()).toList();
    }

    /** Whether it has several names, none of which is a value, above rows of its width. */
    boolean isTable() {
      return filled() > 1
          && 2 * filled() > names().size()
          && names().stream().noneMatch(CsvLayout::isValue)
          && 2 * fittingRows().size() >= records.size();
    }

    /**
     * Whether one of its names stands above a column that is at least half numbers, dates or
     * shapes.
     */
    boolean hasValuesBelow() {
      List<List<String>> rows = fittingRows();
      return IntStream.range(0, names().size())
          .mapToObj(
              at ->
                  rows.stream()
                      .map(row -> row.get(at))
                      .filter(cell -> !NullSpellings.includes(cell))
                      .toList())
          .anyMatch(
              cells ->
                  !cells.isEmpty()
                      && 2 * cells.stream().filter(CsvLayout::isValue).count() >= cells.size());
    }

    CsvLayout layout(boolean hasTitle) {
      boolean quotesAll = NEEDLESS_QUOTES.matcher(text).lookingAt();
      return new CsvLayout(
          dialect.separator(),
          dialect.quote(),
          line,
          hasTitle,
          quotesAll,
          QUOTED_COMMA.matcher(text).find(),
          !quotesAll && NullRowMark.isIn(text));
    }
  }

  /** The text is the file's start, and may end anywhere after the header. */
  static CsvLayout of(String text, CsvDialect described, InputOptions hints) {
    CsvDialect ofFirstLine = CsvDialect.declaredIn(text);
    CsvDialect declared = ofFirstLine == null ? described : ofFirstLine;
    Integer given = hints.values().headerLine();
    if (given != null) {
      int offset = 0;
      Matcher end = Pattern.compile("\r\n?|\n").matcher(text);
      for (int line = 1; line < given; line++, offset = end.end()) {
        if (!end.find()) {
          throw new IllegalArgumentException("it has no line " + given + " near its start");
        }
      }
      return candidate(text, offset, declared, hints).layout(false);
    }
    List<Integer> starts = lineStarts(text);
    starts = starts.subList(ofFirstLine == null || starts.isEmpty() ? 0 : 1, starts.size());
    if (starts.isEmpty()) {
      throw new IllegalArgumentException("it is empty");
    }
    List<Candidate> above = new ArrayList<>();
    for (int start : starts) {
      Candidate next;
      try {
        next = candidate(text, start, declared, hints);
      } catch (IllegalArgumentException e) {
        if (above.isEmpty()) {
          throw e;
        }
        continue;
      }
      if (isHeader(next, above, hints)) {
        return next.layout(!above.isEmpty());
      }
      above.add(next);
    }
    requireNames(above.getFirst());
    return above.getFirst().layout(false);
  }

  /**
   * Returns a record as the file would have it. Fields that equal the last argument are empty
   * texts.
   */
  String lineOf(List<String> fields, String emptyText) {
    CharMatcher special = CharMatcher.anyOf("\r\n" + separator + quote);
    String mark = String.valueOf(quote);
    return fields.stream()
        .map(
            field ->
                field.equals(emptyText)
                    ? mark + mark
                    : special.matchesAnyOf(field)
                        ? mark + field.replace(mark, mark + mark) + mark
                        : field)
        .collect(Collectors.joining(String.valueOf(separator)));
  }

  private static boolean isHeader(Candidate line, List<Candidate> above, InputOptions hints) {
    if (above.isEmpty()) {
      return GeometryNames.areAmong(line.names(), hints)
          && (line.filled() > 1 || line.names().size() == 1);
    }
    boolean isWidest = above.stream().allMatch(title -> title.filled() < line.filled());
    boolean namesPoints = GeometryNames.havePair(line.names(), hints);
    if (isWidest && GeometryNames.areAmong(line.names(), hints)) {
      return true;
    }
    boolean underTitle =
        line.isTable()
            && above.stream()
                .allMatch(
                    title ->
                        title.filled() <= Math.max(1, line.filled() / 2)
                            && !(title.names().size() == line.names().size()
                                && title.names().getFirst().isBlank()));
    if (underTitle && line.hasValuesBelow()) {
      return true;
    }
    if (underTitle || (namesPoints && line.hasValuesBelow())) {
      throw new IllegalArgumentException(
          "its header may be line %d, or line %d under a title; say which with --header-line"
              .formatted(above.getFirst().line, line.line));
    }
    return false;
  }

  /** A file without a header would lose its first row. Years are usual names of columns. */
  private static void requireNames(Candidate first) {
    boolean hasShape = first.names().stream().anyMatch(ShapeColumns::isShape);
    boolean hasFraction =
        first.names().stream().anyMatch(name -> name.strip().matches("-?\\d+[.,]\\d+"));
    if (hasShape
        || hasFraction
        || (!first.names().isEmpty() && first.names().stream().allMatch(CsvLayout::isValue))) {
      throw new IllegalArgumentException(
          "line %d looks like a row of values, and not like a header; add a header, or give --header-line %1$d if it is one"
              .formatted(first.line));
    }
  }

  private static boolean isValue(String text) {
    return TypeInference.of(text.strip()) != Type.TEXT
        || DecimalMark.COMMA.read(text.strip()) != null
        || ShapeColumns.isShape(text);
  }

  /** Of the first lines that are not blank. A line end inside quotation marks does not count. */
  private static List<Integer> lineStarts(String text) {
    List<Integer> starts = new ArrayList<>();
    Matcher end = LINE_END.matcher(text);
    for (int start = 0; start < text.length() && starts.size() <= MAX_TITLE_LINES; ) {
      if (!BLANK.matcher(text).region(start, text.length()).lookingAt()) {
        starts.add(start);
      }
      boolean found = end.find();
      while (found && end.group("end") == null) {
        found = end.find();
      }
      start = found ? end.end() : text.length();
    }
    return starts;
  }

  private static Candidate candidate(
      String whole, int offset, CsvDialect declared, InputOptions hints) {
    String text = whole.substring(offset);
    CsvDialect dialect = declared != null ? declared : CsvDialect.of(text, hints);
    List<List<String>> records = new ArrayList<>();
    try {
      CsvReader.builder()
          .fieldSeparator(dialect.separator())
          .quoteCharacter(dialect.quote())
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .ofCsvRecord(text)
          .stream()
          .limit(SAMPLED_ROWS)
          .map(CsvRecord::getFields)
          .forEach(records::add);
    } catch (CsvParseException _) {
      // The reading of the file reports it, if it is more than the end of this sample.
    }
    int line = Math.toIntExact(whole.substring(0, offset).lines().count()) + 1;
    return new Candidate(line, text, dialect, records);
  }
}

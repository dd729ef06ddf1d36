package org.geoquilt.console;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Column;
import org.geoquilt.export.CsvOutput;
import org.geoquilt.export.RowWriter;

/**
 * A guard against formula injection: CSV that is safe to open with a double click. A spreadsheet
 * would run a text that begins like a formula, so that gets an apostrophe in front.
 */
final class SpreadsheetOutput implements RowWriter {
  private static final Pattern FORMULA = Pattern.compile("(?![+-][\\d.]*+\\z)\\s*+[=+@-]");

  private final CsvOutput csv;

  SpreadsheetOutput(List<Column> columns, OutputStream out) {
    csv =
        new CsvOutput(
            columns.stream()
                .map(column -> new Column(disarm(column.name()), column.type()))
                .toList(),
            out);
  }

  private static String disarm(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
  }

  @Override
  public void row(List<Object> values) {
    csv.row(
        values.stream().map(value -> value instanceof String text ? disarm(text) : value).toList());
  }

  @Override
  public void finish() throws IOException {
    csv.finish();
  }
}

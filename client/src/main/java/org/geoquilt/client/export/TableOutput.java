package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.RowWriter;

/** Aligned columns for a person to read. The first rows decide the widths. */
final class TableOutput implements RowWriter {
  private static final int MEASURED_ROWS = 1000;

  /** A longer value is printed whole, but does not widen its column. */
  private static final int MAX_WIDTH = 60;

  private static final Set<Type> NUMBERS =
      EnumSet.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT, Type.REAL, Type.DOUBLE, Type.NUMERIC);

  private final List<Column> columns;
  private final Writer out;
  private final int[] widths;
  private final List<List<String>> held = new ArrayList<>();
  private long rows;

  TableOutput(List<Column> columns, OutputStream out) {
    this.columns = columns;
    this.out = new OutputStreamWriter(out, UTF_8);
    widths = columns.stream().mapToInt(column -> column.name().length()).toArray();
  }

  @Override
  public void row(List<Object> values) throws IOException {
    List<String> cells = new ArrayList<>();
    for (Object value : values) {
      cells.add(value == null ? "" : RowWriter.text(columns.get(cells.size()).type(), value));
    }
    if (++rows > MEASURED_ROWS) {
      print(cells);
      return;
    }
    held.add(cells);
    Arrays.setAll(widths, at -> Math.max(widths[at], Math.min(MAX_WIDTH, cells.get(at).length())));
    if (rows == MEASURED_ROWS) {
      printHeld();
    }
  }

  @Override
  public void finish() throws IOException {
    if (rows < MEASURED_ROWS) {
      printHeld();
    }
    out.write("(" + rows + (rows == 1 ? " row)\n" : " rows)\n"));
    out.flush();
  }

  private void printHeld() throws IOException {
    print(columns.stream().map(Column::name).toList());
    out.write(
        Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("-+-", "", "\n")));
    for (List<String> cells : held) {
      print(cells);
    }
  }

  private void print(List<String> cells) throws IOException {
    StringJoiner line = new StringJoiner(" | ");
    for (int at = 0; at < widths.length; at++) {
      line.add(
          NUMBERS.contains(columns.get(at).type())
              ? Strings.padStart(cells.get(at), widths[at], ' ')
              : Strings.padEnd(cells.get(at), widths[at], ' '));
    }
    out.write(line.toString().stripTrailing() + "\n");
  }
}

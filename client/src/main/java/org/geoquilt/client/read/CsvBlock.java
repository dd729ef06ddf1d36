package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.format.copy.ByteSearch;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/**
 * Whole records of a CSV file in UTF-8, as {@link CsvSplitter} cuts them. It finds their fields
 * without an object for any. A batch with a record that is no ordinary row, such as a blank line,
 * is left to the general parser.
 */
final class CsvBlock implements RowBlock {
  /** The general parser. */
  interface Parser {
    List<InputRow> rowsOf(String records, long linesBefore);
  }

  private final CsvSplitter.Piece piece;
  private final byte[] text;
  private final CsvLayout layout;
  private final ShapeColumns shape;
  private final Parser parser;
  private final byte separator;
  private final int width;

  /** The text, or a copy of it in which doubled quotes have been made single. */
  private byte[] unquoted;

  private int position;
  private int lines;

  CsvBlock(CsvSplitter.Piece piece, CsvLayout layout, ShapeColumns shape, Parser parser) {
    this.piece = piece;
    this.layout = layout;
    this.shape = shape;
    this.parser = parser;
    text = piece.text();
    separator = (byte) layout.separator();
    width = shape.names().size();
  }

  @Override
  public long bytes() {
    return text.length;
  }

  @Override
  public void parse(Consumer<ParsedRows> batches) {
    unquoted = text;
    position = 0;
    lines = 0;
    int count = Math.ceilDiv(piece.records(), Batch.TARGET_ROWS);
    for (int batch = 0, left = piece.records(); batch < count; batch++) {
      int size = left / (count - batch);
      batches.accept(nextBatch(size));
      left -= size;
    }
  }

  private ParsedRows nextBatch(int size) {
    // Only a whole row takes room, and it has a byte for each field.
    boolean regular = (long) size * width <= text.length - position;
    int[][] starts = new int[width][regular ? size : 0];
    int[][] ends = new int[width][regular ? size : 0];
    int[] records = new int[size + 1];
    int[] linesBefore = new int[size];
    byte[] firstName = shape.names().getFirst().getBytes(UTF_8);
    for (int row = 0; row < size; row++) {
      records[row] = position;
      linesBefore[row] = lines;
      int fields = split(starts, ends, row, regular ? width : 0);
      regular =
          regular
              && fields == width
              && !Arrays.equals(
                  unquoted, starts[0][row], ends[0][row], firstName, 0, firstName.length)
              && hasLetterOrDigit(records[row]);
    }
    records[size] = position;
    if (!regular) {
      return ParsedRows.byRow(general(records[0], position, linesBefore[0]));
    }
    List<FieldValues.Slices> fields = new ArrayList<>();
    for (int field = 0; field < width; field++) {
      markNulls(starts[field], ends[field]);
      fields.add(new FieldValues.Slices(Type.UNKNOWN, unquoted, starts[field], ends[field]));
    }
    return shape.parsed(
        size,
        row ->
            shape.row(
                "line " + (piece.linesBefore() + linesBefore[row] + 1),
                ParsedRows.lazyList(width, field -> valueOf(fields.get(field), row)),
                () ->
                    general(records[row], records[row + 1], linesBefore[row])
                        .getFirst()
                        .original()
                        .get()),
        fields);
  }

  private List<InputRow> general(int from, int to, int linesBefore) {
    return parser.rowsOf(CsvInput.decode(text, from, to), piece.linesBefore() + linesBefore);
  }

  private static String valueOf(FieldValues.Slices field, int row) {
    return field.isNull(row)
        ? null
        : CsvInput.decode(field.bytes(), field.starts()[row], field.ends()[row]);
  }

  /** Passes one record, notes where its first so many fields lie, and returns how many it has. */
  private int split(int[][] starts, int[][] ends, int row, int noted) {
    int at = position;
    int field = 0;
    byte after;
    do {
      int start = at;
      int end;
      if (text[at] == layout.quote()) {
        start++;
        end = passQuoted(start);
        at = position;
      } else {
        end = ByteSearch.indexOfAny(text, at, text.length, separator, (byte) '\r', (byte) '\n');
        at = end;
      }
      if (field < noted) {
        starts[field][row] = start;
        ends[field][row] = end;
      }
      field++;
      after = text[at++];
    } while (after == separator);
    position = after == '\r' ? at + 1 : at;
    lines++;
    return field;
  }

  /** Moves past the closing quote, and returns where the value ends in {@link #unquoted}. */
  @SuppressWarnings("ReferenceEquality")
  private int passQuoted(int start) {
    byte quote = (byte) layout.quote();
    int end = start;
    for (int at = start; ; ) {
      int next = ByteSearch.indexOfAny(text, at, text.length, quote, quote, (byte) '\n');
      boolean closes = text[next] == quote && text[next + 1] != quote;
      int kept = next - at + (closes ? 0 : 1);
      if (end != at) {
        unquoted = unquoted == text ? text.clone() : unquoted;
        System.arraycopy(text, at, unquoted, end, kept);
      }
      end += kept;
      if (closes) {
        position = next + 1;
        return end;
      }
      lines += text[next] == '\n' ? 1 : 0;
      at = next + (text[next] == quote ? 2 : 1);
    }
  }

  /** Whether the record that was just passed is sure not to be blank. */
  private boolean hasLetterOrDigit(int from) {
    for (int at = from; at < position; at++) {
      if (text[at] > 0 && text[at] != separator && Character.isLetterOrDigit(text[at])) {
        return true;
      }
    }
    return false;
  }

  /** An empty field is NULL, unless it is quoted in a file that does not quote everything. */
  private void markNulls(int[] starts, int[] ends) {
    for (int row = 0; row < starts.length; row++) {
      if (starts[row] == ends[row] && (layout.quotesAll() || text[ends[row]] != layout.quote())) {
        starts[row] = -1;
      }
    }
    for (String spelling : shape.hints().values().nulls()) {
      byte[] mark = spelling.getBytes(UTF_8);
      for (int row = 0; row < starts.length; row++) {
        if (starts[row] >= 0
            && Arrays.equals(unquoted, starts[row], ends[row], mark, 0, mark.length)) {
          starts[row] = -1;
        }
      }
    }
  }
}

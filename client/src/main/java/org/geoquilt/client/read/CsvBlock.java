package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.data.format.copy.ByteSearch;

/** Whole records of a CSV file that are yet to be parsed, by any one thread. */
public final class CsvBlock {
  /** The fields of one line as UTF-8, in the order of a row's values. An empty one is NULL. */
  public static final class Line {
    private final byte[] bytes;
    private final int[] fieldOfValue;

    /** For each field, and one past the last, the position after the separator before it. */
    private final int[] starts;

    private Line(byte[] bytes, int[] fieldOfValue, int width) {
      this.bytes = bytes;
      this.fieldOfValue = fieldOfValue;
      starts = new int[width + 1];
    }

    public byte[] bytes() {
      return bytes;
    }

    public int length() {
      return starts[starts.length - 1] - starts[0];
    }

    public int start(int value) {
      return starts[fieldOfValue[value]];
    }

    public int end(int value) {
      return starts[fieldOfValue[value] + 1] - 1;
    }

    public boolean isNull(int value) {
      return start(value) == end(value);
    }

    /** Returns where the next line starts, or -1 if this one has too few or too many fields. */
    private int split(int from, byte separator) {
      starts[0] = from;
      for (int field = 1; field < starts.length; field++) {
        int end =
            ByteSearch.indexOfAny(
                bytes, starts[field - 1], bytes.length, separator, (byte) '\r', (byte) '\n');
        if ((bytes[end] == separator) == (field == starts.length - 1)) {
          return -1;
        }
        starts[field] = end + 1;
      }
      int next = starts[starts.length - 1];
      return bytes[next - 1] == '\r' ? next + 1 : next;
    }

    /** Whether it is sure to be neither a blank line nor the header again. */
    private boolean isData(byte[] firstName) {
      int at = starts[0];
      while (at < starts[starts.length - 1]
          && (bytes[at] < 0 || !Character.isLetterOrDigit(bytes[at]))) {
        at++;
      }
      return at < starts[starts.length - 1]
          && !Arrays.equals(bytes, starts[0], starts[1] - 1, firstName, 0, firstName.length);
    }
  }

  private final String text;
  private final CsvLayout layout;
  private final ShapeColumns shape;
  private final Function<String, List<InputRow>> parser;

  /** The parser reads the text, or its first lines. */
  CsvBlock(
      String text, CsvLayout layout, ShapeColumns shape, Function<String, List<InputRow>> parser) {
    this.text = text;
    this.layout = layout;
    this.shape = shape;
    this.parser = parser;
  }

  public int characters() {
    return text.length();
  }

  public List<InputRow> rows() {
    return parser.apply(text);
  }

  /**
   * Returns the first row, if {@link #allLinesMatch} may be used: no field is quoted, and no
   * option, column of systems or second column of shapes gives a field another meaning than its
   * text.
   */
  public Optional<InputRow> firstRowIfPlain() {
    boolean plain =
        text.indexOf(layout.quote()) < 0
            && text.indexOf('\0') < 0
            && layout.separator() <= Byte.MAX_VALUE
            && shape.rivals().isEmpty()
            && !shape.coordinates().systemVaries()
            && shape.hints().values().nulls().isEmpty();
    return plain
        ? parser.apply(text.substring(0, text.indexOf('\n') + 1)).stream().findFirst()
        : Optional.empty();
  }

  /** Tests the lines in order, without an object for any. A line that is no whole row fails. */
  public boolean allLinesMatch(Predicate<Line> test) {
    Line line = new Line(text.getBytes(UTF_8), shape.fieldsOfValues(), shape.names().size());
    byte[] firstName = shape.names().getFirst().getBytes(UTF_8);
    for (int from = 0; from < line.bytes.length; ) {
      from = line.split(from, (byte) layout.separator());
      if (from < 0 || !line.isData(firstName) || !test.test(line)) {
        return false;
      }
    }
    return true;
  }
}

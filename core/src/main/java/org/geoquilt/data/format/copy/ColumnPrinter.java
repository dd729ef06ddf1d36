package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;

/**
 * Prints one column of a batch exactly as {@link TextFormat} or {@link BinaryFormat} would, but the
 * commonest values without making objects, and a run of one object, such as a join repeats, once.
 */
public final class ColumnPrinter {
  private static final long FIRST_PLAIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_PLAIN_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private final Type type;
  private final boolean binary;
  private final Vector values;

  /** The values, if they are points that are held as coordinates; otherwise null. */
  private final PointColumn points;

  private Object previous;
  private byte[] previousBytes;

  public ColumnPrinter(Type type, boolean binary, Vector values) {
    this.type = type;
    this.binary = binary;
    this.points = PointColumn.of(values);
    this.values = points == null ? values.flat() : values;
  }

  public boolean isNull(int row) {
    return points == null && values.isNull(row);
  }

  /** Appends the value of a row that is not NULL. */
  @SuppressWarnings("ReferenceEquality")
  public void print(int row, OutputBuffer output) {
    if (!binary && values instanceof LongVector longs && printPlain(longs.values()[row], output)) {
      return;
    }
    if (points != null) {
      printPoint(Ewkb.writePoint(points.x()[row], points.y()[row], points.srid()), output);
      return;
    }
    Object value = values.get(row);
    if (value != previous) {
      previousBytes =
          binary ? BinaryFormat.write(type, value) : TextFormat.print(type, value).getBytes(UTF_8);
      previous = value;
    }
    output.put(previousBytes);
  }

  /** Appends a row as the protocol and binary COPY have it: a count, then lengths and values. */
  public static void printFields(ColumnPrinter[] columns, int row, OutputBuffer output) {
    output.putShort(columns.length);
    for (ColumnPrinter column : columns) {
      output.putInt(BinaryRowReader.NONE);
      if (!column.isNull(row)) {
        int start = output.size();
        column.print(row, output);
        output.setInt(start - Integer.BYTES, output.size() - start);
      }
    }
  }

  private void printPoint(byte[] ewkb, OutputBuffer output) {
    if (binary) {
      output.put(ewkb);
    } else {
      output.putHex(ewkb);
    }
  }

  private boolean printPlain(long value, OutputBuffer output) {
    if (type.isInteger() && value >= 0) {
      output.putDigits(value, 1);
      return true;
    }
    if (type == Type.DATE && value >= FIRST_PLAIN_DAY && value <= LAST_PLAIN_DAY) {
      LocalDate date = LocalDate.ofEpochDay(value);
      output.putDigits(date.getYear(), 4);
      output.putByte('-');
      output.putDigits(date.getMonthValue(), 2);
      output.putByte('-');
      output.putDigits(date.getDayOfMonth(), 2);
      return true;
    }
    return false;
  }
}

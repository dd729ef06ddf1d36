package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.PackedObjects;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DecimalVector;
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

  /** All that the text of a {@linkplain #isPlain plain} column can have. */
  static final String PLAIN_CHARACTERS = "0123456789ABCDEF-+.: ";

  /** How the values are held, where that gives a quicker way to print them. */
  private enum Form {
    INTEGERS,
    DATES,
    TIMESTAMPS,
    DECIMALS,
    POINTS,
    PACKED,
    PACKED_AS_HEX,
    OBJECTS
  }

  private final Type type;
  private final boolean binary;
  private final Form form;
  private final Vector values;
  private long[] numbers;
  private boolean[] nulls;
  private int scale;
  private PointColumn points;

  /** What comes before the coordinates of each point. */
  private byte[] pointHeader;

  private BlockColumn.Dictionary packed;
  private Object previous;
  private byte[] previousBytes;

  public ColumnPrinter(Type type, boolean binary, Vector values) {
    this.type = type;
    this.binary = binary;
    form = formOf(values);
    this.values = form == Form.OBJECTS ? values.flat() : values;
  }

  private Form formOf(Vector column) {
    points = PointColumn.of(column);
    DecimalVector decimals = type == Type.NUMERIC && !binary ? DecimalVector.of(column) : null;
    if (points != null) {
      byte[] ewkb = Ewkb.writePoint(0, 0, points.srid());
      pointHeader = Arrays.copyOf(ewkb, ewkb.length - 2 * Double.BYTES);
      pointHeader =
          binary
              ? pointHeader
              : HexFormat.of().withUpperCase().formatHex(pointHeader).getBytes(UTF_8);
      return Form.POINTS;
    } else if (column instanceof PackedObjects bytes && PackedObjects.suits(type)) {
      packed = bytes.values();
      return bytes.areShapes() && !binary ? Form.PACKED_AS_HEX : Form.PACKED;
    } else if (decimals != null
        || (!binary && (type.isInteger() || type == Type.DATE || isClockTime()))) {
      LongVector longs = decimals != null ? decimals.unscaled() : (LongVector) column.flat();
      numbers = longs.values();
      nulls = longs.nulls();
      scale = decimals != null ? decimals.scale() : 0;
      return isClockTime()
          ? Form.TIMESTAMPS
          : type == Type.DATE ? Form.DATES : scale > 0 ? Form.DECIMALS : Form.INTEGERS;
    }
    return Form.OBJECTS;
  }

  private boolean isClockTime() {
    return type == Type.TIMESTAMP || (type == Type.TIMESTAMPTZ && SessionZone.isUtc());
  }

  /** Whether its text has only {@link #PLAIN_CHARACTERS}. */
  boolean isPlain() {
    return (form != Form.OBJECTS && form != Form.PACKED) || type.isSpatial();
  }

  public boolean isNull(int row) {
    return switch (form) {
      case INTEGERS, DATES, TIMESTAMPS, DECIMALS -> nulls != null && nulls[row];
      case POINTS -> false;
      case PACKED, PACKED_AS_HEX -> packed.ids()[row] < 0;
      case OBJECTS -> values.isNull(row);
    };
  }

  /** Appends the value of a row that is not NULL. */
  public void print(int row, OutputBuffer output) {
    switch (form) {
      case INTEGERS, DECIMALS -> printNumber(numbers[row], output);
      case DATES -> printDate(numbers[row], output);
      case TIMESTAMPS -> printTimestamp(numbers[row], output);
      case POINTS -> {
        output.put(pointHeader);
        output.putOrdinate(points.x()[row], !binary);
        output.putOrdinate(points.y()[row], !binary);
      }
      case PACKED, PACKED_AS_HEX -> printPacked(packed.ids()[row], output);
      case OBJECTS -> printObject(values.get(row), output);
    }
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

  private void printNumber(long unscaled, OutputBuffer output) {
    if (unscaled == Long.MIN_VALUE) {
      output.put(BigDecimal.valueOf(unscaled, scale).toPlainString().getBytes(UTF_8));
      return;
    } else if (unscaled < 0) {
      output.putByte('-');
    }
    long size = Math.abs(unscaled);
    output.putDigits(scale == 0 ? size : size / DecimalVector.powerOfTen(scale), 1);
    if (scale > 0) {
      output.putByte('.');
      output.putDigits(size % DecimalVector.powerOfTen(scale), scale);
    }
  }

  private void printDate(long day, OutputBuffer output) {
    if (day < FIRST_PLAIN_DAY || day > LAST_PLAIN_DAY) {
      printObject(day, output);
      return;
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    output.putDigits(date.getYear(), 4);
    output.putByte('-');
    output.putDigits(date.getMonthValue(), 2);
    output.putByte('-');
    output.putDigits(date.getDayOfMonth(), 2);
  }

  private void printTimestamp(long micros, OutputBuffer output) {
    long day = Math.floorDiv(micros, Times.MICROS_PER_DAY);
    if (day < FIRST_PLAIN_DAY || day > LAST_PLAIN_DAY) {
      printObject(micros, output);
      return;
    }
    printDate(day, output);
    long time = micros - day * Times.MICROS_PER_DAY;
    output.putByte(' ');
    output.putDigits(time / Times.MICROS_PER_HOUR, 2);
    output.putByte(':');
    output.putDigits(time / Times.MICROS_PER_MINUTE % 60, 2);
    output.putByte(':');
    output.putDigits(time / Times.MICROS_PER_SECOND % 60, 2);
    long fraction = time % Times.MICROS_PER_SECOND;
    if (fraction != 0) {
      int digits = 6;
      for (; fraction % 10 == 0; digits--) {
        fraction /= 10;
      }
      output.putByte('.');
      output.putDigits(fraction, digits);
    }
    if (type == Type.TIMESTAMPTZ) {
      output.putByte('+');
      output.putDigits(0, 2);
    }
  }

  private void printPacked(int entry, OutputBuffer output) {
    int[] offsets = packed.entries().offsets();
    if (form == Form.PACKED_AS_HEX) {
      output.putHex(packed.entries().data(), offsets[entry], offsets[entry + 1]);
    } else {
      output.put(packed.entries().data(), offsets[entry], offsets[entry + 1]);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void printObject(Object value, OutputBuffer output) {
    if (value != previous) {
      previousBytes =
          binary || type.isSpatial()
              ? BinaryFormat.write(type, value)
              : TextFormat.print(type, value).getBytes(UTF_8);
      previous = value;
    }
    if (!binary && type.isSpatial()) {
      output.putHex(previousBytes, 0, previousBytes.length);
    } else {
      output.put(previousBytes);
    }
  }
}

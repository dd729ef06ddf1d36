package org.geoquilt.data.format.copy;

import java.util.Arrays;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/**
 * Turns one column of a block into a table's column, with every check that binary COPY makes.
 * Arrays that need no change are kept, and all else goes through a {@link ColumnParser}.
 */
public final class BlockParser {
  private final Column column;
  private final Type type;
  private final boolean stored;
  private int row;

  /** Values that are {@code stored} come from a backup, and are not normalised. */
  public BlockParser(Column column, boolean stored) {
    this.column = column;
    this.type = column.type();
    this.stored = stored;
  }

  /** After {@link #parse} has failed, returns the row to blame. */
  public int row() {
    return row;
  }

  public Vector parse(Type given, BlockColumn values) {
    row = 0;
    if (given != type && given != Type.UNKNOWN && stored) {
      return parse(Type.UNKNOWN, printed(given, values));
    } else if (given != type && given != Type.UNKNOWN) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the data has type %s instead of expected %s".formatted(given.sqlName(), type.sqlName()));
    }
    for (row = 0; column.notNull() && row < values.size(); row++) {
      if (values.isNull(row)) {
        StoredValueCheck.check(column, null);
      }
    }
    return switch (values) {
      case BlockColumn.Longs longs -> coerced(longs(longs));
      case BlockColumn.Doubles doubles -> coerced(doubles(doubles));
      case BlockColumn.Decimals(BlockColumn.Longs digits, int scale) ->
          boxed(new DecimalVector(new LongVector(digits.values(), digits.nulls()), scale));
      case BlockColumn.Points points -> points(points);
      case BlockColumn.Bytes bytes -> bytes(given, bytes);
      case BlockColumn.Dictionary dictionary -> dictionary(given, dictionary);
    };
  }

  /** A restored view's column may have another type by now, which must then read the old text. */
  private BlockColumn printed(Type given, BlockColumn values) {
    Vector old = new BlockParser(new Column(column.name(), given), true).parse(given, values);
    Object[] texts = new Object[old.size()];
    Arrays.setAll(texts, at -> old.isNull(at) ? null : TextFormat.print(given, old.get(at)));
    return BlockColumn.of(Type.TEXT, new ObjectVector(texts));
  }

  private Vector longs(BlockColumn.Longs longs) {
    long[] values = longs.values();
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (long value : values) {
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    try {
      checkRange(least);
      checkRange(greatest);
    } catch (SqlException _) {
      for (row = 0; row < values.length; row++) {
        values[row] = longs.isNull(row) ? 0 : values[row];
        checkRange(values[row]);
      }
    }
    return new LongVector(values, longs.nulls());
  }

  /** Release 0.1 stored times outside the range of their types, so a backup may have such. */
  private void checkRange(long value) {
    switch (type) {
      case BOOLEAN -> {
        if (value != 0 && value != 1) {
          throw new SqlException(
              SqlState.INVALID_BINARY_REPRESENTATION, "a boolean must be 0 or 1, not " + value);
        }
      }
      case DATE -> {
        if (!stored || value != (int) value) {
          Times.checkedDate(value);
        }
      }
      case TIMESTAMP, TIMESTAMPTZ -> Times.timestamp(0, stored ? 0 : value);
      case TIME -> {
        if (value < 0 || value > Times.MICROS_PER_DAY) {
          throw Times.outOfRange("time");
        }
      }
      default -> Numerics.checked(type, value);
    }
  }

  private Vector doubles(BlockColumn.Doubles doubles) {
    double[] values = doubles.values();
    for (row = 0; type == Type.REAL && row < values.length; row++) {
      if (Double.compare((float) values[row], values[row]) != 0 && !doubles.isNull(row)) {
        throw new SqlException(
            SqlState.INVALID_BINARY_REPRESENTATION, values[row] + " is not exactly a real");
      }
    }
    return new DoubleVector(values, doubles.nulls());
  }

  private Vector coerced(Vector values) {
    return column.modifiers().isEmpty() ? values : boxed(values);
  }

  private Vector boxed(Vector values) {
    ColumnParser parser = new ColumnParser(column, stored, values.size());
    for (row = 0; row < values.size(); row++) {
      if (values.isNull(row)) {
        parser.setNull(row);
      } else {
        parser.accept(row, values.get(row));
      }
    }
    return parser.finish(values.size());
  }

  /** All the points have the kind, the dimensions and the SRID of the first, which is checked. */
  private Vector points(BlockColumn.Points points) {
    double[] x = points.x();
    double[] y = points.y();
    boolean plain = type == Type.GEOMETRY && x.length > 0;
    for (int at = 0; at < x.length; at++) {
      plain &= HexPoints.isPlain(x[at]) && HexPoints.isPlain(y[at]);
    }
    int count = plain ? 1 : x.length;
    ColumnParser parser = new ColumnParser(column, stored, count);
    for (row = 0; row < count; row++) {
      Geometry point = Geometries.point(x[row], y[row], points.srid());
      StoredValueCheck.checkRestored(column, point);
      parser.accept(row, type == Type.GEOGRAPHY && !stored ? Geometries.toGeography(point) : point);
    }
    Vector checked = parser.finish(count);
    return plain
        ? new ComputedPoints(new PointColumn(x, y, ((Geometry) checked.get(0)).getSRID()))
        : checked;
  }

  private Vector bytes(Type given, BlockColumn.Bytes bytes) {
    ColumnParser parser = new ColumnParser(column, stored, bytes.size());
    for (row = 0; row < bytes.size(); row++) {
      if (bytes.isNull(row)) {
        parser.setNull(row);
      } else {
        read(parser, given, bytes, row);
      }
    }
    return parser.finish(bytes.size());
  }

  /** An entry is read when a row first uses it, so that an error names that row. */
  private Vector dictionary(Type given, BlockColumn.Dictionary dictionary) {
    int[] ids = dictionary.ids();
    int[] places = new int[dictionary.entries().size()];
    ColumnParser parser = new ColumnParser(column, stored, places.length);
    int[] renumbered = new int[ids.length];
    int used = 0;
    for (row = 0; row < ids.length; row++) {
      if (ids[row] >= 0 && places[ids[row]] == 0) {
        read(parser, used, given, dictionary.entries(), ids[row]);
        places[ids[row]] = ++used;
      }
      renumbered[row] = ids[row] < 0 ? -1 : places[ids[row]] - 1;
    }
    return new DictionaryVector(parser.finish(used), renumbered);
  }

  private static void read(ColumnParser parser, Type given, BlockColumn.Bytes bytes, int row) {
    read(parser, row, given, bytes, row);
  }

  private static void read(
      ColumnParser parser, int place, Type given, BlockColumn.Bytes bytes, int entry) {
    int from = bytes.offsets()[entry];
    int to = bytes.offsets()[entry + 1];
    if (given == Type.UNKNOWN) {
      parser.parse(place, bytes.data(), from, to);
    } else {
      parser.decode(place, bytes.data(), from, to);
    }
  }
}

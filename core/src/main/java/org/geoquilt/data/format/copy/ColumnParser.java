package org.geoquilt.data.format.copy;

import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** Collects one column of a batch from its fields. Numbers, dates and most points are not boxed. */
final class ColumnParser {
  private final Column column;
  private final Type type;
  private final TypeModifiers modifiers;
  private final boolean stored;
  private final int rows;
  private final boolean unboxed;
  private final long[] longs;
  private final double[] doubles;
  private final Object[] objects;
  private boolean[] nulls;

  /** It holds all the rows of the batch so far, in place of {@link #objects}, or else is null. */
  private HexPointRun points;

  ColumnParser(Column column, boolean stored, int rows) {
    this.rows = rows;
    this.stored = stored;
    this.column = column;
    this.type = column.type();
    this.modifiers = TypeModifierText.parse(column);
    this.unboxed = type.storage() != Type.Storage.OBJECT && column.modifiers().isEmpty();
    this.longs = unboxed && type.storage() == Type.Storage.LONG ? new long[rows] : null;
    this.doubles = unboxed && longs == null ? new double[rows] : null;
    this.objects = unboxed ? null : new Object[rows];
  }

  Column column() {
    return column;
  }

  void parse(int row, byte[] bytes, int from, int to) {
    if (longs != null) {
      longs[row] =
          stored
              ? StoredValues.parseLong(type, bytes, from, to)
              : TextFormat.parseLong(type, bytes, from, to);
    } else if (doubles != null) {
      doubles[row] = TextFormat.parseDouble(type, bytes, from, to);
    } else if (stored) {
      objects[row] = StoredValues.parse(type, bytes, from, to);
      StoredValueCheck.checkRestored(column, objects[row]);
    } else if (points == null || !points.tryAdd(bytes, from, to)) {
      endPoints();
      objects[row] = modifiers.coerce(TextFormat.parse(type, bytes, from, to));
      StoredValueCheck.check(column, objects[row]);
      if (row == 0 && type == Type.GEOMETRY) {
        points = HexPointRun.startingWith(objects[row], bytes, from, to, rows);
      }
    }
  }

  /** Takes a value in the binary format. */
  void decode(int row, byte[] bytes, int from, int to) {
    accept(
        row,
        // A raster is kept as its bytes, so nothing else would notice that they are none.
        stored && type != Type.RASTER
            ? StoredValues.decode(type, bytes, from, to)
            : BinaryFormat.read(type, bytes, from, to));
  }

  /** Takes a value of the column's type, which has yet to be fitted to the column. */
  void accept(int row, Object value) {
    if (longs != null) {
      longs[row] = (Long) value;
    } else if (doubles != null) {
      doubles[row] = (Double) value;
    } else if (stored) {
      objects[row] = value;
      StoredValueCheck.checkRestored(column, value);
    } else {
      objects[row] = modifiers.coerce(value);
      StoredValueCheck.check(column, objects[row]);
    }
  }

  private void endPoints() {
    if (points != null) {
      Vector earlier = points.points().flat();
      points = null;
      for (int row = 0; row < earlier.size(); row++) {
        objects[row] = earlier.get(row);
      }
    }
  }

  void setNull(int row) {
    StoredValueCheck.check(column, null);
    endPoints();
    if (unboxed) {
      nulls = nulls == null ? new boolean[rows] : nulls;
      nulls[row] = true;
    }
  }

  /** Returns the column, once so many rows are set. */
  Vector finish(int count) {
    Vector all = toVector();
    return all.size() == count ? all : all.take(RowNumbers.range(0, count));
  }

  private Vector toVector() {
    if (points != null) {
      return points.points();
    }
    if (!unboxed) {
      return type.storage() == Type.Storage.OBJECT
          ? new ObjectVector(objects)
          : Vector.of(type, objects);
    }
    return longs != null ? new LongVector(longs, nulls) : new DoubleVector(doubles, nulls);
  }
}

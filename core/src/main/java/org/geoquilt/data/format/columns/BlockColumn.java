package org.geoquilt.data.format.columns;

import java.util.Arrays;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/**
 * One column of a {@link ColumnBlock}, in arrays with no object for a row. An array {@code nulls}
 * is null if no row is NULL.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface BlockColumn {
  int size();

  boolean isNull(int row);

  /** Returns a column of these rows. A dictionary keeps all its entries. */
  default BlockColumn take(int[] rows) {
    return switch (this) {
      case Longs(long[] values, boolean[] nulls) -> {
        LongVector taken = new LongVector(values, nulls).take(rows);
        yield new Longs(taken.values(), taken.nulls());
      }
      case Doubles(double[] values, boolean[] nulls) -> {
        DoubleVector taken = new DoubleVector(values, nulls).take(rows);
        yield new Doubles(taken.values(), taken.nulls());
      }
      case Decimals(Longs unscaled, int scale) -> new Decimals((Longs) unscaled.take(rows), scale);
      case Points(double[] x, double[] y, int srid) ->
          new Points(
              new DoubleVector(x).take(rows).values(),
              new DoubleVector(y).take(rows).values(),
              srid);
      case Bytes bytes -> {
        BytesBuilder taken = new BytesBuilder(rows.length);
        Arrays.stream(rows).forEach(row -> taken.add(isNull(row) ? null : bytes.get(row)));
        yield taken.build();
      }
      case Dictionary(int[] ids, Bytes entries) ->
          new Dictionary(RowNumbers.take(ids, rows), entries);
    };
  }

  /** Returns the vector's values. Nothing that no row shows comes with them. */
  static BlockColumn of(Type type, Vector values) {
    return VectorColumns.of(type, values);
  }

  /** Values of a type that is held in a long, in the unit that {@link Type} gives it. */
  record Longs(long[] values, boolean[] nulls) implements BlockColumn {
    @Override
    public int size() {
      return values.length;
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }
  }

  /** Values of {@code real} or {@code double precision}. */
  record Doubles(double[] values, boolean[] nulls) implements BlockColumn {
    @Override
    public int size() {
      return values.length;
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }
  }

  /** Numerics of one scale, from 0 to 18, whose digits fit in a long. */
  record Decimals(Longs unscaled, int scale) implements BlockColumn {
    @Override
    public int size() {
      return unscaled.size();
    }

    @Override
    public boolean isNull(int row) {
      return unscaled.isNull(row);
    }
  }

  /** Points of one SRID, of which none is NULL or empty, or has a Z or an M. */
  record Points(double[] x, double[] y, int srid) implements BlockColumn {
    @Override
    public int size() {
      return x.length;
    }

    @Override
    public boolean isNull(int row) {
      return false;
    }
  }

  /**
   * Values of any type in PostgreSQL's binary form, which is UTF-8 for a text and EWKB for a shape.
   *
   * @param offsets starts with 0, and then has where each value ends in the data
   */
  record Bytes(int[] offsets, byte[] data, boolean[] nulls) implements BlockColumn {
    @Override
    public int size() {
      return offsets.length - 1;
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }

    public byte[] get(int row) {
      return Arrays.copyOfRange(data, offsets[row], offsets[row + 1]);
    }
  }

  /** Rows that point into entries, of which none is NULL. The id -1 is NULL. */
  record Dictionary(int[] ids, Bytes entries) implements BlockColumn {
    @Override
    public int size() {
      return ids.length;
    }

    @Override
    public boolean isNull(int row) {
      return ids[row] < 0;
    }
  }
}

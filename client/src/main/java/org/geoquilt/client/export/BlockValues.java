package org.geoquilt.client.export;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.Arrays;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;

/** Reads the columns of the server's blocks, whose values are taken as they were stored. */
final class BlockValues {
  private BlockValues() {}

  /** Returns the boxed value that {@link Type} describes, or null. */
  static Object get(Type type, BlockColumn column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    return switch (column) {
      case BlockColumn.Longs longs -> longs.values()[row];
      case BlockColumn.Doubles doubles -> doubles.values()[row];
      case BlockColumn.Decimals(BlockColumn.Longs digits, int scale) ->
          BigDecimal.valueOf(digits.values()[row], scale);
      case BlockColumn.Points(double[] x, double[] y, int srid) ->
          Geometries.point(x[row], y[row], srid);
      // Decoding a geography would give it the default SRID if it has none.
      case BlockColumn.Bytes(int[] offsets, byte[] data, _) ->
          StoredValues.decode(
              type.isSpatial() ? Type.GEOMETRY : type, data, offsets[row], offsets[row + 1]);
      case BlockColumn.Dictionary(int[] ids, BlockColumn.Bytes entries) ->
          get(type, entries, ids[row]);
    };
  }

  /** Returns the rows from {@code from} up to, and without, {@code to}. */
  static ColumnBlock slice(ColumnBlock block, int from, int to) {
    return from == 0 && to == block.rows()
        ? block
        : new ColumnBlock(
            to - from,
            block.types(),
            Lists.transform(block.columns(), column -> slice(column, from, to)));
  }

  private static BlockColumn slice(BlockColumn column, int from, int to) {
    return switch (column) {
      case BlockColumn.Longs(long[] values, boolean[] nulls) ->
          new BlockColumn.Longs(Arrays.copyOfRange(values, from, to), slice(nulls, from, to));
      case BlockColumn.Doubles(double[] values, boolean[] nulls) ->
          new BlockColumn.Doubles(Arrays.copyOfRange(values, from, to), slice(nulls, from, to));
      case BlockColumn.Decimals(BlockColumn.Longs digits, int scale) ->
          new BlockColumn.Decimals((BlockColumn.Longs) slice(digits, from, to), scale);
      case BlockColumn.Points(double[] x, double[] y, int srid) ->
          new BlockColumn.Points(
              Arrays.copyOfRange(x, from, to), Arrays.copyOfRange(y, from, to), srid);
      case BlockColumn.Bytes bytes -> slice(asDictionary(bytes), from, to);
      case BlockColumn.Dictionary(int[] ids, BlockColumn.Bytes entries) ->
          new BlockColumn.Dictionary(Arrays.copyOfRange(ids, from, to), entries);
    };
  }

  private static boolean[] slice(boolean[] nulls, int from, int to) {
    return nulls == null ? null : Arrays.copyOfRange(nulls, from, to);
  }

  /** The column must be bytes, or a dictionary already. */
  static BlockColumn.Dictionary asDictionary(BlockColumn column) {
    if (!(column instanceof BlockColumn.Bytes bytes)) {
      return (BlockColumn.Dictionary) column;
    }
    int[] ids = new int[bytes.size()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = bytes.isNull(row) ? -1 : row;
    }
    return new BlockColumn.Dictionary(ids, bytes);
  }
}

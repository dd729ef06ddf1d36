package org.geoquilt.operator.hashjoin;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.operator.memory.OperatorContext;

/**
 * The build side of a hash join: its right rows, by key. With no keys, every row is a candidate for
 * every left row.
 */
final class JoinHashTable {
  /** What the coder and the index need for each row and each key, at worst. */
  static final int BYTES_PER_KEY = 56;

  private final Batch rows;
  private final RowCoder coder;
  private final int[] starts;
  private final int[] rowsInKeyOrder;

  JoinHashTable(Batch rows, Batch keyValues, JoinKeys keys) {
    this.rows = rows;
    Batch strict = keyValues.select(keys.strict());
    int[] matchable =
        IntStream.range(0, rows.size()).filter(row -> !hasNull(strict, row)).toArray();
    coder = new RowCoder(keys.types());
    int[] codes = coder.encode(keyValues.take(matchable));
    coder.freeze();
    RowsByCode sorted = RowsByCode.of(codes, coder.size());
    starts = sorted.starts();
    rowsInKeyOrder = RowNumbers.take(matchable, sorted.rows());
  }

  static boolean hasNull(Batch batch, int row) {
    for (Vector column : batch.columns()) {
      if (column.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  Batch rows() {
    return rows;
  }

  /** The pairs with equal keys, a batch at a time; for each left row at most so many. */
  Iterator<CandidatePairs> candidates(Batch leftKeys, int mostEach, OperatorContext context) {
    int[] codes = coder.encode(leftKeys);
    return new Iterator<>() {
      private int row;

      // How many matches of that row have been listed.
      private int listed;

      @Override
      public boolean hasNext() {
        return row < codes.length;
      }

      @Override
      public CandidatePairs next() {
        context.checkpoint();
        IntArrayList left = new IntArrayList(codes.length);
        IntArrayList right = new IntArrayList(codes.length);
        for (; row < codes.length; row++, listed = 0) {
          int code = codes[row];
          int count = code < 0 ? 0 : Math.min(mostEach, starts[code + 1] - starts[code]);
          for (; listed < count; listed++) {
            if (left.size() == Batch.TARGET_ROWS) {
              return new CandidatePairs(left.toIntArray(), rows, right.toIntArray());
            }
            left.add(row);
            right.add(rowsInKeyOrder[starts[code] + listed]);
          }
        }
        return new CandidatePairs(left.toIntArray(), rows, right.toIntArray());
      }
    };
  }
}

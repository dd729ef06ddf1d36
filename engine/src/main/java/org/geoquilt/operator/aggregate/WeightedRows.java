package org.geoquilt.operator.aggregate;

import java.util.BitSet;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;

/**
 * Rows for a grouping, each of which may stand for several. A column that neither a key nor an
 * added call reads may have any values.
 *
 * @param weights how often each row counts, which is at least once; null if all count once
 * @param added the positions of the calls that take these rows; null for all
 * @param states by the position of a call, what it merges in place of each row. Weights do not
 *     apply to them
 * @param hasOnlyUsedKeys whether the keys are dictionaries with the same ids, none of them -1, and
 *     each entry has the keys of some row
 */
public record WeightedRows(
    Batch rows, long[] weights, BitSet added, Map<Integer, Batch> states, boolean hasOnlyUsedKeys) {
  /** Gives such rows one batch after another, and then null. */
  public interface Source extends AutoCloseable {
    WeightedRows next();

    @Override
    void close();
  }

  /** Each row counts once, for every call. */
  public static WeightedRows of(Batch rows) {
    return new WeightedRows(rows, null, null, Map.of(), false);
  }

  public static Source plain(BatchSource input) {
    return new Source() {
      @Override
      public WeightedRows next() {
        Batch rows = input.next();
        return rows == null ? null : of(rows);
      }

      @Override
      public void close() {
        input.close();
      }
    };
  }

  boolean areAddedTo(int call) {
    return added == null || added.get(call);
  }
}

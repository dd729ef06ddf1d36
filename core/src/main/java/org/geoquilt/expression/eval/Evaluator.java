package org.geoquilt.expression.eval;

import java.util.Arrays;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/**
 * A vectorised interpreter's compiled expression: a tree of loops over batches. Compiling generates
 * no code and is cheap. An evaluator keeps things from one batch to the next, so it is for one
 * thread at a time.
 *
 * <p>Where a method takes {@code rows}, they are ascending rows of the batch; null means all.
 */
public abstract class Evaluator {
  private int[] room = {};

  public Evaluator() {}

  /** The value for each row, in any kind of vector. */
  public final Vector evaluate(Batch batch) {
    return evaluate(batch, null);
  }

  /** One value for each of these rows. No other row is looked at. */
  public abstract Vector evaluate(Batch batch, int[] rows);

  /** The rows for which a condition is true, in ascending order. */
  public final int[] select(Batch batch) {
    return select(batch, null);
  }

  /** Those of these rows for which a condition is true. */
  public int[] select(Batch batch, int[] rows) {
    LongVector truths = (LongVector) evaluate(batch, rows).flat();
    long[] values = truths.values();
    int[] positions = roomForPositions(values.length);
    int found = 0;
    for (int i = 0; i < values.length; i++) {
      positions[found] = i;
      found += (int) (values[i] & 1);
    }
    return rowsAt(rows, positions, found, truths.nulls());
  }

  /** The values, flat, for a loop that knows their count: a constant's vector may be longer. */
  public Vector operand(Batch batch, int[] rows) {
    return evaluate(batch, rows).flat();
  }

  /** Space in which to select. Reusing it takes a third off a selection. */
  protected final int[] roomForPositions(int count) {
    room = room.length < count ? new int[count] : room;
    return room;
  }

  public static int count(Batch batch, int[] rows) {
    return rows == null ? batch.size() : rows.length;
  }

  /** The rows at the first {@code found} positions, without those that are NULL. */
  protected static int[] rowsAt(int[] rows, int[] positions, int found, boolean[] nulls) {
    int kept = found;
    if (nulls != null) {
      kept = 0;
      for (int i = 0; i < found; i++) {
        positions[kept] = positions[i];
        kept += nulls[positions[kept]] ? 0 : 1;
      }
    }
    int[] selected = Arrays.copyOf(positions, kept);
    for (int i = 0; rows != null && i < kept; i++) {
      selected[i] = rows[selected[i]];
    }
    return selected;
  }

  /** Where either of two operands is NULL; null when neither ever is. */
  public static boolean[] eitherNull(boolean[] left, boolean[] right, int count) {
    if (left == null && right == null) {
      return null;
    }
    boolean[] nulls = Arrays.copyOf(left == null ? right : left, count);
    for (int i = 0; left != null && right != null && i < count; i++) {
      nulls[i] |= right[i];
    }
    return nulls;
  }
}

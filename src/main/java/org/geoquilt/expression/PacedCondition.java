package org.geoquilt.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.geoquilt.data.Batch;
import org.geoquilt.data.Rows;
import org.geoquilt.data.Vector;

/** A costly condition, which selects a {@link Stride} of rows at a time. */
final class PacedCondition extends Evaluator {
  private final Evaluator condition;
  private final Stride stride = new Stride();

  PacedCondition(Evaluator condition) {
    this.condition = condition;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    return condition.evaluate(batch, rows);
  }

  @Override
  public int[] select(Batch batch, int[] rows) {
    int count = count(batch, rows);
    IntArrayList selected = new IntArrayList();
    for (int done = 0; done < count; ) {
      int from = done;
      done += stride.take(count - from, size -> select(batch, rows, from, size, selected));
    }
    return selected.toIntArray();
  }

  private int select(Batch batch, int[] rows, int from, int size, IntArrayList selected) {
    int[] some =
        size == count(batch, rows)
            ? rows
            : rows == null
                ? Rows.range(from, from + size)
                : Arrays.copyOfRange(rows, from, from + size);
    selected.addElements(selected.size(), condition.select(batch, some));
    return size;
  }
}

package org.geoquilt.expression.eval;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** A costly condition, evaluated in steps whose length an {@link AdaptiveBatchSize} sets. */
public final class PacedCondition extends Evaluator {
  private final Evaluator condition;
  private final AdaptiveBatchSize batchSize = new AdaptiveBatchSize();

  public PacedCondition(Evaluator condition) {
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
      done += batchSize.take(count - from, size -> select(batch, rows, from, size, selected));
    }
    return selected.toIntArray();
  }

  private int select(Batch batch, int[] rows, int from, int size, IntArrayList selected) {
    int[] some =
        size == count(batch, rows)
            ? rows
            : rows == null
                ? RowNumbers.range(from, from + size)
                : Arrays.copyOfRange(rows, from, from + size);
    selected.addElements(selected.size(), condition.select(batch, some));
    return size;
  }
}

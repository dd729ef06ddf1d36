package org.geoquilt.expression.eval;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/**
 * Short-circuit AND and OR in three-valued logic. A term sees only the rows that are still
 * undecided.
 */
public final class Connective extends Evaluator {
  /** The value of one term that decides the whole: 0 for AND, 1 for OR. */
  private final long decisive;

  private final List<Evaluator> terms;

  public Connective(boolean isOr, List<Evaluator> terms) {
    this.decisive = isOr ? 1 : 0;
    this.terms = terms;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    long[] truths = new long[count(batch, rows)];
    Arrays.fill(truths, 1 - decisive);
    boolean[] nulls = new boolean[truths.length];
    int[] open = RowNumbers.range(0, truths.length);
    for (int term = 0; term < terms.size() && open.length > 0; term++) {
      LongVector values =
          (LongVector)
              terms
                  .get(term)
                  .evaluate(batch, rows == null ? open : RowNumbers.take(rows, open))
                  .flat();
      int[] stillOpen = new int[open.length];
      int count = 0;
      for (int i = 0; i < open.length; i++) {
        if (!values.isNull(i) && values.values()[i] == decisive) {
          truths[open[i]] = decisive;
          nulls[open[i]] = false;
        } else {
          nulls[open[i]] |= values.isNull(i);
          stillOpen[count++] = open[i];
        }
      }
      open = Arrays.copyOf(stillOpen, count);
    }
    return new LongVector(truths, nulls);
  }

  @Override
  public int[] select(Batch batch, int[] rows) {
    if (decisive == 1) {
      return super.select(batch, rows);
    }
    int[] surviving = terms.getFirst().select(batch, rows);
    for (int term = 1; term < terms.size() && surviving.length > 0; term++) {
      surviving = terms.get(term).select(batch, surviving);
    }
    return surviving;
  }
}

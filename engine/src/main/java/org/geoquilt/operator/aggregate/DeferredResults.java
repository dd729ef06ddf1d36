package org.geoquilt.operator.aggregate;

import java.util.function.IntFunction;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** Results that are dear to make, and so are made only for the groups that pass a HAVING. */
final class DeferredResults extends LazyVector {
  private final int[] groups;
  private final IntFunction<Object> resultOfGroup;

  /** The results are objects, and the groups must get no more rows. */
  DeferredResults(int[] groups, IntFunction<Object> resultOfGroup) {
    this.groups = groups;
    this.resultOfGroup = resultOfGroup;
  }

  @Override
  public int size() {
    return groups.length;
  }

  @Override
  public Vector take(int[] rows) {
    return isLoaded()
        ? loaded().take(rows)
        : new DeferredResults(RowNumbers.take(groups, rows), resultOfGroup);
  }

  @Override
  protected Vector load() {
    Object[] results = new Object[groups.length];
    for (int row = 0; row < results.length; row++) {
      if (row > 0 && groups[row] == groups[row - 1]) {
        results[row] = results[row - 1];
      } else if (groups[row] >= 0) {
        results[row] = resultOfGroup.apply(groups[row]);
      }
    }
    return new ObjectVector(results);
  }
}

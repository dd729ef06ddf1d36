package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** One aggregate function's running values, for groups that are numbered from 0. */
public interface Accumulator {
  List<Type> stateTypes();

  /** Makes room for more groups, each as if it had seen no row. */
  void grow(int capacity);

  /** Adds row {@code i} of the arguments to group {@code groups[i]}. */
  void add(int[] groups, List<Vector> arguments);

  /** The same as {@link #add}, for an accumulator that can gain from runs of one group. */
  default void addRuns(GroupRuns runs, List<Vector> arguments) {
    add(runs.groupOfRow(), arguments);
  }

  /** The same as adding each row as often as its weight says, which is at least once. */
  default void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    Batch values = new Batch(groups.length, arguments);
    int row = 0;
    long done = 0;
    while (row < groups.length) {
      IntArrayList rows = new IntArrayList(Batch.TARGET_ROWS);
      while (row < groups.length && rows.size() < Batch.TARGET_ROWS) {
        rows.add(row);
        if (++done == weights[row]) {
          done = 0;
          row++;
        }
      }
      int[] repeated = rows.toIntArray();
      add(RowNumbers.take(groups, repeated), values.take(repeated).columns());
    }
  }

  /** Adds states that {@link #states} made. */
  void merge(int[] groups, List<Vector> states);

  List<Vector> states(int from, int to);

  /** The results so far; more rows may still be added. */
  Vector results(int from, int to);

  long bytes();

  /** A flat vector of one boxed value for each group in a range. */
  static Vector tabulate(Type type, int from, int to, IntFunction<Object> valueOfGroup) {
    Object[] values = new Object[to - from];
    Arrays.setAll(values, i -> valueOfGroup.apply(from + i));
    return Vector.of(type, values);
  }
}

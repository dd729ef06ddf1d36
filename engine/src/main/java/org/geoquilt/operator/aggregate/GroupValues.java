package org.geoquilt.operator.aggregate;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.ColumnCoder;
import org.geoquilt.operator.key.PairCoder;
import org.geoquilt.operator.key.Representatives;

/**
 * Numbers the distinct pairs of a group and a value as they first appear. Each keeps a value of its
 * own group.
 */
final class GroupValues {
  private final ColumnCoder values;

  /** Each is a group and the code of a value. */
  private final PairCoder pairs = new PairCoder();

  private final Representatives own;

  GroupValues(Type type) {
    values = new ColumnCoder(type);
    own = new Representatives(List.of(type));
  }

  /** The number of each row's pair. Every group is below a count. */
  int[] encode(int[] groups, int groupCount, Vector more) {
    int[] codes = values.encode(more);
    int[] numbers = pairs.encode(groups, groupCount, codes, values.size());
    own.offer(new Batch(groups.length, List.of(more)), numbers, size());
    return numbers;
  }

  int[] groups(int[] numbers) {
    return pairs.firsts(numbers);
  }

  Vector values(int[] numbers) {
    Batch equal = new Batch(numbers.length, List.of(values.decode(pairs.seconds(numbers))));
    return own.of(numbers, equal).column(0);
  }

  int size() {
    return pairs.size();
  }

  long bytes() {
    return values.bytes() + pairs.bytes() + own.bytes();
  }
}

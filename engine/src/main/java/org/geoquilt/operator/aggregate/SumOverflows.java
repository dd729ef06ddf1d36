package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigDecimal;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.Vector;

/** What did not fit in the primitive fields of a sum, for the rare groups that have any. */
final class SumOverflows {
  private static final int ENTRY_BYTES = 160;

  private final Int2ObjectOpenHashMap<BigDecimal> byGroup = new Int2ObjectOpenHashMap<>();

  void add(int group, BigDecimal amount) {
    byGroup.merge(group, amount, BigDecimal::add);
  }

  boolean has(int group) {
    return byGroup.containsKey(group);
  }

  BigDecimal of(int group) {
    return byGroup.getOrDefault(group, BigDecimal.ZERO);
  }

  Vector states(int from, int to) {
    return byGroup.isEmpty()
        ? Vector.constant(Type.NUMERIC, null, to - from)
        : Accumulator.tabulate(Type.NUMERIC, from, to, byGroup::get);
  }

  void merge(int[] groups, Vector states) {
    if (states instanceof DictionaryVector(Vector one, _) && one.size() == 1 && one.isNull(0)) {
      return;
    }
    for (int row = 0; row < groups.length; row++) {
      if (states.get(row) instanceof BigDecimal amount) {
        add(groups[row], amount);
      }
    }
  }

  long bytes() {
    return (long) ENTRY_BYTES * byGroup.size();
  }
}

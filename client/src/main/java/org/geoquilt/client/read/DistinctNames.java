package org.geoquilt.client.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells sibling fields of one name apart, so that a name stands for one position. */
final class DistinctNames {
  private DistinctNames() {}

  /**
   * The first field of each name keeps it. A later one gets {@code _2}, or the next number that
   * makes a name which no sibling has.
   */
  static List<String> of(List<String> names) {
    Set<String> taken = new HashSet<>(names);
    Map<String, Integer> lastNumbers = new HashMap<>();
    List<String> distinct = new ArrayList<>();
    for (String name : names) {
      int number = lastNumbers.merge(name, 1, Integer::sum);
      while (number > 1 && !taken.add(name + "_" + number)) {
        number = lastNumbers.merge(name, 1, Integer::sum);
      }
      distinct.add(number == 1 ? name : name + "_" + number);
    }
    return distinct;
  }
}

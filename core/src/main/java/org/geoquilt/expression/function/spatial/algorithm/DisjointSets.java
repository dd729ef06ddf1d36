package org.geoquilt.expression.function.spatial.algorithm;

import java.util.function.IntPredicate;
import org.geoquilt.data.vector.RowNumbers;

/** Union-find over the numbers from 0, with path halving. A set is known by its least member. */
public final class DisjointSets {
  private final int[] parents;

  public DisjointSets(int size) {
    parents = RowNumbers.range(0, size);
  }

  public int find(int member) {
    int at = member;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  public void union(int one, int other) {
    int first = find(one);
    int second = find(other);
    parents[Math.max(first, second)] = Math.min(first, second);
  }

  /**
   * For each member its set's number. They count from 0, in the order of their least members. Those
   * that are not counted, which must be alone, get -1.
   */
  public int[] numbers(IntPredicate counted) {
    int[] numbers = new int[parents.length];
    int count = 0;
    for (int member = 0; member < parents.length; member++) {
      numbers[member] =
          !counted.test(member) ? -1 : find(member) == member ? count++ : numbers[find(member)];
    }
    return numbers;
  }
}

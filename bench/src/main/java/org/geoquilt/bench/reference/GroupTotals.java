package org.geoquilt.bench.reference;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The count, sum and minimum of a value for each key, as {@code GROUP BY} gives them. */
final class GroupTotals {
  /** One group. */
  record Total(List<Object> key, LongSummaryStatistics values) {
    Object key(int column) {
      return key.get(column);
    }

    long count() {
      return values.getCount();
    }

    long sum() {
      return values.getSum();
    }
  }

  private final Map<List<Object>, LongSummaryStatistics> groups = new HashMap<>();

  void add(long value, Object... key) {
    totalOf(List.of(key)).accept(value);
  }

  void addAll(GroupTotals other) {
    other.groups.forEach((key, values) -> totalOf(key).combine(values));
  }

  private LongSummaryStatistics totalOf(List<Object> key) {
    return groups.computeIfAbsent(key, _ -> new LongSummaryStatistics());
  }

  /** How many values were added under a key. */
  long count(Object... key) {
    LongSummaryStatistics values = groups.get(List.of(key));
    return values == null ? 0 : values.getCount();
  }

  /**
   * Groups again, without the key's last column. In the result, the count is that column's {@code
   * count(DISTINCT)}, and the sum is {@code count(*)}.
   */
  GroupTotals rolledUp() {
    GroupTotals coarser = new GroupTotals();
    groups.forEach(
        (key, values) -> coarser.totalOf(key.subList(0, key.size() - 1)).accept(values.getCount()));
    return coarser;
  }

  /** A row for each group, in no order. */
  Stream<List<Object>> rows(Function<Total, List<Object>> select) {
    return groups.entrySet().stream()
        .map(group -> select.apply(new Total(group.getKey(), group.getValue())));
  }
}

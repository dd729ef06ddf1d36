package org.geoquilt.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One column of an ordering. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {
  public static List<SortKey> ascending(List<Integer> columns) {
    return columns.stream().map(column -> new SortKey(column, false, false)).toList();
  }

  /** The same direction, for a column that has moved. */
  public SortKey on(int other) {
    return new SortKey(other, descending, nullsFirst);
  }

  /** Returns the same order without the keys whose column an earlier key has. */
  public static List<SortKey> firstOfEach(List<SortKey> keys) {
    Set<Integer> seen = new HashSet<>();
    return keys.stream().filter(key -> seen.add(key.column)).toList();
  }
}

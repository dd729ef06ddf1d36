package org.geoquilt.plan;

import java.util.List;

/** One column of an ordering. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {
  public static List<SortKey> ascending(List<Integer> columns) {
    return columns.stream().map(column -> new SortKey(column, false, false)).toList();
  }

  /** The same direction, for a column that has moved. */
  public SortKey on(int other) {
    return new SortKey(other, descending, nullsFirst);
  }
}

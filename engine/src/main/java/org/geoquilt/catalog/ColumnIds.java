package org.geoquilt.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The lasting ids of a table's columns. A column keeps its id when it is renamed or retyped, and no
 * other column of that table ever gets it.
 *
 * @param ids in the order of the columns
 * @param last the greatest id that any column has had
 */
public record ColumnIds(List<Integer> ids, int last) {
  /** PostgreSQL gives no column a greater number. */
  private static final int MAX_NUMBER = 1600;

  public ColumnIds {
    ids = List.copyOf(ids);
  }

  /**
   * Returns the numbers that the catalogs show for the columns. As in PostgreSQL, a dropped column
   * leaves a gap, unless the table has had more columns than PostgreSQL allows.
   */
  public ColumnIds shown() {
    return last <= MAX_NUMBER ? this : ofNew(ids.size());
  }

  /** The ids of a new table's columns, which count from 1. */
  public static ColumnIds ofNew(int columns) {
    return new ColumnIds(IntStream.rangeClosed(1, columns).boxed().toList(), columns);
  }

  /** With an id for one more column at the end. */
  public ColumnIds plusColumn() {
    List<Integer> more = new ArrayList<>(ids);
    more.add(last + 1);
    return new ColumnIds(more, last + 1);
  }

  public ColumnIds minusColumnAt(int position) {
    List<Integer> fewer = new ArrayList<>(ids);
    fewer.remove(/* index */ position);
    return new ColumnIds(fewer, last);
  }
}

package org.geoquilt.catalog.statistics;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;

/**
 * The sketches of some rows of a table.
 *
 * @param rows how many were seen: also those that have been deleted since
 */
public record TableStatistics(long rows, List<ColumnStatistics> columns) {
  public static final TableStatistics NONE = new TableStatistics(0, List.of());

  public TableStatistics {
    columns = List.copyOf(columns);
  }

  /**
   * Of both sets of rows, without the columns that were added between them; or of the larger, if
   * they have sketched other columns.
   */
  public TableStatistics merge(TableStatistics other) {
    int shared = Math.min(columns.size(), other.columns.size());
    if (rows == 0
        || other.rows == 0
        || !positions().subList(0, shared).equals(other.positions().subList(0, shared))) {
      return rows >= other.rows ? this : other;
    }
    return new TableStatistics(
        rows + other.rows,
        Streams.zip(columns.stream(), other.columns.stream(), ColumnStatistics::merge).toList());
  }

  private List<Integer> positions() {
    return columns.stream().map(ColumnStatistics::column).toList();
  }

  /** Nothing if the column has no sketches, or they have seen under half of the table's rows. */
  public Optional<ValueDistribution> distribution(int column, long tableRows) {
    return columns.stream()
        .filter(each -> each.column() == column && rows > 0 && 2 * rows >= tableRows)
        .findAny()
        .map(each -> ValueDistribution.of(each, rows));
  }

  public int bytes() {
    return columns.stream().mapToInt(ColumnStatistics::bytes).sum();
  }
}

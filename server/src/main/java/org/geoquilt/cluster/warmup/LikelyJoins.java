package org.geoquilt.cluster.warmup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.catalog.Table;
import org.geoquilt.storage.Segment;

/**
 * Index selection, by a rule of thumb: the segments whose join indexes are worth building before
 * any query has asked. Of each of the largest spatial tables they are those that have a good share
 * of its rows on this worker, and so will last.
 *
 * @param shapes those of the segments that can be the other side of an index
 */
record LikelyJoins(List<Segment> segments, List<Segment> shapes) {
  /** The pairs grow with the square of this. */
  private static final int MOST_TABLES = 6;

  private static final double LEAST_SHARE = 0.25;

  /** The function gives a table's segments of rows on this worker. */
  static LikelyJoins of(List<Table> tables, Function<Table, List<Segment>> stored) {
    LikelyJoins joins = new LikelyJoins(new ArrayList<>(), new ArrayList<>());
    tables.stream()
        .filter(table -> !table.geometry().extent().isEmpty())
        .sorted(Comparator.comparingLong(Table::rows).reversed())
        .limit(MOST_TABLES)
        .forEachOrdered(
            table -> joins.add(stored.apply(table), !table.geometry().isMostlyPoints()));
    return joins;
  }

  private void add(List<Segment> ofTable, boolean areShapes) {
    double rows = ofTable.stream().mapToDouble(Segment::rows).sum();
    for (Segment segment : ofTable) {
      boolean awaitsMerge =
          ofTable.stream()
              .anyMatch(
                  other ->
                      !other.equals(segment)
                          && other.rows() >= LEAST_SHARE * rows
                          && other.coverage().intersects(segment.coverage()));
      if (segment.rows() >= LEAST_SHARE * rows && !awaitsMerge) {
        segments.addAll(segment.strata());
        shapes.addAll(areShapes ? segment.strata() : List.of());
      }
    }
  }
}

package org.geoquilt.cluster.warmup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.storage.Segment;

/**
 * Index selection, by a rule of thumb: the segments whose join indexes are worth building before
 * any query has asked. Of each of the largest spatial tables they are those that have most of its
 * rows at their keys, and so will last.
 *
 * @param shapes those of the segments that can be the other side of an index
 */
record LikelyJoins(List<Segment> segments, List<Segment> shapes) {
  /** The pairs grow with the square of this. */
  private static final int MOST_TABLES = 6;

  private static final int MOST_ROWS_OF_SELF_JOIN = 1 << 18;

  private static final int MOST_SIDE_ROWS_A_PROBE = 10;

  /** A segment is likely to be merged unless it has so many times the rows of any at its keys. */
  private static final int LEAST_LEAD = 3;

  /** The function gives a table's segments of rows on this worker. */
  static LikelyJoins of(List<Table> tables, Function<Table, List<Segment>> stored) {
    LikelyJoins joins = new LikelyJoins(new ArrayList<>(), new ArrayList<>());
    largest(tables)
        .forEachOrdered(
            table -> joins.add(stored.apply(table), !table.geometry().isMostlyPoints()));
    return joins;
  }

  /** In a self-join each shape meets all its neighbours, so a large one is the dearest guess. */
  static boolean isLikely(Segment probes, Segment shapes) {
    return !probes.equals(shapes) || shapes.ownRows() <= MOST_ROWS_OF_SELF_JOIN;
  }

  /**
   * Whether one table's shapes are likely to probe another's. If they are far fewer, the other's
   * rim would be large, and would save few remote probes.
   */
  static boolean isLikely(Table probes, Table side) {
    return side.rows() <= MOST_SIDE_ROWS_A_PROBE * probes.rows()
        && probes.geometry().srids().equals(side.geometry().srids());
  }

  /** Tells apart the snapshots whose {@link #largest} tables are different ones. */
  static List<Long> storagesOf(Snapshot snapshot) {
    return largest(snapshot.tables()).map(table -> table.log().storage()).sorted().toList();
  }

  /** Returns those of the {@link #largest} tables that have shapes, in the same order. */
  static List<Table> ofShapes(List<Table> tables) {
    return largest(tables).filter(table -> !table.geometry().isMostlyPoints()).toList();
  }

  /** Returns the spatial tables that count, the largest first. */
  static Stream<Table> largest(List<Table> tables) {
    return tables.stream()
        .filter(table -> !table.geometry().extent().isEmpty())
        .sorted(Comparator.comparingLong(Table::rows).reversed())
        .limit(MOST_TABLES);
  }

  private void add(List<Segment> ofTable, boolean areShapes) {
    for (Segment segment : ofTable) {
      boolean lasts =
          ofTable.stream()
              .noneMatch(
                  other ->
                      !other.equals(segment)
                          && other.rows() >= segment.rows() / LEAST_LEAD
                          && other.coverage().intersects(segment.coverage()));
      if (lasts) {
        segments.addAll(segment.strata());
        shapes.addAll(areShapes ? segment.strata() : List.of());
      }
    }
  }
}

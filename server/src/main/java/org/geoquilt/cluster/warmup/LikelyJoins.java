package org.geoquilt.cluster.warmup;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Table;

/**
 * Index selection, by a rule of thumb: the parts whose join indexes are worth building before any
 * query has asked: of each of the largest spatial tables, the part that has nearly all its rows,
 * and so will last.
 */
record LikelyJoins(List<Part> parts) {
  /** The pairs grow with the square of this. */
  private static final int MOST_TABLES = 6;

  private static final double NEARLY_ALL = 0.8;

  static LikelyJoins of(List<Table> tables) {
    return new LikelyJoins(
        tables.stream()
            .flatMap(table -> mainPart(table).stream())
            .filter(part -> !part.geometry().extent().isEmpty())
            .sorted(Comparator.comparingLong(Part::rows).reversed())
            .limit(MOST_TABLES)
            .toList());
  }

  /** As they will be once some parts have become one. */
  static LikelyJoins afterMerging(List<Table> tables, List<Part> sources, Part merged) {
    return of(
        tables.stream()
            .map(
                table ->
                    table.parts().containsAll(sources)
                        ? table.withParts(replaced(table.parts(), sources, merged))
                        : table)
            .toList());
  }

  private static List<Part> replaced(List<Part> parts, List<Part> sources, Part merged) {
    return Stream.concat(parts.stream().filter(part -> !sources.contains(part)), Stream.of(merged))
        .toList();
  }

  private static Optional<Part> mainPart(Table table) {
    return table.parts().stream()
        .filter(part -> !part.tombstones() && part.rows() >= NEARLY_ALL * table.rows())
        .findFirst();
  }

  /** Those that can be the other side of an index. */
  List<Part> shapes() {
    return parts.stream().filter(part -> !part.geometry().isMostlyPoints()).toList();
  }
}

package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;

/**
 * Size-tiered compaction: some parts of one table that should become one: all with rows, or all
 * with tombstones, or else every part of the table, whose tombstones are then applied.
 *
 * <p>Parts merge when none of them is much larger than the smaller ones together. A table so keeps
 * a logarithmic number of parts, and a row is rewritten a logarithmic number of times. The longer a
 * table is left alone, the larger the parts that merge whatever their sizes, so in the end it has
 * one, at a cost in proportion to the time that has passed. But a part that dwarfs the others waits
 * for two minutes, since rewriting it throws away the join indexes that queries have built on it.
 */
record Compaction(long table, List<Part> sources) {
  /** Until a table has been left alone for this long, more loads are expected. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  /** Until then, a part with this many times the rows of all smaller ones is left as it is. */
  private static final Duration SETTLED = Duration.ofMinutes(2);

  private static final int DWARFING_RATIO = 8;

  /** While more loads are expected, fewer parts than this wait for them. */
  private static final int BUSY_PARTS = 8;

  /** A part joins the smaller ones if it has at most this many times their rows. */
  private static final int SIZE_RATIO = 2;

  /** Rewriting this many rows on each worker costs no more than a sync. */
  private static final long SMALL_ROWS_PER_WORKER = 4096;

  /** Indexing this many rows on each worker again costs less than joining two parts often. */
  private static final long TINY_ROWS_PER_WORKER = 64;

  /** Queries would notice the merging of parts with this many rows on each worker. */
  private static final long BULKY_ROWS_PER_WORKER = 1 << 17;

  /** The rows on each worker that a second of quiet pays for rewriting. */
  private static final long ROWS_PER_QUIET_SECOND = 16_384;

  /** Keeps a segment's row numbers, with three replicas and some skew, inside an int. */
  private static final long MOST_ROWS_PER_WORKER = 1 << 27;

  /** Tombstones are applied when they name this part of the table's rows. */
  private static final double MOST_DELETED = 0.1;

  /**
   * What the table needs, if anything.
   *
   * @param unchanged for how long its parts have been as they are
   */
  static Optional<Compaction> choose(Table table, Duration unchanged, int workers) {
    return choose(table, unchanged, workers, Long.MAX_VALUE);
  }

  /** The same, among those that rewrite so many rows at most. */
  static Optional<Compaction> choose(Table table, Duration unchanged, int workers, long mostRows) {
    long most = Math.min(mostRows, MOST_ROWS_PER_WORKER * workers);
    boolean quiet = unchanged.compareTo(QUIET) >= 0;
    boolean settled = unchanged.compareTo(SETTLED) >= 0;
    long small =
        workers * (quiet ? ROWS_PER_QUIET_SECOND * unchanged.toSeconds() : SMALL_ROWS_PER_WORKER);
    List<Part> rows = table.parts().stream().filter(part -> !part.tombstones()).toList();
    List<Part> tombstones = table.parts().stream().filter(Part::tombstones).toList();
    boolean worthApplying =
        rows(tombstones) >= MOST_DELETED * rows(rows) || (quiet && rows(rows) <= small);
    if (!tombstones.isEmpty() && !rows.isEmpty() && worthApplying && rows(rows) <= most) {
      return Optional.of(new Compaction(table.id(), table.parts()));
    }
    return List.of(rows, tombstones).stream()
        .map(parts -> smallestTier(parts, small, most, settled, workers))
        .filter(tier -> tier.size() >= (quiet ? 2 : BUSY_PARTS))
        .findFirst()
        .map(tier -> new Compaction(table.id(), tier));
  }

  static boolean isLarge(Part part, int workers) {
    return part.rows() >= BULKY_ROWS_PER_WORKER * workers;
  }

  /** Whether a merge is due that queries would notice. */
  static boolean hasLargeMergeDue(Table table, int workers) {
    return choose(table, QUIET, workers)
        .filter(next -> rows(next.sources) >= BULKY_ROWS_PER_WORKER * workers)
        .isPresent();
  }

  /** Whether a load's parts are about to merge with a bulky one that came while the load ran. */
  static boolean mergesWithConcurrentLoad(
      List<Part> added, Snapshot base, Snapshot now, int workers) {
    return now.tables().stream()
        .flatMap(table -> choose(table, QUIET, workers).stream())
        .filter(next -> !Collections.disjoint(next.sources, added))
        .flatMap(next -> next.sources.stream())
        .anyMatch(
            part ->
                isLarge(part, workers) && !added.contains(part) && !base.parts().contains(part));
  }

  private static List<Part> smallestTier(
      List<Part> parts, long small, long most, boolean settled, int workers) {
    List<Part> ascending = parts.stream().sorted(Comparator.comparingLong(Part::rows)).toList();
    int count = 0;
    long smaller = 0;
    for (int position = 0; position < ascending.size(); position++) {
      long rows = ascending.get(position).rows();
      boolean spared =
          !settled && rows > Math.max(DWARFING_RATIO * smaller, TINY_ROWS_PER_WORKER * workers);
      boolean alike = rows <= Math.max(SIZE_RATIO * smaller, spared ? 0 : small);
      smaller += rows;
      count = alike && smaller <= most ? position + 1 : count;
    }
    return ascending.subList(0, count);
  }

  private static long rows(List<Part> parts) {
    return parts.stream().mapToLong(Part::rows).sum();
  }

  long rows() {
    return rows(sources);
  }

  /** The part that the sources become. */
  Part merged(long id) {
    return Part.merging(sources, id);
  }

  /** With the merged part in place of the sources; nothing if any of them has gone meanwhile. */
  Optional<Snapshot> applied(Snapshot snapshot, Part merged) {
    return snapshot
        .table(table)
        .filter(current -> current.parts().containsAll(sources))
        .map(
            current -> {
              List<Part> parts = new ArrayList<>(current.parts());
              parts.removeAll(sources);
              parts.add(merged);
              return snapshot.withTable(current.withParts(parts));
            });
  }
}

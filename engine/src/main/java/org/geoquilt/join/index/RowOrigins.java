package org.geoquilt.join.index;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * The lineage of a merged segment's rows: the source from which each came, and its number there. A
 * row that several sources have came from just one of them. A giant has an origin only if it has
 * the same fragments there.
 */
final class RowOrigins {
  static final int NONE = -1;

  /** For each row, its source or else {@link #NONE}, and its number there. */
  final int[] sourceOfRow;

  final int[] rowInSource;

  private final Segment merged;
  private final List<Segment> sources;

  /** For each source, the keys that either it or the merged segment covers, but not both. */
  private final KeyRanges[] coveredByOne;

  RowOrigins(Segment merged, List<Segment> sources, Runnable checkpoint) {
    this.merged = merged;
    this.sources = sources;
    coveredByOne =
        sources.stream()
            .map(Segment::coverage)
            .map(own -> own.minus(merged.coverage()).union(merged.coverage().minus(own)))
            .toArray(KeyRanges[]::new);
    sourceOfRow = new int[merged.rows()];
    rowInSource = new int[merged.rows()];
    int[] next = new int[sources.size()];
    long[] nextIds = new long[sources.size()];
    Arrays.setAll(nextIds, source -> idAt(source, 0));
    for (int row = 0; row < merged.rows(); row++) {
      if (row % BlockRows.SIZE == 0) {
        checkpoint.run();
      }
      // A merge keeps the order of rows, so each row is usually the next one of some source.
      int source = Longs.indexOf(nextIds, merged.rowId(row));
      source = source == NONE ? search(row, next) : source;
      if (source != NONE) {
        rowInSource[row] = next[source]++;
        nextIds[source] = idAt(source, next[source]);
      }
      boolean isGiant = !merged.onlyPoints() && merged.form(row) == SpatialForm.GIANT;
      sourceOfRow[row] =
          source != NONE && isGiant && reaches(row, coveredByOne[source]) ? NONE : source;
    }
  }

  /** Beyond the source's end it returns a number that is no row's id. */
  private long idAt(int source, int row) {
    Segment segment = sources.get(source);
    return row < segment.rows() ? segment.rowId(row) : Long.MIN_VALUE;
  }

  /** Returns the first source that has the row, and moves that source's next row to it. */
  private int search(int row, int[] next) {
    for (int source = 0; source < sources.size(); source++) {
      int there = SegmentIndex.find(sources.get(source), merged.homeKey(row), merged.rowId(row));
      if (there >= 0) {
        next[source] = there;
        return source;
      }
    }
    return NONE;
  }

  /**
   * Returns, for each row of each source, the merged row that came from it, or else {@link #NONE}.
   * It returns nothing unless every merged row has an origin, and is present at the same covered
   * keys in both. Only then does an index of the source have just the row's pairs.
   */
  Optional<int[][]> destinations() {
    int[][] destinations = new int[sources.size()][];

    for (int source = 0; source < sources.size(); source++) {
      destinations[source] = new int[sources.get(source).rows()];
      Arrays.fill(destinations[source], NONE);
    }
    for (int row = 0; row < merged.rows(); row++) {
      Checkpoint.poll();
      int source = sourceOfRow[row];
      if (source == NONE || reaches(row, coveredByOne[source])) {
        return Optional.empty();
      }
      destinations[source][rowInSource[row]] = row;
    }
    return Optional.of(destinations);
  }

  private boolean reaches(int row, KeyRanges keys) {
    return !keys.isEmpty()
        && switch (merged.form(row)) {
          case PLACELESS -> false;
          case POINT, ORDINARY -> keys.intersects(SegmentIndex.box(merged, row));
          case GIANT -> keys.intersects(merged.footprint(row));
        };
  }
}

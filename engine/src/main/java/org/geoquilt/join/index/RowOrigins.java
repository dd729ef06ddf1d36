package org.geoquilt.join.index;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * The lineage of a merged segment's rows: the source from which each came, and its number there. A
 * shape on the border between two sources is in both, and each has only some of its pairs.
 */
final class RowOrigins {
  static final int NONE = -1;

  /** A row of a source. */
  record Copy(int source, int row) {}

  /** For each of some consecutive rows, one source that has it or {@link #NONE}, and its row. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Run(int first, int[] sources, int[] rows) {
    Copy copyOf(int row) {
      return new Copy(sources[row - first], rows[row - first]);
    }
  }

  private final Segment merged;
  private final List<Segment> sources;

  /** For each source, the keys that either it or the merged segment covers, but not both. */
  private final KeyRanges[] coveredByOne;

  private final Int2ObjectMap<List<Copy>> copiesOfGiants = new Int2ObjectOpenHashMap<>();
  private Run last = new Run(0, new int[0], new int[0]);

  RowOrigins(Segment merged, List<Segment> sources) {
    this.merged = merged;
    this.sources = sources;
    coveredByOne =
        sources.stream()
            .map(Segment::coverage)
            .map(own -> own.minus(merged.coverage()).union(merged.coverage().minus(own)))
            .toArray(KeyRanges[]::new);
  }

  /** Returns the origins of so many rows, of which there is at least one. It keeps the last run. */
  Run of(int first, int count) {
    if (last.first == first && last.rows.length == count) {
      return last;
    }
    Run run = new Run(first, new int[count], new int[count]);
    int[] next = new int[sources.size()];
    long[] nextIds = new long[sources.size()];
    Arrays.setAll(next, source -> sources.get(source).firstRowFrom(merged.homeKey(first)));
    Arrays.setAll(nextIds, source -> idAt(source, next[source]));
    for (int at = 0; at < count; at++) {
      Checkpoint.poll();
      // A merge keeps the order of rows, so each row is usually the next one of some source.
      int source = Longs.indexOf(nextIds, merged.rowId(first + at));
      source = source == NONE ? search(first + at, next) : source;
      run.sources[at] = source;
      if (source != NONE) {
        run.rows[at] = next[source]++;
        nextIds[source] = idAt(source, next[source]);
      }
    }
    last = run;
    return run;
  }

  /** Beyond the source's end it returns a number that is no row's id. */
  private long idAt(int source, int row) {
    Segment segment = sources.get(source);
    return row < segment.rows() ? segment.rowId(row) : Long.MIN_VALUE;
  }

  /** Returns the first source that has the row, and moves that source's next row to it. */
  private int search(int row, int[] next) {
    for (int source = 0; source < sources.size(); source++) {
      int there = find(source, row);
      if (there >= 0) {
        next[source] = there;
        return source;
      }
    }
    return NONE;
  }

  private int find(int source, int row) {
    return SegmentIndex.find(sources.get(source), merged.homeKey(row), merged.rowId(row));
  }

  /**
   * Returns copies of a row that together are present at just the covered keys at which it is, so
   * that their pairs together are its own. It returns none if the sources have no such copies.
   */
  List<Copy> copiesOf(int row, Copy known) {
    if (known.source == NONE) {
      return List.of();
    } else if (!reaches(row, coveredByOne[known.source])) {
      return List.of(known);
    }
    return merged.form(row) == SpatialForm.GIANT
        ? copiesOfGiants.computeIfAbsent(row, this::findCopies)
        : findCopies(row);
  }

  private List<Copy> findCopies(int row) {
    List<Copy> copies = new ArrayList<>();
    KeyRanges covered = KeyRanges.NONE;
    for (int source = 0; source < sources.size(); source++) {
      KeyRanges own = sources.get(source).coverage();
      int there = reaches(row, own) ? find(source, row) : NONE;
      if (there >= 0) {
        copies.add(new Copy(source, there));
        covered = covered.union(own);
      }
    }
    KeyRanges missing = merged.coverage().minus(covered);
    // A giant's footprint may reach into a source that has none of its fragments.
    boolean lacksSome =
        reaches(row, missing)
            && (merged.form(row) != SpatialForm.GIANT
                || merged.fragments(row).stream()
                    .anyMatch(each -> missing.intersects(each.cell())));
    return lacksSome || reaches(row, covered.minus(merged.coverage())) ? List.of() : copies;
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

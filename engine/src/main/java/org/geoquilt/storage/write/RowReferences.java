package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;

/**
 * The rows of a segment that is about to be written, in their order, as references to sources.
 *
 * @param order for each row an {@link #entry}
 * @param otherCopies for a giant that is in several sources, the entries of the others
 */
record RowReferences(
    List<SegmentFields> sources, MergeOrder order, Map<Integer, LongList> otherCopies) {

  private static final long MOST_ROWS_READ_FOR_EACH = 4;

  static long entry(int source, int row) {
    return (long) source << Integer.SIZE | row;
  }

  int rows() {
    return order.rows;
  }

  boolean onlyPoints() {
    return sources.stream().allMatch(SegmentFields::onlyPoints);
  }

  Numbers number(int field) {
    return selected(sources.stream().map(each -> each.number(field)).toArray(Numbers[]::new));
  }

  private Numbers selected(Numbers[] bySource) {
    return new Numbers() {
      @Override
      public long least() {
        return Arrays.stream(bySource).mapToLong(Numbers::least).min().orElse(0);
      }

      @Override
      public long greatest() {
        return Arrays.stream(bySource).mapToLong(Numbers::greatest).max().orElse(0);
      }

      @Override
      public long get(int row) {
        long entry = order.get(row);
        return bySource[(int) (entry >>> Integer.SIZE)].get((int) entry);
      }

      @Override
      public void copy(int from, int to, long[] values, int at) {
        order.entries.copy(from, to, values, at);
        resolve(bySource, values, at, at + to - from);
      }
    };
  }

  /**
   * Replaces entries by their numbers. Those of one source ascend, mostly without a gap, so each
   * source is read in one piece unless that would be wasteful.
   */
  private static void resolve(Numbers[] bySource, long[] entries, int from, int to) {
    int[] firsts = new int[bySource.length];
    int[] ends = new int[bySource.length];
    for (int i = from, j = to - 1; i < to; i++, j--) {
      ends[(int) (entries[i] >>> Integer.SIZE)] = (int) entries[i] + 1;
      firsts[(int) (entries[j] >>> Integer.SIZE)] = (int) entries[j];
    }
    long spanned = 0;
    for (int source = 0; source < bySource.length; source++) {
      spanned += ends[source] - firsts[source];
    }
    if (spanned > MOST_ROWS_READ_FOR_EACH * (to - from)) {
      for (int i = from; i < to; i++) {
        entries[i] = bySource[(int) (entries[i] >>> Integer.SIZE)].get((int) entries[i]);
      }
      return;
    }
    long[] read = new long[(int) spanned];
    int[] shifts = new int[bySource.length];
    for (int source = 0, at = 0; source < bySource.length; source++) {
      bySource[source].copy(firsts[source], ends[source], read, at);
      shifts[source] = at - firsts[source];
      at += ends[source] - firsts[source];
    }
    pick(read, shifts, entries, from, to);
  }

  private static void pick(long[] read, int[] shifts, long[] entries, int from, int to) {
    for (int i = from; i < to; i++) {
      entries[i] = read[shifts[(int) (entries[i] >>> Integer.SIZE)] + (int) entries[i]];
    }
  }

  /** What the other sources have of the giant in this row. */
  List<MemorySegment> otherFragments(int row) {
    return otherCopies
        .getOrDefault(row, LongList.of())
        .longStream()
        .mapToObj(
            entry ->
                sources
                    .get((int) (entry >>> Integer.SIZE))
                    .blob(SegmentFields.FRAGMENTS)
                    .get((int) entry))
        .toList();
  }

  Blobs blob(int field) {
    Blobs[] bySource = sources.stream().map(each -> each.blob(field)).toArray(Blobs[]::new);
    return new Blobs() {
      @Override
      public boolean isBlank() {
        return Arrays.stream(bySource).allMatch(Blobs::isBlank);
      }

      @Override
      public Numbers codes() {
        Numbers[] codes = new Numbers[bySource.length];
        long next = 0;
        for (int source = 0; source < codes.length; source++) {
          Numbers own = bySource[source].isBlank() ? new NumberBuffer() : bySource[source].codes();
          if (own == null) {
            return null;
          }
          codes[source] = own.plus(next);
          next = codes[source].greatest() + 1;
        }
        return selected(codes);
      }

      @Override
      public MemorySegment get(int row) {
        long entry = order.get(row);
        return bySource[(int) (entry >>> Integer.SIZE)].get((int) entry);
      }
    };
  }
}

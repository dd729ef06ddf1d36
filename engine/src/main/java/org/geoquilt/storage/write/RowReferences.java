package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
        long first = order.firstIfConsecutive(from, to);
        if (first != MergeOrder.MIXED) {
          bySource[(int) (first >>> Integer.SIZE)].copy(
              (int) first, (int) first + to - from, values, at);
          return;
        }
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
    if (from == to) {
      return;
    }
    Spans spans = Spans.of(bySource.length, entries, from, to);
    int[] firsts = spans.firsts;
    int[] ends = spans.ends;

    long spanned = spans.rows();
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

  /** For each source, the least span of its rows that holds all of some entries. */
  private static final class Spans {
    final int[] firsts;
    final int[] ends;

    private Spans(int sources) {
      firsts = new int[sources];
      ends = new int[sources];
    }

    /** It looks from either end, only until it has met every source. */
    static Spans of(int sources, long[] entries, int from, int to) {
      Spans spans = new Spans(sources);
      int present = 0;
      for (int i = to - 1; i >= from && present < sources; i--) {
        int source = (int) (entries[i] >>> Integer.SIZE);
        if (spans.ends[source] == 0) {
          spans.ends[source] = (int) entries[i] + 1;
          spans.firsts[source] = -1;
          present++;
        }
      }
      for (int i = from; present > 0; i++) {
        int source = (int) (entries[i] >>> Integer.SIZE);
        if (spans.firsts[source] < 0) {
          spans.firsts[source] = (int) entries[i];
          present--;
        }
      }
      return spans;
    }

    long rows() {
      return IntStream.range(0, ends.length)
          .mapToLong(source -> ends[source] - firsts[source])
          .sum();
    }
  }

  /** Reads each source's strings in one piece, and interleaves them. No source may have a gap. */
  private static byte[] interleave(Blobs[] bySource, Spans spans, long[] entries, int length) {
    long[][] lengths = new long[bySource.length][];
    byte[][] pieces = new byte[bySource.length][];
    for (int source = 0; source < bySource.length; source++) {
      int first = spans.firsts[source];
      int end = spans.ends[source];
      if (first < end) {
        lengths[source] = new long[end - first];
        bySource[source].copyLengths(first, end, lengths[source], 0);
        pieces[source] =
            bySource[source].concatenate(first, end, (int) Arrays.stream(lengths[source]).sum());
      }
    }
    byte[] bytes = new byte[length];
    int[] taken = new int[bySource.length];
    int at = 0;
    for (long entry : entries) {
      int source = (int) (entry >>> Integer.SIZE);
      int own = (int) lengths[source][(int) entry - spans.firsts[source]];
      System.arraycopy(pieces[source], taken[source], bytes, at, own);
      taken[source] += own;
      at += own;
    }
    return bytes;
  }

  private static Numbers lengthsOf(Blobs values) {
    return new Numbers() {
      @Override
      public long least() {
        return 0;
      }

      @Override
      public long greatest() {
        return Integer.MAX_VALUE;
      }

      @Override
      public long get(int row) {
        long[] length = new long[1];
        copy(row, row + 1, length, 0);
        return length[0];
      }

      @Override
      public void copy(int from, int to, long[] lengths, int at) {
        if (from < to) {
          values.copyLengths(from, to, lengths, at);
        }
      }
    };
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
    Numbers lengths =
        selected(Arrays.stream(bySource).map(RowReferences::lengthsOf).toArray(Numbers[]::new));
    return new Blobs() {
      @Override
      public boolean isBlank() {
        return Arrays.stream(bySource).allMatch(Blobs::isBlank);
      }

      @Override
      public void copyLengths(int from, int to, long[] into, int at) {
        lengths.copy(from, to, into, at);
      }

      @Override
      public byte[] concatenate(int from, int to, int length) {
        long[] entries = new long[to - from];
        order.entries.copy(from, to, entries, 0);
        Spans spans = Spans.of(bySource.length, entries, 0, entries.length);
        return spans.rows() == entries.length
            ? interleave(bySource, spans, entries, length)
            : Blobs.super.concatenate(from, to, length);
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

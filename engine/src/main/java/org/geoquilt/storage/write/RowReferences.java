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
        for (int first = from, end; first < to; first = end) {
          end = first + Math.min(to - first, Numbers.CHUNK - first % Numbers.CHUNK);
          MergeChunk chunk = order.chunkOf(first, end);
          if (chunk != null) {
            chunk.gather(bySource, values, at + first - from);
          } else {
            Numbers.super.copy(first, end, values, at + first - from);
          }
        }
      }
    };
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
        MergeChunk chunk = order.chunkOf(from, to);
        byte[] bytes = chunk == null ? null : chunk.concatenate(bySource, length);
        return bytes != null ? bytes : Blobs.super.concatenate(from, to, length);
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

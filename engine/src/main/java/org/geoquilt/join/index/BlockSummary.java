package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.RowBitmaps;

/**
 * An inverted index of a {@link JoinIndexBlock} of points: for each shape, the exact bitmap of the
 * points that it matches. Points are in curve order, so nearly all words of a bitmap are empty or
 * full, and only the others are stored.
 *
 * <pre>
 * bitmap = full:i64 partial:i64 word:i64*     a bit for each word of either kind, then the partial words
 * </pre>
 */
public final class BlockSummary {
  static final BlockSummary NONE = new BlockSummary(new int[0], new long[2]);

  /** For each shape, its row and then where its bitmap starts. */
  private final int[] shapes;

  /** The first is the union of the others. */
  private final long[] bitmaps;

  private BlockSummary(int[] shapes, long[] bitmaps) {
    this.shapes = shapes;
    this.bitmaps = bitmaps;
  }

  static BlockSummary of(JoinIndexBlock block) {
    Runs runs = new Runs(block);
    long[] rows = new long[BlockRows.WORDS];
    LongArrayList shapesAndLists = new LongArrayList();
    for (int list = 0; list < block.lists(); list++) {
      for (int entry = block.start(list); entry < block.start(list + 1); entry++) {
        shapesAndLists.add((long) block.shape(entry) << Integer.SIZE | list);
      }
      if (block.start(list) < block.start(list + 1)) {
        runs.addRowsOf(list, rows);
      }
    }
    LongArrayList bitmaps = new LongArrayList();
    drain(rows, bitmaps);
    long[] sorted = shapesAndLists.toLongArray();
    Arrays.sort(sorted);
    IntArrayList shapes = new IntArrayList();
    for (int i = 0; i < sorted.length; i++) {
      runs.addRowsOf((int) sorted[i], rows);
      int shape = (int) (sorted[i] >> Integer.SIZE);
      if (i + 1 == sorted.length || sorted[i + 1] >> Integer.SIZE != shape) {
        shapes.add(shape);
        shapes.add(bitmaps.size());
        drain(rows, bitmaps);
      }
    }
    return new BlockSummary(shapes.toIntArray(), bitmaps.toLongArray());
  }

  /** The runs of points that share a list, chained by list. A run is known by its end. */
  private static final class Runs {
    private final int[] lastOfList;
    private final int[] start = new int[BlockRows.SIZE + 1];
    private final int[] previous = new int[BlockRows.SIZE + 1];

    Runs(JoinIndexBlock block) {
      lastOfList = new int[block.lists()];
      int points = block.lists() == 1 ? BlockRows.SIZE : block.probes();
      for (int from = 0, to = 1; from < points; to++) {
        int list = block.listOf(from);
        if (to == points || block.listOf(to) != list) {
          start[to] = from;
          previous[to] = lastOfList[list];
          lastOfList[list] = to;
          from = to;
        }
      }
    }

    void addRowsOf(int list, long[] rows) {
      for (int end = lastOfList[list]; end > 0; end = previous[end]) {
        RowBitmaps.set(rows, start[end], end);
      }
    }
  }

  /** Appends the bitmap in its stored form, and clears it. */
  private static void drain(long[] rows, LongArrayList bitmaps) {
    int header = bitmaps.size();
    bitmaps.size(header + 2);
    long full = 0;
    long partial = 0;
    for (int word = 0; word < rows.length; word++) {
      if (rows[word] == -1) {
        full |= 1L << word;
      } else if (rows[word] != 0) {
        partial |= 1L << word;
        bitmaps.add(rows[word]);
      }
    }
    bitmaps.set(header, full);
    bitmaps.set(header + 1, partial);
    Arrays.fill(rows, 0);
  }

  /** Sets the bits of the points that match any shape. */
  public void addAll(long[] rows) {
    fill(addPartialWords(0, rows), rows);
  }

  /** Sets the bits of the points that match a live shape. */
  public void addLive(LiveRows live, long[] rows) {
    long full = 0;
    for (int i = 0; i < shapes.length; i += 2) {
      if (live.contains(shapes[i])) {
        full |= addPartialWords(shapes[i + 1], rows);
      }
    }
    fill(full, rows);
  }

  /** Returns which words are full. */
  private long addPartialWords(int bitmap, long[] rows) {
    int next = bitmap + 2;
    for (long partial = bitmaps[bitmap + 1]; partial != 0; partial &= partial - 1) {
      rows[Long.numberOfTrailingZeros(partial)] |= bitmaps[next++];
    }
    return bitmaps[bitmap];
  }

  private static void fill(long full, long[] rows) {
    for (int word = 0; word < BlockRows.WORDS; word++) {
      rows[word] |= -(full >>> word & 1);
    }
  }

  int shapes() {
    return shapes.length / 2;
  }

  /**
   * Adds the live pairs of the probes [from, to) shape by shape, and so reads nothing of a dead
   * one. Returns false, and adds nothing, unless the probes' rows strictly ascend.
   */
  boolean addPairs(int[] rows, int from, int to, int firstRow, LiveRows live, PairList pairs) {
    long[] selected = new long[BlockRows.WORDS];
    long bits = 0;
    for (int probe = from, last = -1; probe < to; probe++) {
      int offset = rows[probe] - firstRow;
      if (offset <= last) {
        return false;
      }
      // The word in hand stays in a register, so that no row waits for the last one's store.
      bits = (bits & (((offset ^ last) >>> 6) - 1L) >> (Long.SIZE - 1)) | 1L << offset;
      selected[offset >>> 6] = bits;
      last = offset;
    }
    int[] firstProbe = new int[BlockRows.WORDS];
    for (int word = 0, probe = from; word < firstProbe.length; word++) {
      firstProbe[word] = probe;
      probe += Long.bitCount(selected[word]);
    }
    for (int i = 0; i < shapes.length; i += 2) {
      if (live.contains(shapes[i])) {
        pairs.reserve(to - from);
        int end = addProbes(shapes[i + 1], selected, firstProbe, pairs.probes, pairs.size);
        Arrays.fill(pairs.rows, pairs.size, end, shapes[i]);
        pairs.size = end;
      }
    }
    return true;
  }

  /** Writes the probes of the selected rows that a bitmap has, and returns where they end. */
  private int addProbes(int bitmap, long[] selected, int[] firstProbe, int[] probes, int at) {
    long partial = bitmaps[bitmap + 1];
    int next = bitmap + 2;
    int end = at;
    for (long left = bitmaps[bitmap] | partial; left != 0; left &= left - 1) {
      int word = Long.numberOfTrailingZeros(left);
      long among = selected[word];
      long matched = (partial >>> word & 1) == 0 ? among : among & bitmaps[next++];
      while (matched != 0) {
        // Matched rows with no other selected row between them are consecutive probes.
        long before = (matched - 1) & ~matched;
        long others = among & ~matched & ~before;
        long run = matched & (others - 1) & ~others;
        int first = firstProbe[word] + Long.bitCount(among & before);
        int count = Long.bitCount(run);
        for (int i = 0; i < count; i++) {
          probes[end + i] = first + i;
        }
        end += count;
        matched ^= run;
      }
    }
    return end;
  }

  int bytes() {
    return 64 + Integer.BYTES * shapes.length + Long.BYTES * bitmaps.length;
  }
}

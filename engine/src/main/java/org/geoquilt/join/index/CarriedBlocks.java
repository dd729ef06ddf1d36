package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * Makes the blocks of a merged segment's join indexes from those of its sources, with no test of
 * geometry. A feed's point is merged about ten times, and so is still joined only once. For points
 * alone, whose matches do not depend on the segment that they are in.
 */
final class CarriedBlocks {
  /** The origins of a segment's rows take 8 bytes each, so a larger one is indexed anew. */
  static final int MOST_ROWS = 1 << 22;

  /** Gives a block of the index of one of the sources, or null if it cannot be had. */
  interface SourceBlocks {
    JoinIndexBlock get(int source, int block);
  }

  /** For each row, the source that has it, or -1 if none does; and its number there. */
  private final int[] sourceOfRow;

  private final int[] rowInSource;
  private final int sourceCount;

  /** Finds where each of the merged segment's rows came from. */
  CarriedBlocks(Segment merged, List<Segment> sources, Runnable checkpoint) {
    sourceCount = sources.size();
    sourceOfRow = new int[merged.rows()];
    rowInSource = new int[merged.rows()];
    // A merge keeps the order of rows, so each row is usually the next one of some source.
    int[] next = new int[sourceCount];
    for (int row = 0, last = 0; row < merged.rows(); row++) {
      if (row % (1 << JoinIndex.POINT_BLOCK_SHIFT) == 0) {
        checkpoint.run();
      }
      long id = merged.rowId(row);
      int found = -1;
      for (int tried = 0; tried < sourceCount && found < 0; tried++) {
        int source = (last + tried) % sourceCount;
        Segment segment = sources.get(source);
        found = next[source] < segment.rows() && segment.rowId(next[source]) == id ? source : -1;
      }
      for (int source = 0; source < sourceCount && found < 0; source++) {
        int there = SegmentIndex.find(sources.get(source), merged.homeKey(row), id);
        if (there >= 0) {
          found = source;
          next[source] = there;
        }
      }
      sourceOfRow[row] = found;
      if (found >= 0) {
        rowInSource[row] = next[found]++;
        last = found;
      }
    }
  }

  /** Returns a block of the merged segment's index, or null if some row's matches are unknown. */
  JoinIndexBlock make(int block, SourceBlocks blocks) {
    int first = block << JoinIndex.POINT_BLOCK_SHIFT;
    char[] listOfPoint =
        new char[Math.min(1 << JoinIndex.POINT_BLOCK_SHIFT, sourceOfRow.length - first)];
    Lists lists = new Lists();
    OpenBlock[] open = new OpenBlock[sourceCount];
    for (int point = 0; point < listOfPoint.length; point++) {
      int source = sourceOfRow[first + point];
      if (source < 0) {
        return null;
      }
      int number = rowInSource[first + point] >> JoinIndex.POINT_BLOCK_SHIFT;
      if (open[source] == null || open[source].number != number) {
        JoinIndexBlock pairs = blocks.get(source, number);
        if (pairs == null) {
          return null;
        }
        open[source] = new OpenBlock(number, pairs, new int[pairs.lists()]);
      }
      int offset = rowInSource[first + point] - (number << JoinIndex.POINT_BLOCK_SHIFT);
      listOfPoint[point] = (char) open[source].listIn(lists, offset);
    }
    return JoinIndexBlock.of(listOfPoint, lists.starts.toIntArray(), lists.shapes.toIntArray());
  }

  /** A source's block, and for each of its lists one more than its new number, or 0. */
  private record OpenBlock(int number, JoinIndexBlock pairs, int[] renumbered) {
    int listIn(Lists lists, int offset) {
      int list = pairs.listOf(offset);
      if (renumbered[list] == 0) {
        renumbered[list] = 1 + lists.numberOf(pairs, list);
      }
      return renumbered[list] - 1;
    }
  }

  /** The distinct lists of the new block. */
  private static final class Lists {
    final IntArrayList starts = IntArrayList.of(0);
    final IntArrayList shapes = new IntArrayList();
    private final Object2IntOpenHashMap<IntArrayList> numbers = new Object2IntOpenHashMap<>();

    Lists() {
      numbers.defaultReturnValue(-1);
    }

    int numberOf(JoinIndexBlock pairs, int list) {
      IntArrayList rows = new IntArrayList(pairs.start(list + 1) - pairs.start(list));
      for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
        rows.add(pairs.shape(entry));
      }
      int known = numbers.putIfAbsent(rows, numbers.size());
      if (known >= 0) {
        return known;
      }
      shapes.addAll(rows);
      starts.add(shapes.size());
      return numbers.size() - 1;
    }
  }
}

package org.geoquilt.scan;

import static org.geoquilt.scan.BlockRows.SIZE;
import static org.geoquilt.scan.BlockRows.WORDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.scan.PackedCondition.Field;
import org.geoquilt.scan.PackedCondition.Leaf;
import org.geoquilt.storage.PackedColumn.Lanes;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.Unpacking;

/**
 * Selection from sorted projections: finds a block's rows that pass a condition in copies of its
 * columns that are ordered by one of the condition's. The rows in a range of that key are
 * consecutive there, so the others are never read. See journal/packed-filters.md. For one thread.
 */
final class OrderedRows implements PackedCondition.Rows {
  /** Each range of the key costs a search and a few cache misses. */
  private static final int MOST_RANGES = 8;

  /** In words of 64 rows that the stored order could test meanwhile: what finding a range costs. */
  private static final int COST_OF_RANGE = 8;

  /** Where most of a block passes, the stored order is as quick. */
  private static final int MOST_WORDS = 40;

  /** A smaller segment is scanned in less time than its copies are looked up. */
  private static final int LEAST_SEGMENT_ROWS = 4 * SIZE;

  /** A block that lacks only so many rows, deleted ones say, is still read as a run. */
  private static final int MOST_HOLES = 64;

  private final TaskContext context;
  private final Segment segment;
  private final PackedCondition condition;
  private final List<Leaf> leaves = new ArrayList<>();

  /** The terms of the conjunction that an order could serve, and the chunk's order for each. */
  private final List<Leaf> keys = new ArrayList<>();

  private final SliceSearch[] searches;
  private final long[][] copies;
  private final long[] bitmap = new long[WORDS];
  private int chunk = -1;

  /** The place in {@link #keys} of the order that serves this chunk, or -1. */
  private int chosen;

  /** The position in the chunk that the bitmap begins at. */
  private int start;

  /** The selected positions in the chunk, unless they are consecutive from {@link #runStart}. */
  private int[] positions;

  private int runStart;

  /** Where the run had a row that is not wanted: its place, and the position that has taken it. */
  private final IntArrayList filledPlaces = new IntArrayList();

  private final IntArrayList fillingPositions = new IntArrayList();
  private final long[] fillingValues = new long[MOST_HOLES];
  private int work;

  OrderedRows(TaskContext context, Segment segment, PackedCondition condition) {
    this.context = context;
    this.segment = segment;
    this.condition = condition;
    condition.addLeavesTo(leaves);
    for (PackedCondition term : condition.conjuncts()) {
      if (term instanceof Leaf leaf && leaf.lanes.bits() > 1 && leaf.values.size() <= MOST_RANGES) {
        keys.add(leaf);
      }
    }
    searches = new SliceSearch[keys.size()];
    copies = new long[leaves.size()][];
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(PackedCondition other) {
    return condition == other;
  }

  /**
   * Writes the offsets of the wanted rows that pass, in any order, and returns their count; or -1
   * if the stored order must serve.
   */
  int select(int block, long[] wanted, int wantedRows, boolean anyOrder, int[] offsets) {
    work = wantedRows == SIZE ? WORDS : Bitmaps.occupiedWords(wanted, WORDS);
    if (keys.isEmpty()
        || !context.takesFastPath(work > COST_OF_RANGE && segment.rows() >= LEAST_SEGMENT_ROWS)) {
      work = 0;
      return -1;
    }
    int inChunk = block % OrderedChunk.BLOCKS;
    if (block / OrderedChunk.BLOCKS != chunk) {
      enter(block / OrderedChunk.BLOCKS, inChunk);
    }
    if (chosen < 0) {
      return -1;
    }
    Leaf key = keys.get(chosen);
    SliceSearch search = searches[chosen];
    BlockOrder order = search.chunk.order();
    long candidates = search.candidates(inChunk);
    if (!context.takesFastPath(isQuicker(key, Long.bitCount(candidates), anyOrder))
        || !findCopies()) {
      return -1;
    }
    search.prefetch(inChunk);
    int words = candidates == 0 ? 0 : testCandidates(key, search, inChunk);
    int count = Bitmaps.count(bitmap, words);
    if (count == 0) {
      return 0;
    }
    return collect(order, words, count, wanted, order.rowsOf(inChunk) - wantedRows, offsets);
  }

  /** After the stored order has served: pays towards an order that would have been quicker. */
  void missed(int wantedRows, int passed, boolean anyOrder) {
    if (work == 0 || chosen >= 0) {
      return;
    }
    int best = -1;
    for (int i = 0; best < 0; i++) {
      best = condition.conjuncts().get(i) instanceof Leaf leaf ? keys.indexOf(leaf) : -1;
    }
    Leaf key = keys.get(best);
    if (context.takesFastPath(isQuicker(key, 1 + passed * WORDS / wantedRows, anyOrder))) {
      searches[best].chunk.payForOrder(key.lanes, work);
      chosen = searches[best].chunk.order() == null ? -1 : best;
    }
  }

  /** Candidates that are not wanted are read in vain, and putting rows in order again costs too. */
  private boolean isQuicker(Leaf key, int candidateWords, boolean anyOrder) {
    int wasted = 3 * candidateWords * (WORDS - work) / WORDS + (anyOrder ? 0 : 3 * candidateWords);
    int cost = COST_OF_RANGE + (key.values.size() - 1) * COST_OF_RANGE / 2 + wasted;
    return candidateWords <= MOST_WORDS && cost <= work;
  }

  /** Of the orders that the chunk has, chooses the one with the fewest candidates in this block. */
  private void enter(int next, int inChunk) {
    chunk = next;
    chosen = -1;
    Arrays.fill(copies, null);
    int fewest = Integer.MAX_VALUE;
    for (int i = 0; i < searches.length; i++) {
      Leaf key = keys.get(i);
      searches[i] =
          new SliceSearch(new OrderedChunk(context, segment, chunk, key.field), key.values);
      if (searches[i].chunk.order() != null) {
        int words = Long.bitCount(searches[i].candidates(inChunk));
        chosen = words < fewest ? i : chosen;
        fewest = Math.min(fewest, words);
      }
    }
  }

  private boolean findCopies() {
    boolean hasAll = true;
    for (int i = 0; i < copies.length; i++) {
      if (copies[i] == null) {
        copies[i] = searches[chosen].chunk.copy(leaves.get(i).field, leaves.get(i).lanes, work);
        hasAll &= copies[i] != null;
      }
    }
    return hasAll;
  }

  /** Fills the bitmap from the first candidate word to the last, and returns its length. */
  @SuppressWarnings("ReferenceEquality")
  private int testCandidates(Leaf key, SliceSearch search, int inChunk) {
    long candidates = search.candidates(inChunk);
    int rows = search.chunk.order().rowsOf(inChunk);
    int first = Long.numberOfTrailingZeros(candidates);
    int end = Long.SIZE - Long.numberOfLeadingZeros(candidates);
    int words = end - first;
    start = inChunk * SIZE + first * Long.SIZE;
    for (int word = 0; word < words; word++) {
      bitmap[word] = -((candidates >>> (first + word)) & 1);
    }
    bitmap[words - 1] = -1L >>> Math.max(0, end * Long.SIZE - rows);
    long[] keyLanes = copies[leaves.indexOf(key)];
    for (long left = search.edges(inChunk) >>> first; left != 0; left &= left - 1) {
      int word = Long.numberOfTrailingZeros(left);
      key.matcher()
          .keep(keyLanes, (start / Long.SIZE + word) * key.lanes.bits(), bitmap, word, word + 1);
    }
    for (PackedCondition term : condition.conjuncts()) {
      if (term != key) {
        term.keep(this, bitmap, words);
      }
    }
    return words;
  }

  @Override
  public void keep(Leaf leaf, long[] rows, int words) {
    int at = start / Long.SIZE * leaf.lanes.bits();
    leaf.matcher().keep(copies[leaves.indexOf(leaf)], at, rows, 0, words);
  }

  /** Turns the bitmap into positions and offsets. So many of the block's rows are not wanted. */
  private int collect(
      BlockOrder order, int words, int count, long[] wanted, int holes, int[] offsets) {
    short[] sorted = order.offsets;
    filledPlaces.clear();
    fillingPositions.clear();
    runStart = holes <= MOST_HOLES ? Bitmaps.onlyRun(bitmap, words, count) : -1;
    if (runStart >= 0) {
      runStart += start;
      widen(sorted, runStart, count, offsets);
      return holes == 0 ? count : fillHoles(wanted, count, offsets);
    }
    positions = positions == null ? new int[offsets.length] : positions;
    Bitmaps.toOffsets(bitmap, words, start, positions);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int offset = sorted[positions[i]];
      positions[kept] = positions[i];
      offsets[kept] = offset;
      kept += bitOf(wanted, offset);
    }
    return kept;
  }

  private static int bitOf(long[] bitmap, int offset) {
    return (int) (bitmap[offset >>> 6] >>> offset) & 1;
  }

  /** Moves rows from the run's end to the places of unwanted ones, and returns its new length. */
  private int fillHoles(long[] wanted, int count, int[] offsets) {
    int end = count;
    for (int place = nextHole(wanted, offsets, 0, end); place < end; ) {
      end--;
      if (bitOf(wanted, offsets[end]) == 1) {
        offsets[place] = offsets[end];
        filledPlaces.add(place);
        fillingPositions.add(runStart + end);
        place = nextHole(wanted, offsets, place + 1, end);
      }
    }
    return end;
  }

  private static int nextHole(long[] wanted, int[] offsets, int from, int to) {
    for (int place = from; place < to; place++) {
      if (bitOf(wanted, offsets[place]) == 0) {
        return place;
      }
    }
    return to;
  }

  private static void widen(short[] sorted, int from, int count, int[] offsets) {
    for (int i = 0; i < count; i++) {
      offsets[i] = sorted[from + i];
    }
  }

  /** Keeps the selected rows at these ascending places. */
  void retain(int[] places) {
    positions =
        positions == null ? new int[Math.min(SIZE, segment.rows()) + Bitmaps.SLACK] : positions;
    for (int i = 0; i < places.length; i++) {
      positions[i] = runStart >= 0 ? runStart + places[i] : positions[places[i]];
    }
    for (int hole = 0; hole < filledPlaces.size(); hole++) {
      int kept = Arrays.binarySearch(places, filledPlaces.getInt(hole));
      if (kept >= 0) {
        positions[kept] = fillingPositions.getInt(hole);
      }
    }
    filledPlaces.clear();
    runStart = -1;
  }

  /** Writes a field's numbers at the selected rows. Returns false if it has no copy yet. */
  boolean read(Field field, Lanes lanes, int count, long[] values) {
    int bits = lanes.bits();
    // Each row may miss the cache in the segment, which costs as much as testing a word.
    int saved = Math.min(WORDS, count);
    long[] copy = bits == 0 ? null : searches[chosen].chunk.copy(field, lanes, saved);
    if (copy == null) {
      return false;
    }
    if (runStart >= 0) {
      Unpacking.unpack(lanes, copy, runStart, count, values, 0);
      Unpacking.pick(
          lanes, copy, fillingPositions.elements(), 0, filledPlaces.size(), fillingValues);
      for (int hole = 0; hole < filledPlaces.size(); hole++) {
        values[filledPlaces.getInt(hole)] = fillingValues[hole];
      }
    } else {
      Unpacking.pick(lanes, copy, positions, 0, count, values);
    }
    return true;
  }
}

package org.geoquilt.scan;

import static org.geoquilt.scan.BlockRows.SIZE;
import static org.geoquilt.scan.BlockRows.WORDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.scan.PackedCondition.Leaf;
import org.geoquilt.storage.Segment;

/**
 * A bitmap index scan: finds the rows that pass a condition from the {@link Postings} of one of its
 * terms, a span at a time. The other terms are tested on copies of their columns in the postings'
 * order, so no other row is read. See journal/packed-filters.md. For one thread.
 *
 * <p>Costs are counted in the words of 64 rows that could be tested in the stored order meanwhile.
 */
final class PostingsFilter implements PackedCondition.Rows {
  private static final int SPAN_BLOCKS = Postings.SPAN_ROWS / SIZE;
  private static final int MOST_RANGES = 32;
  private static final int COST_OF_RANGE = 24;

  /** What 64 postings cost. */
  private static final int COST_OF_WORD = 3;

  /** A smaller segment is scanned in less time than its postings are looked up. */
  private static final int LEAST_SEGMENT_ROWS = 8 * SIZE;

  private final TaskContext context;
  private final Segment segment;
  private final PackedCondition condition;
  private final List<Leaf> leaves = new ArrayList<>();

  /** The terms of the conjunction that postings could serve, and the chunk in hand for each. */
  private final List<Leaf> keys = new ArrayList<>();

  private final PostingsChunk[] chunks;
  private final long[][] copies;
  private int span = -1;

  /** The place in {@link #keys} of the one with the fewest postings in the span, or -1. */
  private int chosen;

  /** The first position and the end of each of its ranges, and what reading those costs. */
  private int[] slices;

  private int cost;

  /** What the stored order would have cost in this span so far, and in the one before. */
  private int work;

  private int lastWork;
  private boolean isSelected;

  /** Once the span is selected, a bit for each row that passes, and for each block that has any. */
  private long[] passing;

  private int passingBlocks;

  /** The positions in hand: the first, a bit for each, and a list of those that pass. */
  private int start;

  private long[] bitmap;
  private int[] positions;

  PostingsFilter(TaskContext context, Segment segment, PackedCondition condition) {
    this.context = context;
    this.segment = segment;
    this.condition = condition;
    condition.addLeavesTo(leaves);
    for (PackedCondition term : condition.conjuncts()) {
      if (term instanceof Leaf leaf
          && leaf.lanes.bits() > 1
          && leaf.values.size() <= MOST_RANGES
          && context.takesFastPath(segment.rows() >= LEAST_SEGMENT_ROWS)) {
        keys.add(leaf);
      }
    }
    chunks = new PostingsChunk[keys.size()];
    copies = new long[leaves.size()][];
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(PackedCondition other) {
    return condition == other;
  }

  /** Returns true if it is known already that no row of the block passes. */
  boolean skips(int block) {
    boolean isEmpty =
        isSelected
            && block / SPAN_BLOCKS == span
            && (passingBlocks >>> (block % SPAN_BLOCKS) & 1) == 0;
    work += isEmpty ? WORDS : 0;
    return isEmpty;
  }

  /**
   * Clears a block's rows that fail. Returns false, and clears none, if the stored order must
   * serve.
   */
  boolean narrow(int block, long[] wanted) {
    if (keys.isEmpty()) {
      return false;
    } else if (block / SPAN_BLOCKS != span) {
      enter(block);
    }
    work += Bitmaps.occupiedWords(wanted, WORDS);
    if (!isSelected
        && chosen >= 0
        && context.takesFastPath(cost <= Math.max(work, lastWork))
        && findCopies()) {
      selectSpan();
    }
    for (int word = 0, first = block % SPAN_BLOCKS * WORDS; isSelected && word < WORDS; word++) {
      wanted[word] &= passing[first + word];
    }
    return isSelected;
  }

  /**
   * Pays towards postings, if they would have beaten the stored order on so many words of a block.
   */
  void missed(int words, int wantedRows, int passedRows) {
    if (keys.isEmpty()) {
      return;
    }
    int best = -1;
    for (int i = 0; best < 0; i++) {
      best = condition.conjuncts().get(i) instanceof Leaf leaf ? keys.indexOf(leaf) : -1;
    }
    Leaf key = keys.get(best);
    int expected = costOf(key, (int) ((long) Postings.SPAN_ROWS * passedRows / wantedRows));
    if (chosen < 0 && context.takesFastPath(2 * expected <= SPAN_BLOCKS * words)) {
      chunks[best].payForPostings(key.lanes, words);
      choose();
    }
  }

  private static int costOf(Leaf key, int postings) {
    return COST_OF_RANGE * key.values.size() + COST_OF_WORD * postings / Long.SIZE;
  }

  private void enter(int block) {
    int chunk = block / PostingsChunk.BLOCKS;
    if (span < 0 || span * SPAN_BLOCKS / PostingsChunk.BLOCKS != chunk) {
      Arrays.setAll(chunks, i -> new PostingsChunk(context, segment, chunk, keys.get(i).field));
    }
    span = block / SPAN_BLOCKS;
    lastWork = work;
    work = 0;
    isSelected = false;
    choose();
  }

  private void choose() {
    chosen = -1;
    int inChunk = span % (PostingsChunk.BLOCKS / SPAN_BLOCKS);
    for (int i = 0; i < chunks.length; i++) {
      Postings postings = chunks[i].postings();
      if (postings == null) {
        continue;
      }
      ValueRanges values = keys.get(i).values;
      int[] found = new int[2 * values.size()];
      int count = 0;
      for (int range = 0; range < values.size(); range++) {
        found[2 * range] = postings.firstFrom(inChunk, values.low(range));
        found[2 * range + 1] = postings.firstAfter(inChunk, values.high(range));
        count += found[2 * range + 1] - found[2 * range];
      }
      if (chosen < 0 || costOf(keys.get(i), count) < cost) {
        chosen = i;
        slices = found;
        cost = costOf(keys.get(i), count);
      }
    }
  }

  private boolean findCopies() {
    boolean hasAll = true;
    for (int i = 0; i < copies.length; i++) {
      Leaf leaf = leaves.get(i);
      if (!leaf.equals(keys.get(chosen))) {
        copies[i] = chunks[chosen].copy(leaf.field, leaf.lanes, WORDS);
        hasAll &= copies[i] != null;
      }
    }
    return hasAll;
  }

  private void selectSpan() {
    if (passing == null) {
      passing = new long[SPAN_BLOCKS * WORDS];
      bitmap = new long[WORDS];
      positions = new int[SIZE + Bitmaps.SLACK];
    }
    for (; passingBlocks != 0; passingBlocks &= passingBlocks - 1) {
      int first = Integer.numberOfTrailingZeros(passingBlocks) * WORDS;
      Arrays.fill(passing, first, first + WORDS, 0);
    }
    for (int i = 0; i < slices.length; i += 2) {
      for (int from = slices[i]; from < slices[i + 1]; from = start + SIZE) {
        start = from & -Long.SIZE;
        selectPositions(from - start, Math.min(SIZE, slices[i + 1] - start));
      }
    }
    isSelected = true;
  }

  /** Marks the rows that pass among the positions [from, to), which count from {@link #start}. */
  private void selectPositions(int from, int to) {
    int words = Bitmaps.fill(bitmap, from, to);
    for (PackedCondition term : condition.conjuncts()) {
      if (!term.equals(keys.get(chosen)) && Bitmaps.count(bitmap, words) > 0) {
        term.keep(this, bitmap, words);
      }
    }
    int count = Bitmaps.toOffsets(bitmap, words, start, positions);
    char[] offsets = chunks[chosen].postings().offsets;
    int blocks = passingBlocks;
    for (int i = 0; i < count; i++) {
      int offset = offsets[positions[i]];
      passing[offset >>> 6] |= 1L << offset;
      blocks |= 1 << (offset / SIZE);
    }
    passingBlocks = blocks;
  }

  @Override
  public void keep(Leaf leaf, long[] rows, int words) {
    int at = start / Long.SIZE * leaf.lanes.bits();
    leaf.matcher().keep(copies[leaves.indexOf(leaf)], at, rows, 0, words);
  }
}

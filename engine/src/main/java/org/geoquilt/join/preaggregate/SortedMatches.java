package org.geoquilt.join.preaggregate;

import com.google.common.primitives.Booleans;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.join.probe.JoinIndexLookup;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.GroupJoin;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.SegmentScan;

/**
 * The matches of one block's selected points along one arm of a {@link GroupJoin}. Points with the
 * same lists in the join indexes share a <em>match set</em>, which is looked up and sorted once.
 * The shapes that pass a point's comparisons are then a range of its set's <em>entries</em>, and
 * are found by binary search.
 */
final class SortedMatches {
  /** No value exceeds this in magnitude, so the difference of any two fits in a long. */
  static final long VALUE_LIMIT = 1L << 61;

  private static final int MOST_ENTRIES = 1 << 18;

  /** A run is quicker to compare with each of so few entries than its points are to search them. */
  private static final int FEW_ENTRIES = 12;

  /** The entries of each selected point are [from, to). */
  final int[] from = new int[BlockRows.SIZE];

  final int[] to = new int[BlockRows.SIZE];

  private final GroupJoin.Arm arm;
  private final List<Evaluator> shapeValues;
  private final List<Evaluator> pointValues;
  private final PairList scratch = new PairList();
  private final IntArrayList representatives = new IntArrayList();
  private final Int2IntOpenHashMap setOfKey = new Int2IntOpenHashMap();

  // Neighbouring points with the same set are a run.
  private final char[] runStarts = new char[BlockRows.SIZE + 1];
  private final char[] setOfRun = new char[BlockRows.SIZE];
  private int runs;

  private SegmentScan scan;
  private List<IndexedSplit> sides;

  /** Each set's first entry, and then the number of entries. */
  private int[] starts;

  /** Each of the arm's values, by entry. */
  private long[][] values;

  SortedMatches(GroupJoin.Arm arm) {
    this.arm = arm;
    shapeValues = arm.values().stream().map(ExpressionCompiler::compile).toList();
    pointValues =
        arm.bounds().stream().map(bound -> ExpressionCompiler.compile(bound.point())).toList();
  }

  void startSegment(SegmentScan points, List<IndexedSplit> indexed) {
    scan = points;
    sides = indexed;
  }

  int[] starts() {
    return starts;
  }

  long[] values(int value) {
    return values[value];
  }

  /** Returns the most rows that the join makes of one point, or 1 if that is more. */
  int depth() {
    int depth = 1;
    for (int set = 1; set < starts.length; set++) {
      depth = Math.max(depth, starts[set] - starts[set - 1]);
    }
    return depth;
  }

  /** Finds each point's entries. Returns false if the block must be joined pair by pair. */
  boolean find(int block, int[] offsets, Batch points) {
    int count = points.size();
    if (!findSets(block, offsets, count) || !readSets()) {
      return false;
    }
    for (int run = 0; run < runs; run++) {
      Arrays.fill(from, runStarts[run], runStarts[run + 1], starts[setOfRun[run]]);
      Arrays.fill(to, runStarts[run], runStarts[run + 1], starts[setOfRun[run] + 1]);
    }
    for (int bound = 0; bound < pointValues.size(); bound++) {
      LongVector limits = (LongVector) pointValues.get(bound).evaluate(points).flat();
      if (!areInRange(limits.values())) {
        return false;
      }
      narrow(arm.bounds().get(bound), limits);
    }
    return true;
  }

  /**
   * Gives each point a key whose digits are its lists in the indexes, and numbers those keys.
   * Returns false if an index lacks the block, or if segments overlap so that equal lists prove
   * nothing.
   */
  private boolean findSets(int block, int[] offsets, int count) {
    int[] keys = from;
    Arrays.fill(keys, 0, count, 0);
    int bound = 1;
    for (IndexedSplit side : sides) {
      JoinIndexBlock lists = side.lookup().block(block, count);
      if (lists == null || (!lists.isEmpty() && !ShapeCodes.hasOwnPairs(side.shapes()))) {
        return false;
      } else if (lists.lists() > 1) {
        if ((long) bound * lists.lists() > Integer.MAX_VALUE
            || !side.lookup().context().takesFastPath(true)) {
          numberSets(keys, block, offsets, count);
          for (int run = 0; run < runs; run++) {
            Arrays.fill(keys, runStarts[run], runStarts[run + 1], setOfRun[run]);
          }
          bound = representatives.size();
        }
        lists.addLists(offsets, count, bound, keys);
        bound *= lists.lists();
      }
    }
    numberSets(keys, block, offsets, count);
    return true;
  }

  /** Finds the runs of equal keys, and a point of each set. */
  private void numberSets(int[] keys, int block, int[] offsets, int count) {
    setOfKey.clear();
    representatives.clear();
    runs = 0;
    for (int row = 0; row < count; row = runStarts[runs]) {
      int set = setOfKey.getOrDefault(keys[row], representatives.size());
      if (set == representatives.size()) {
        setOfKey.put(keys[row], set);
        representatives.add(block * BlockRows.SIZE + offsets[row]);
      }
      setOfRun[runs++] = (char) set;
      runStarts[runs] = (char) RowNumbers.runEnd(keys, row, count);
    }
  }

  /** Joins the sets' representatives, and sorts the shapes of each by the first value. */
  private boolean readSets() {
    IntArrayList setOfPair = new IntArrayList();
    List<LongArrayList> read = shapeValues.stream().map(_ -> new LongArrayList()).toList();
    JoinIndexLookup lookup =
        new JoinIndexLookup(scan.geometry(representatives.toIntArray()), sides, scratch);
    for (Iterator<Matches> found = lookup.find(); found.hasNext(); ) {
      for (Iterator<CandidatePairs> pairs = found.next().expand(); pairs.hasNext(); ) {
        if (!readPairs(pairs.next(), setOfPair, read)) {
          return false;
        }
      }
    }
    starts = new int[representatives.size() + 1];
    int[] sets = setOfPair.elements();
    for (int pair = 0; pair < setOfPair.size(); pair++) {
      starts[sets[pair] + 1]++;
    }
    for (int set = 1; set < starts.length; set++) {
      starts[set] += starts[set - 1];
    }
    return lookup.unindexed().length == 0 && (read.isEmpty() || sort(sets, read));
  }

  /** A shape with a NULL in a comparison is left out. Returns false for one with another NULL. */
  private boolean readPairs(
      CandidatePairs pairs, IntArrayList setOfPair, List<LongArrayList> read) {
    if (pairs.size() == 0 || setOfPair.size() + pairs.size() > MOST_ENTRIES) {
      return pairs.size() == 0;
    }
    List<LongVector> columns =
        shapeValues.stream()
            .map(value -> (LongVector) value.evaluate(pairs.rightRows()).flat())
            .toList();
    int[] sets = pairs.left();
    int[] shapes = pairs.right();
    if (columns.stream().anyMatch(column -> column.nulls() != null)) {
      int[] comparable =
          IntStream.range(0, pairs.size())
              .filter(
                  pair ->
                      arm.bounds().stream()
                          .noneMatch(
                              bound -> columns.get(bound.value()).isNull(pairs.right()[pair])))
              .toArray();
      sets = RowNumbers.take(sets, comparable);
      shapes = RowNumbers.take(shapes, comparable);
    }
    for (int value = 0; value < columns.size(); value++) {
      LongVector taken = columns.get(value).take(shapes);
      if (!areInRange(taken.values())
          || (taken.nulls() != null && Booleans.contains(taken.nulls(), true))) {
        return false;
      }
      read.get(value).addElements(setOfPair.size(), taken.values());
    }
    setOfPair.addElements(setOfPair.size(), sets);
    return true;
  }

  private static boolean areInRange(long[] values) {
    long bits = 0;
    for (long value : values) {
      bits |= value + VALUE_LIMIT;
    }
    return Long.compareUnsigned(bits, 2 * VALUE_LIMIT) < 0;
  }

  /** Returns whether one order suits all comparisons, as it does a day and the day a year later. */
  private boolean sort(int[] setOfPair, List<LongArrayList> read) {
    int[] order = new int[starts[starts.length - 1]];
    int[] next = starts.clone();
    for (int pair = 0; pair < order.length; pair++) {
      order[next[setOfPair[pair]]++] = pair;
    }
    for (int set = 1; set < starts.length && !pointValues.isEmpty(); set++) {
      LongArrays.quickSortIndirect(order, read.getFirst().elements(), starts[set - 1], starts[set]);
    }
    values =
        read.stream()
            .map(column -> new LongVector(column.elements()).take(order).values())
            .toArray(long[][]::new);
    return arm.bounds().stream()
        .allMatch(bound -> bound.value() == 0 || ascends(values[bound.value()]));
  }

  private boolean ascends(long[] column) {
    for (int set = 1; set < starts.length; set++) {
      for (int entry = starts[set - 1] + 1; entry < starts[set]; entry++) {
        if (column[entry - 1] > column[entry]) {
          return false;
        }
      }
    }
    return true;
  }

  private void narrow(GroupJoin.Bound bound, LongVector points) {
    long[] sorted = values[bound.value()];
    long[] limits = points.values();
    int[] moved = bound.isUpper() ? to : from;
    int pastEqual = bound.isUpper() == bound.isInclusive() ? 1 : 0;
    for (int run = 0; run < runs; run++) {
      int start = starts[setOfRun[run]];
      int end = starts[setOfRun[run] + 1];
      if (end - start <= FEW_ENTRIES && pointValues.size() == 1) {
        Arrays.fill(moved, runStarts[run], runStarts[run + 1], start);
        for (int entry = start; entry < end; entry++) {
          countAbove(sorted[entry] - pastEqual, limits, runStarts[run], runStarts[run + 1], moved);
        }
      } else {
        for (int row = runStarts[run]; row < runStarts[run + 1]; row++) {
          moved[row] = lowerBound(sorted, from[row], to[row], limits[row] + pastEqual);
        }
      }
    }
    for (int row = 0; points.nulls() != null && row < limits.length; row++) {
      to[row] = points.isNull(row) ? from[row] : to[row];
    }
  }

  private static void countAbove(long value, long[] limits, int first, int end, int[] counts) {
    for (int row = first; row < end; row++) {
      counts[row] += (int) ((value - limits[row]) >>> (Long.SIZE - 1));
    }
  }

  /**
   * Returns the first place in [start, end] whose value is not below the limit. No branch reads a
   * value.
   */
  private static int lowerBound(long[] sorted, int start, int end, long limit) {
    int place = start;
    for (int left = end - start; left > 0; left >>= 1) {
      int step = (left + 1) >> 1;
      place += step & (int) ((sorted[place + step - 1] - limit) >> (Long.SIZE - 1));
    }
    return place;
  }

  /** Multiplies each point's weight by the number of rows that the join makes of it. */
  void multiply(long[] weights, int count) {
    JoinKind kind = arm.edge().kind();
    int forEachMatch = kind.outputsRight() ? 1 : 0;
    int ifAny = kind == JoinKind.SEMI ? 1 : 0;
    int ifNone = arm.edge().needsMatch() ? 0 : 1;
    for (int row = 0; row < count; row++) {
      int matches = to[row] - from[row];
      int none = (matches - 1) >>> (Integer.SIZE - 1);
      int rows = forEachMatch * matches + ifAny + (ifNone - ifAny) * none;
      weights[row] *= rows;
    }
  }
}

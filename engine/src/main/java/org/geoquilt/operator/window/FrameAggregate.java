package org.geoquilt.operator.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.aggregate.Accumulator;
import org.geoquilt.operator.aggregate.AccumulatorInput;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.WindowCall;
import org.geoquilt.runtime.HeapGuard;

/**
 * An aggregate over each row's frame, as a grouping in which each distinct frame is a group. A
 * short frame is given its rows. A long one is given a <em>prefix</em>, which is the state of a
 * running value that is saved every few rows, and the rows after that. If a long frame's start
 * moves, it is also given a <em>suffix</em> of the rows before the running value's first, as in the
 * two-stacks algorithm. Only an aggregate that depends on the order of its rows must begin afresh
 * for each start.
 */
final class FrameAggregate implements WindowFunction {
  private static final int MOST_ROWS_AFTER_PREFIX = 16;
  private static final int MOST_ROWS_WITHOUT_PREFIX = 64;

  private static final int MOST_SUFFIXES = 1 << 15;

  /** For states that grow with their frames, such as arrays. */
  private static final long MOST_BYTES_AT_ONCE = 1 << 20;

  private final int index;
  private final WindowCall call;
  private final SortedPartitions source;
  private final List<Type> rowTypes;
  private final Runnable checkpoint;

  /** The columns that the call reads, and the call over just those. */
  private final List<Integer> columns;

  private final AggregateCall function;
  private final AccumulatorInput feed;
  private final FrameBound start;
  private final FrameBound end;
  private final HeapGuard guard = new HeapGuard();
  private Accumulator running;
  private int runningStart = -1;
  private int runningEnd;
  private Batch prefix;
  private long prefixBytes;

  /** The states of the last 1, 2, ... blocks of rows before the running value's first. */
  private final List<Batch> suffixes = new ArrayList<>();

  private int blockRows;
  private int suffixEnd = -1;

  /** The last frame's bounds and result, which the next rows may share. */
  private int lastStart = -1;

  private int lastEnd;
  private Batch lastResult;

  FrameAggregate(int index, SortedPartitions source, Runnable checkpoint) {
    this.index = index;
    this.call = source.window.calls().get(index);
    this.source = source;
    this.checkpoint = checkpoint;
    this.columns = call.function().columns();
    this.function = call.function().renumber(columns::indexOf);
    this.rowTypes = columns.stream().map(source.window.input().types()::get).toList();
    this.feed = new AccumulatorInput(function);
    this.start = FrameBound.start(call, source);
    this.end = FrameBound.end(call, source);
  }

  @Override
  public Vector results(int from, int to) {
    List<Batch> parts = new ArrayList<>();
    if (lastResult != null) {
      parts.add(lastResult);
    }
    int count = parts.size();
    int[] frameOfRow = new int[to - from];
    Frames frames = new Frames();
    for (int row = from; row < to; row++) {
      int first = start.at(row);
      int after = Math.max(first, end.at(row));
      if (first != lastStart || after != lastEnd) {
        lastStart = first;
        lastEnd = after;
        if (frames.bytes > MOST_BYTES_AT_ONCE) {
          parts.add(frames.results());
          frames = new Frames();
        }
        frames.add(first, after);
        count++;
      }
      frameOfRow[row - from] = count - 1;
    }
    parts.add(frames.results());
    Batch results = Batch.concat(List.of(function.type()), parts);
    lastResult = results.slice(count - 1, count);
    return results.column(0).take(frameOfRow);
  }

  private Accumulator newAccumulator(int groups) {
    Accumulator accumulator = Accumulators.of(function, rowTypes, false, checkpoint);
    accumulator.grow(groups);
    return accumulator;
  }

  /** Brings the prefix near enough to the end of a frame. */
  private void extendPrefix(int first, int after, boolean carried) {
    boolean restarts = first != runningStart;
    if (restarts) {
      running = newAccumulator(1);
      runningStart = first;
      runningEnd = carried ? source.firstOwn() : first;
      if (carried) {
        mergeAll(source.before.states().get(index), 0, running);
      }
    }
    if (restarts || after - runningEnd > MOST_ROWS_AFTER_PREFIX) {
      while (runningEnd < after) {
        checkpoint.run();
        int[] rows =
            RowNumbers.range(
                runningEnd, (int) Math.min(after, (long) runningEnd + Batch.TARGET_ROWS));
        feed.add(source.rows.take(columns, rows), new int[rows.length], running);
        runningEnd += rows.length;
      }
      prefix = new Batch(1, running.states(0, 1));
      prefixBytes = running.bytes();
    }
  }

  private void saveSuffixes(int first, int after) {
    suffixes.clear();
    suffixEnd = after;
    blockRows = Math.max(MOST_ROWS_AFTER_PREFIX, (after - first) / MOST_SUFFIXES);
    Accumulator suffix = newAccumulator(1);
    for (int to = after; to - blockRows >= first; to -= blockRows) {
      checkpoint.run();
      feed.add(
          source.rows.take(columns, RowNumbers.range(to - blockRows, to)),
          new int[blockRows],
          suffix);
      suffixes.add(new Batch(1, suffix.states(0, 1)));
    }
  }

  private static void mergeAll(Batch states, int group, Accumulator accumulator) {
    int[] groups = new int[states.size()];
    Arrays.fill(groups, group);
    accumulator.merge(groups, states.columns());
  }

  /** Saved states, each for some frames in a row. */
  private static final class SharedStates {
    private final List<Batch> states = new ArrayList<>();
    private final IntArrayList frames = new IntArrayList();
    private final IntArrayList stateOfEach = new IntArrayList();

    @SuppressWarnings("ReferenceEquality") // The same saved state, not merely an equal one.
    void add(int frame, Batch state) {
      if (states.isEmpty() || states.getLast() != state) {
        states.add(state);
      }
      frames.add(frame);
      stateOfEach.add(states.size() - 1);
    }

    void mergeInto(Accumulator totals) {
      Batch each = Batch.concat(totals.stateTypes(), states).take(stateOfEach.toIntArray());
      totals.merge(frames.toIntArray(), each.columns());
    }
  }

  /** Some frames, to be computed together. */
  private final class Frames {
    private final SharedStates ofPrefixes = new SharedStates();
    private final SharedStates ofSuffixes = new SharedStates();
    private final IntArrayList framesCarriedOn = new IntArrayList();

    /** Each is a frame, a first row and the row after the last. */
    private final IntArrayList runs = new IntArrayList();

    private int rowCount;
    private int count;
    private long bytes;

    void add(int first, int after) {
      boolean fromStart = call.start() == WindowCall.UNBOUNDED_PRECEDING;
      boolean carriedIn = fromStart && first == 0 && source.before.rows() > 0;
      boolean carriedOn =
          after == source.rows.size()
              && source.after.rows() > 0
              && call.end() == WindowCall.UNBOUNDED_FOLLOWING;
      int to = carriedOn ? source.ownEnd() : after;
      int from = first;
      if (carriedIn || to - first > MOST_ROWS_WITHOUT_PREFIX) {
        boolean slides = !fromStart && AggregateSignature.isOrderInsensitive(function.function());
        extendPrefix(slides ? addSuffix(first, to) : first, to, carriedIn);
        ofPrefixes.add(count, prefix);
        bytes += prefixBytes;
        from = runningEnd;
      }
      addRows(from, to);
      if (carriedOn) {
        framesCarriedOn.add(count);
      }
      count++;
    }

    /** Gives the frame its rows up to the one that this returns. */
    private int addSuffix(int first, int after) {
      if (first > suffixEnd) {
        saveSuffixes(first, after);
      }
      int blocks = (suffixEnd - first) / blockRows;
      if (blocks > 0) {
        ofSuffixes.add(count, suffixes.get(blocks - 1));
      }
      addRows(first, suffixEnd - blocks * blockRows);
      return suffixEnd;
    }

    private void addRows(int from, int to) {
      if (from < to) {
        runs.add(count);
        runs.add(from);
        runs.add(to);
        rowCount += to - from;
        bytes += (long) Long.BYTES * (to - from);
      }
    }

    Batch results() {
      checkpoint.run();
      int[] rows = new int[rowCount];
      int[] frameOfRow = new int[rowCount];
      for (int run = 0, next = 0; run < runs.size(); run += 3) {
        for (int row = runs.getInt(run + 1), to = runs.getInt(run + 2); row < to; row++) {
          rows[next] = row;
          frameOfRow[next++] = runs.getInt(run);
        }
      }
      Accumulator frames = newAccumulator(count);
      ofSuffixes.mergeInto(frames);
      ofPrefixes.mergeInto(frames);
      feed.add(source.rows.take(columns, rows), frameOfRow, frames);
      framesCarriedOn.forEach(frame -> mergeAll(source.after.states().get(index), frame, frames));
      Batch results = new Batch(count, List.of(frames.results(0, count)));
      guard.took(HeapSize.of(results));
      return results;
    }
  }
}

package org.geoquilt.storage.write;

import static org.geoquilt.storage.Segment.RUN_ROWS;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Grid;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/** A segment that may have bad blocks, and in which rows are found by their ids. For one thread. */
final class DamagedCopy {
  /** In place of a row's number: the file does not have it. */
  static final int ABSENT = -1;

  /** In place of a row's number: it may be one of those whose ids are lost. */
  static final int UNKNOWN = -2;

  final SegmentFile file;
  private final IntFunction<Optional<Long>> inferId;

  /** This is the same file, read without its checksums. It is null unless guesses are wanted. */
  private final SegmentFile unchecked;

  /** The function is asked for the id of a row, if that lies in a bad block. */
  DamagedCopy(SegmentFile file, SegmentFile unchecked, IntFunction<Optional<Long>> inferId) {
    this.unchecked = unchecked;

    this.file = file;

    this.inferId = inferId;
  }

  /** Whether two files of one table have the same rows wherever both cover. */
  static boolean haveSameRows(SegmentFile one, SegmentFile other) {
    Optional<LayerHeader> layer = one.schema().layer();
    return one.identity().equals(other.identity())
        || (layer.filter(header -> header.oldest() <= header.through()).isPresent()
            && layer.equals(other.schema().layer()));
  }

  /** Empty if the read needs a bad block. */
  static <T> Optional<T> tryRead(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** What a bad block seems to say, if guesses are wanted and it makes any sense. */
  <T> Optional<T> guess(Function<SegmentFields, T> read) {
    return unchecked == null ? Optional.empty() : tryRead(() -> read.apply(unchecked.fields()));
  }

  Optional<Long> rowId(int row) {
    return tryRead(() -> file.rowId(row))
        .or(() -> inferId.apply(row))
        .or(() -> guess(fields -> fields.number(SegmentFields.ROW_ID).get(row)));
  }

  int runs() {
    return Math.ceilDiv(file.rows(), RUN_ROWS);
  }

  /** No row from this run on has a lower home key. */
  long keyFrom(int run) {
    return tryRead(() -> file.runKey(run)).orElse(0L);
  }

  /** No row before this run has a higher home key. */
  long keyBefore(int run) {
    return run >= runs() ? Grid.KEY_LIMIT : tryRead(() -> file.runKey(run)).orElse(Grid.KEY_LIMIT);
  }

  /**
   * Finds rows whose home keys lie in [low, high].
   *
   * @param places for each of their ids, where in {@code found} its row's number goes
   */
  void find(Long2IntMap places, long low, long high, int[] found) {
    int first = Math.max(0, firstRun(run -> keyBefore(run) >= low) - 1);
    long end = Math.min(file.rows(), (long) RUN_ROWS * firstRun(run -> keyFrom(run) > high));
    boolean complete = true;
    Arrays.fill(found, ABSENT);
    for (int row = first * RUN_ROWS; row < end; row++) {
      Optional<Long> id = rowId(row);
      complete &= id.isPresent();
      if (id.isPresent() && places.containsKey((long) id.get())) {
        found[places.get((long) id.get())] = row;
      }
    }
    if (!complete) {
      Arrays.setAll(found, place -> found[place] == ABSENT ? UNKNOWN : found[place]);
    }
  }

  /** Bisection: a run that passes the test, or the end, and whose predecessor does not. */
  private int firstRun(IntPredicate test) {
    int from = 0;
    for (int to = runs(); from < to; ) {
      int middle = (from + to) >>> 1;
      if (test.test(middle)) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }
}

package org.geoquilt.storage.write;

import static org.geoquilt.storage.Segment.RUN_ROWS;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Grid;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/** A segment that may have bad blocks, and in which rows are found by their ids. For one thread. */
final class DamagedCopy {
  /** In place of a row's number: the file does not have it. */
  static final int ABSENT = -1;

  /** In place of a row's number: it may be one of those whose ids are lost. */
  static final int UNKNOWN = -2;

  private static final int SAMPLED_ROWS = 256;

  final SegmentFile file;
  private final Map<SegmentFile, Boolean> likenesses = new HashMap<>();
  private final IntFunction<Optional<Long>> inferId;

  /** This is the same file, read without its checksums. It is null unless guesses are wanted. */
  private final SegmentFile unchecked;

  /** The function is asked for the id of a row, if that lies in a bad block. */
  DamagedCopy(SegmentFile file, SegmentFile unchecked, IntFunction<Optional<Long>> inferId) {
    this.unchecked = unchecked;

    this.file = file;

    this.inferId = inferId;
  }

  /**
   * Whether the two files may be taken to have the same rows wherever both cover. Merged files with
   * one header need not: either may be an archive, or have left more deleted rows to one. So a
   * likeness is enough only where guesses are wanted, since the original checksums then judge the
   * result.
   */
  boolean isReplicaOf(SegmentFile other) {
    return file.identity().equals(other.identity())
        || (unchecked != null && likenesses.computeIfAbsent(other, this::seemsToHaveRowsOf));
  }

  /** Whether the other file is of the same layer, and lacks none of a sample of this one's rows. */
  private boolean seemsToHaveRowsOf(SegmentFile other) {
    DamagedCopy searched = new DamagedCopy(other, null, _ -> Optional.empty());
    return file.schema().layer().isPresent()
        && file.schema().layer().equals(other.schema().layer())
        && IntStream.iterate(
                0, row -> row < file.rows(), row -> row + 1 + file.rows() / SAMPLED_ROWS)
            .noneMatch(
                row ->
                    tryRead(() -> searched.lacks(file.rowId(row), file.homeKey(row)))
                        .orElse(false));
  }

  private boolean lacks(long rowId, long homeKey) {
    int[] found = new int[1];
    find(Long2IntMaps.singleton(rowId, 0), homeKey, homeKey, found);
    return found[0] == ABSENT && file.coverage().contains(homeKey);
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

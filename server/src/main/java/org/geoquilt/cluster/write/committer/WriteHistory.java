package org.geoquilt.cluster.write.committer;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A sliding window for optimistic validation: the values that the latest commits to one table
 * wrote, such as the ids of deleted rows. It knows only the commits that it is told of, so any
 * other commit empties it.
 *
 * @param <S> names a state of the table; later states are greater
 */
final class WriteHistory<S extends Comparable<S>> {
  /** What the window knows of some values. */
  enum Finding {
    UNTOUCHED,
    WRITTEN,
    UNKNOWN
  }

  private record Commit<S>(S after, long[] values) {}

  private final Deque<Commit<S>> commits = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<S> lastWritten = new Long2ObjectOpenHashMap<>();
  private S oldest;
  private S newest;
  private long size;

  WriteHistory(S state) {
    oldest = state;
    newest = state;
  }

  /** Says which state the table has now. */
  void observe(S state) {
    if (!state.equals(newest)) {
      trimTo(0);
      oldest = state;
      newest = state;
    }
  }

  /** Adds the commit that followed the last observed state. */
  void add(S after, long[] values) {
    newest = after;
    if (values.length > 0) {
      commits.add(new Commit<>(after, values));
      size += values.length;
      for (long value : values) {
        lastWritten.put(value, after);
      }
    }
  }

  /** Tells whether a commit after that state has written one of the values. */
  Finding since(S seen, long[] values) {
    for (long value : values) {
      S written = lastWritten.get(value);
      if (written != null && written.compareTo(seen) > 0) {
        return Finding.WRITTEN;
      }
    }
    boolean covered = seen.compareTo(oldest) >= 0 && seen.compareTo(newest) <= 0;
    return covered || values.length == 0 ? Finding.UNTOUCHED : Finding.UNKNOWN;
  }

  /** How many values it holds. */
  long size() {
    return size;
  }

  /** Forgets the oldest commits, until it holds at most so many values. */
  void trimTo(long limit) {
    while (size > limit) {
      Commit<S> first = commits.remove();
      for (long value : first.values()) {
        lastWritten.remove(value, first.after());
      }
      size -= first.values().length;
      oldest = first.after();
    }
  }
}

package org.geoquilt.session;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.SessionMemory;

/** A stack of mementos: a block's savepoints. A name means the latest that has it. */
final class Savepoints {
  private static final int MAX_OPEN = 100_000;

  /** Some drivers release none, so only so many of the first and of the last keep their state. */
  private static final int KEPT_AT_EACH_END = 500;

  /** So many between them are kept too, if no later one has taken their name, as a driver's do. */
  private static final int KEPT_BETWEEN = 1000;

  private static final long NAME_BYTES = 128;
  private static final long STATE_BYTES = 512;

  private record Entry(
      String name, Runnable undo, Runnable onRelease, Runnable onError, long bytes) {}

  private final List<Entry> open = new ArrayList<>();
  private final BitSet keptBetween = new BitSet();
  private final SessionMemory memory;
  private long bytes;

  Savepoints(SessionMemory memory) {
    this.memory = memory;
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  /** The bytes are those of the state that it alone keeps, beyond the usual. */
  void add(String name, Runnable undo, Runnable onRelease, Runnable onError, long ownBytes) {
    if (open.size() >= MAX_OPEN) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "more than " + MAX_OPEN + " savepoints are open");
    }
    int buried = open.size() - KEPT_AT_EACH_END;
    if (buried >= KEPT_AT_EACH_END && !tryToKeep(buried)) {
      Entry full = open.get(buried);
      Entry bare =
          new Entry(full.name(), Savepoints::refuse, full.onRelease(), full.onError(), NAME_BYTES);
      count(bare.bytes() - open.set(buried, bare).bytes());
    }
    Entry entry = new Entry(name, undo, onRelease, onError, NAME_BYTES + STATE_BYTES + ownBytes);
    count(entry.bytes());
    open.add(entry);
  }

  private boolean tryToKeep(int index) {
    String name = open.get(index).name();
    if (keptBetween.cardinality() < KEPT_BETWEEN
        && open.subList(index + 1, open.size()).stream().map(Entry::name).noneMatch(name::equals)) {
      keptBetween.set(index);
    }
    return keptBetween.get(index);
  }

  private void count(long more) {
    memory.resize(this, bytes + more);
    bytes += more;
  }

  private void forgetFrom(int index) {
    List<Entry> later = open.subList(index, open.size());
    if (!later.isEmpty()) {
      count(-later.stream().mapToLong(Entry::bytes).sum());
      keptBetween.clear(index, open.size());
      later.clear();
    }
  }

  private static void refuse() {
    throw SqlException.unsupported(
        "going back to a savepoint with %d others before it and %d after it"
            .formatted(KEPT_AT_EACH_END + KEPT_BETWEEN, KEPT_AT_EACH_END));
  }

  /** Says that the work since the last one can only be undone. */
  void noteError() {
    open.getLast().onError().run();
  }

  /** Forgets it, and all later ones. */
  void release(String name) {
    int index = indexOf(name);
    open.get(index).onRelease().run();
    forgetFrom(index);
  }

  /** Forgets all later ones, and returns what undoes the work since this one. */
  Runnable returnTo(String name) {
    forgetFrom(indexOf(name) + 1);
    return open.getLast().undo();
  }

  void clear() {
    forgetFrom(0);
  }

  private int indexOf(String name) {
    for (int index = open.size() - 1; index >= 0; index--) {
      if (open.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlException(SqlState.INVALID_SAVEPOINT, "savepoint \"" + name + "\" does not exist");
  }
}

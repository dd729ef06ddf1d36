package org.geoquilt.session;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** A stack of mementos: a block's savepoints. A name means the latest that has it. */
final class Savepoints {
  private static final int MAX_OPEN = 100_000;

  /** Some drivers release none, so only so many of the first and of the last keep their state. */
  private static final int KEPT_AT_EACH_END = 500;

  private record Entry(String name, Runnable undo) {}

  private final List<Entry> open = new ArrayList<>();

  boolean isEmpty() {
    return open.isEmpty();
  }

  void add(String name, Runnable undo) {
    if (open.size() >= MAX_OPEN) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "more than " + MAX_OPEN + " savepoints are open");
    }
    int buried = open.size() - KEPT_AT_EACH_END;
    if (buried >= KEPT_AT_EACH_END) {
      open.set(buried, new Entry(open.get(buried).name(), Savepoints::refuse));
    }
    open.add(new Entry(name, undo));
  }

  private static void refuse() {
    throw SqlException.unsupported(
        "going back to a savepoint with " + KEPT_AT_EACH_END + " others on either side");
  }

  /** Forgets it, and all later ones. */
  void release(String name) {
    open.subList(indexOf(name), open.size()).clear();
  }

  /** Forgets all later ones, and returns what undoes the work since this one. */
  Runnable returnTo(String name) {
    open.subList(indexOf(name) + 1, open.size()).clear();
    return open.getLast().undo();
  }

  void clear() {
    open.clear();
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

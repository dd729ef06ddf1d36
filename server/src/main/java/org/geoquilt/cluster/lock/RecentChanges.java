package org.geoquilt.cluster.lock;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * A sliding window over the commits that held locks: when each item was last changed, and which id
 * an updated row got. It tells a statement without a query whether it has read the latest state of
 * its rows. What has left the window counts as possibly changed.
 */
final class RecentChanges {
  /** This is a dozen seconds of 20,000 new keys a second. */
  static final int MAX_ITEMS = 1 << 18;

  private static final class Window {
    final Long2LongMap changedAt = new Long2LongOpenHashMap();
    final Long2LongMap successors = new Long2LongOpenHashMap();
    long completeAfter;
    long lastChange;
    int commits;

    /** Whether a commit of unknown version may have come since the last known one. */
    boolean isInDoubt;

    Window(long completeAfter) {
      this.completeAfter = completeAfter;
    }
  }

  private record Commit(LockSpace space, LongList items, long version) {}

  private final Map<LockSpace, Window> windows = new HashMap<>();
  private final Deque<Commit> commits = new ArrayDeque<>();
  private long size;

  /** Changes up to this version may be missing in any space. */
  private long completeAfter;

  /** Changes up to this version may be missing in a space that has no window. */
  private long droppedThrough;

  /** Says that anything may have changed up to this version. */
  void noteGap(long version) {
    completeAfter = Math.max(completeAfter, version);
  }

  /** Says that anything in one space may have changed in this version. */
  void noteGap(LockSpace space, long version) {
    Window window = open(new Commit(space, LongList.of(), version));
    window.completeAfter = Math.max(window.completeAfter, version);
    window.isInDoubt = version == LockRelease.IN_DOUBT;
  }

  void add(LockSpace space, LongList items, long version, RowSuccessors successors) {
    Window window = open(new Commit(space, items, version));
    if (window.isInDoubt) {
      noteGap(space, version);
    }
    items.forEach(item -> window.changedAt.mergeLong(item, version, Math::max));
    for (int at = 0; at < successors.oldIds().length; at++) {
      if (window.changedAt.containsKey(successors.oldIds()[at])) {
        window.successors.put(successors.oldIds()[at], successors.newIds()[at]);
      }
    }
  }

  private Window open(Commit commit) {
    Window window = windows.computeIfAbsent(commit.space(), _ -> new Window(droppedThrough));
    window.lastChange = Math.max(window.lastChange, commit.version());
    window.commits++;
    commits.add(commit);
    size += commit.items().size() + 1;
    return window;
  }

  /** Forgets the oldest commits while there are too many. */
  void trim() {
    while (size > MAX_ITEMS) {
      Commit oldest = commits.remove();
      size -= oldest.items().size() + 1;
      Window window = windows.get(oldest.space());
      oldest
          .items()
          .forEach(
              item -> {
                if (window.changedAt.remove(item, oldest.version())) {
                  window.successors.remove(item);
                }
              });
      window.completeAfter = Math.max(window.completeAfter, oldest.version());
      if (--window.commits == 0) {
        droppedThrough = Math.max(droppedThrough, window.completeAfter);
        windows.remove(oldest.space());
      }
    }
  }

  /** Whether it knows every change of the space after this version. */
  boolean isCompleteAfter(LockSpace space, long version) {
    Window window = windows.get(space);
    return version
        >= Math.max(completeAfter, window == null ? droppedThrough : window.completeAfter);
  }

  /** Whether it knows of a change in the space after this version. */
  boolean hasChanged(LockSpace space, long version) {
    Window window = windows.get(space);
    return window != null && window.lastChange > version;
  }

  /** Returns the last version in which the item is known to have changed, or 0. */
  long changedAt(LockSpace space, long item) {
    Window window = windows.get(space);
    return window == null ? 0 : window.changedAt.get(item);
  }

  /** Returns the last id that a row is known to have had. Any other item stays as it is. */
  long latestIdOf(LockSpace space, long item) {
    Window window = windows.get(space);
    long id = item;
    while (window != null && window.successors.containsKey(id)) {
      id = window.successors.get(id);
    }
    return id;
  }
}

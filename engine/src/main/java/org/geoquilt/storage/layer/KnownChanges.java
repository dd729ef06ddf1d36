package org.geoquilt.storage.layer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The committed changes of one storage that a worker has heard of. Thread-safe. */
final class KnownChanges {
  private final NavigableMap<Long, Change> byVersion = new TreeMap<>();

  /** Whether any of them is new. */
  synchronized boolean addAll(List<Change> changes) {
    int before = byVersion.size();
    changes.forEach(change -> byVersion.putIfAbsent(change.version(), change));
    return byVersion.size() > before;
  }

  /** Whether one of them cannot be of the same history as those that are known. */
  synchronized boolean contradict(List<Change> changes) {
    for (Change change : changes) {
      Map.Entry<Long, Change> next = byVersion.higherEntry(change.previous());
      if (next != null
          && next.getValue().previous() < change.version()
          && !next.getValue().equals(change)) {
        return true;
      }
    }
    return false;
  }

  synchronized Optional<Change> at(long version) {
    return Optional.ofNullable(byVersion.get(version));
  }

  synchronized List<Change> between(long from, long through) {
    return List.copyOf(byVersion.subMap(from, false, through, true).values());
  }

  /** The version up to which every change after this one is known. */
  synchronized long unbrokenFrom(long version) {
    long reached = version;
    for (Change change : byVersion.tailMap(version, false).values()) {
      if (change.previous() != reached) {
        break;
      }
      reached = change.version();
    }
    return reached;
  }

  /** The newest changes after this version among which none is unknown. */
  synchronized List<Change> unbrokenTail(long after) {
    List<Change> tail = new ArrayList<>();
    for (Change change : byVersion.tailMap(after, false).descendingMap().values()) {
      if (!tail.isEmpty() && tail.getLast().previous() != change.version()) {
        break;
      }
      tail.add(change);
    }
    return tail.reversed();
  }

  synchronized void forget(long from, long through) {
    byVersion.subMap(from, false, through, true).clear();
  }

  synchronized boolean isEmpty() {
    return byVersion.isEmpty();
  }
}

package org.geoquilt.operator.memory;

import java.lang.ref.SoftReference;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Softly held values, of which the least recently used go first. Unlike Caffeine it admits every
 * new value, and unlike Guava's cache its limit may change. A read takes no lock: it only notes the
 * time, and an entry is put in its place when it comes up for eviction. Thread-safe.
 */
final class LruValues<K> {
  /** Hears of each entry that is evicted. The value is null if the collector has taken it. */
  interface Listener<K> {
    void evicted(K key, Object value, long bytes);
  }

  private final class Entry extends SoftReference<Object> {
    final K key;
    final long bytes;
    final long number = made++;
    volatile long usedAt = clock.getAsLong();

    /** Its last use as far as {@link #queue} knows. */
    long queuedAt = usedAt;

    /** Whether it has not been used since {@link #beginProbation}. */
    volatile boolean isOnProbation;

    Entry(K key, Object value, long bytes) {
      super(value);
      this.key = key;
      this.bytes = bytes;
    }
  }

  private final Map<K, Entry> entries = new ConcurrentHashMap<>();
  private final NavigableSet<Entry> queue =
      new TreeSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.queuedAt)
              .thenComparingLong(entry -> entry.number));
  private final LongSupplier clock;
  private final Listener<K> listener;
  private long made;
  private volatile long bytes;

  /** The clock gives nanoseconds, and never goes back. */
  LruValues(LongSupplier clock, Listener<K> listener) {
    this.clock = clock;
    this.listener = listener;
  }

  /** Returns null if it has no such value. */
  Object get(K key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.usedAt = clock.getAsLong();
    if (entry.isOnProbation) {
      entry.isOnProbation = false;
    }
    return entry.get();
  }

  /** Evicts nothing, so the caller must {@linkplain #trimTo trim} afterwards. */
  synchronized void put(K key, Object value, long size) {
    Entry entry = new Entry(key, value, size);
    dequeue(entries.put(key, entry));
    queue.add(entry);
    bytes += size;
  }

  synchronized void remove(K key) {
    dequeue(entries.remove(key));
  }

  private synchronized void dequeue(Entry entry) {
    if (entry != null) {
      queue.remove(entry);
      bytes -= entry.bytes;
    }
  }

  synchronized void beginProbation() {
    queue.forEach(entry -> entry.isOnProbation = true);
  }

  /** Returns the keys that have not been used since {@link #beginProbation}. */
  synchronized List<K> stillOnProbation() {
    return queue.stream().filter(entry -> entry.isOnProbation).map(entry -> entry.key).toList();
  }

  /** Whether the values that are still on probation take at least so many bytes. */
  synchronized boolean hasOnProbation(long least) {
    long found = 0;
    for (Entry entry : queue) {
      found += entry.isOnProbation ? entry.bytes : 0;
      if (found >= least) {
        return true;
      }
    }
    return false;
  }

  /** Forgets the values that the collector has taken. */
  synchronized void evictCollected() {
    entries.values().stream().filter(entry -> entry.refersTo(null)).toList().forEach(this::evict);
  }

  void trimTo(long limit) {
    trimTo(limit, Long.MAX_VALUE);
  }

  /** Evicts values down to a limit, but none that has been used after this time. */
  synchronized void trimTo(long limit, long lastUse) {
    while (bytes > limit && !queue.isEmpty() && queue.first().queuedAt <= lastUse) {
      Entry eldest = queue.first();
      if (eldest.usedAt > eldest.queuedAt) {
        queue.remove(eldest);
        eldest.queuedAt = eldest.usedAt;
        queue.add(eldest);
      } else {
        evict(eldest);
      }
    }
  }

  private void evict(Entry entry) {
    remove(entry.key);
    listener.evicted(entry.key, entry.get(), entry.bytes);
  }

  long bytes() {
    return bytes;
  }
}

package org.geoquilt.operator.memory;

import java.lang.ref.SoftReference;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Softly held values, of which the least recently used go first. Unlike Caffeine it admits every
 * new value, and unlike Guava's cache its limit may change. Thread-safe.
 */
final class LruValues<K> {
  private record Entry(SoftReference<Object> value, long bytes) {}

  private final SequencedMap<K, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** The keys that have not been used since {@link #beginProbation}. */
  private final Set<K> onProbation = new HashSet<>();

  private long bytes;
  private long evictions;

  /** Returns null if it has no such value. */
  synchronized Object get(K key) {
    endProbationOf(key);
    Entry entry = entries.get(key);
    return entry == null ? null : entry.value.get();
  }

  /** A value that alone is over the limit is not kept, and evicts nothing. */
  synchronized void put(K key, Object value, long size, long limit) {
    remove(key);
    if (size <= limit) {
      entries.put(key, new Entry(new SoftReference<>(value), size));
      bytes += size;
      trimTo(limit);
    }
  }

  synchronized void remove(K key) {
    endProbationOf(key);
    Entry old = entries.remove(key);
    bytes -= old == null ? 0 : old.bytes;
  }

  synchronized void beginProbation() {
    onProbation.clear();
    onProbation.addAll(entries.keySet());
  }

  private void endProbationOf(K key) {
    if (!onProbation.isEmpty()) {
      onProbation.remove(key);
    }
  }

  /** Removes the values that have not been used since {@link #beginProbation}. */
  synchronized void endProbation() {
    List.copyOf(onProbation).forEach(this::remove);
  }

  /** Also forgets the values that the collector has taken. */
  synchronized void removeIf(Predicate<K> isUnwanted) {
    entries
        .entrySet()
        .removeIf(each -> each.getValue().value.refersTo(null) || isUnwanted.test(each.getKey()));
    bytes = entries.values().stream().mapToLong(Entry::bytes).sum();
  }

  synchronized void trimTo(long limit) {
    while (bytes > limit) {
      Map.Entry<K, Entry> eldest = entries.pollFirstEntry();
      bytes -= eldest.getValue().bytes;
      evictions++;
    }
  }

  synchronized long bytes() {
    return bytes;
  }

  synchronized long evictions() {
    return evictions;
  }
}

package org.geoquilt.operator.memory;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.operator.memory.DerivedDataCache.Index;
import org.geoquilt.storage.Segment;

/**
 * Stands for a segment in the {@link DerivedDataCache} without keeping it alive, and lists what the
 * cache has of it. So dropping a segment's data costs nothing for the data of others. Thread-safe.
 */
final class CachedSegment {
  /** Names a value. Its hash is kept, since several tiers may be asked for a long key. */
  record ValueKey(int hash, CachedSegment segment, Object what) {
    ValueKey(CachedSegment segment, Object what) {
      this(31 * segment.hashCode() + what.hashCode(), segment, what);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof ValueKey key && segment.equals(key.segment) && what.equals(key.what);
    }
  }

  /** Names an index of a pair of segments. */
  record IndexKey(CachedSegment one, CachedSegment other, Object what) {}

  final Set<ValueKey> values = ConcurrentHashMap.newKeySet();

  /** The indexes that have this segment on either side. */
  final Map<IndexKey, Index> indexes = new ConcurrentHashMap<>();

  private final WeakReference<Segment> segment;

  CachedSegment(Segment segment) {
    this.segment = new WeakReference<>(segment);
  }

  /** Returns null once the collector has taken it. */
  Segment segment() {
    return segment.get();
  }

  /** Whether no task will see the segment again. */
  boolean isGone() {
    Segment known = segment();
    return known == null || known.isClosed();
  }
}

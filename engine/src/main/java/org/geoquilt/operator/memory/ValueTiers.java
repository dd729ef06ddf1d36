package org.geoquilt.operator.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.google.common.primitives.Ints;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.geoquilt.operator.memory.CachedSegment.ValueKey;

/**
 * The values of a {@link DerivedDataCache}, in the room that its indexes leave. Each of three tiers
 * can take room only from those after it:
 *
 * <ol>
 *   <li><em>Notes</em> are small facts about whole segments, such as the accounts by which dear
 *       values are paid for. Losing one costs far more than its bytes. They are under LRU, and one
 *       that must go joins the last tier.
 *   <li><em>Paid</em> values were dear to build. They are under LRU, since W-TinyLFU would refuse a
 *       new one for the sake of older keys.
 *   <li>All others, which are mostly prepared shapes, have the rest under W-TinyLFU.
 * </ol>
 *
 * <p>All are held softly, so that they give way to a query that needs the heap. Thread-safe.
 */
final class ValueTiers {
  /** Of the room, what notes may fill, and what one of them may take. */
  private static final double NOTE_SHARE = 1.0 / 32;

  private static final double LARGEST_NOTE_SHARE = NOTE_SHARE / 128;

  /** Of the room, what paid values may fill while all are in use, and otherwise. */
  private static final double USED_PAID_SHARE = 0.875;

  private static final double PAID_SHARE = 0.75;

  /** For a key, a soft reference and the maps' nodes. */
  private static final int ENTRY_BYTES = 192;

  /** A value, which may be null. */
  record Value(Object value, long bytes) {}

  private final LruValues<ValueKey> notes;
  private final LruValues<ValueKey> paid;
  private final Cache<ValueKey, Value> others;
  private final Policy.Eviction<ValueKey, Value> limitOfOthers;
  private final LongSupplier clock;
  private final long idleNanos;
  final AtomicLong evictedPaid = new AtomicLong();
  final AtomicLong evictedOthers = new AtomicLong();
  private volatile long room;
  private volatile boolean hasProbation;

  ValueTiers(long room, long idleNanos, LongSupplier clock) {
    this.room = room;
    this.idleNanos = idleNanos;
    this.clock = clock;
    others =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .softValues()
            .maximumWeight(room)
            .<ValueKey, Value>weigher((_, value) -> Ints.saturatedCast(ENTRY_BYTES + value.bytes))
            .evictionListener((key, _, _) -> forget(key, evictedOthers))
            .build();
    limitOfOthers = others.policy().eviction().orElseThrow();
    notes = new LruValues<>(clock, (key, value, _) -> demote(key, (Value) value));
    paid = new LruValues<>(clock, (key, _, _) -> forget(key, evictedPaid));
  }

  private static void forget(ValueKey key, AtomicLong evictions) {
    key.segment().values.remove(key);
    evictions.incrementAndGet();
  }

  private void demote(ValueKey key, Value note) {
    if (note == null) {
      forget(key, evictedOthers);
    } else {
      others.put(key, note);
    }
  }

  /** Returns null unless it has what {@link #put} was given. */
  Value get(ValueKey key) {
    return notes.get(key) instanceof Value note ? note : getOther(key);
  }

  /** Keeps a value as a note, if it is small enough. */
  synchronized void put(ValueKey key, Value value) {
    if (value.bytes <= LARGEST_NOTE_SHARE * room) {
      others.invalidate(key);
      key.segment().values.add(key);
      notes.put(key, value, ENTRY_BYTES + value.bytes);
      trim();
    } else {
      notes.remove(key);
      putOther(key, value);
    }
  }

  Value getOther(ValueKey key) {
    return others.getIfPresent(key);
  }

  /** Keeps a value in the last tier, however small it is. */
  void putOther(ValueKey key, Value value) {
    key.segment().values.add(key);
    others.put(key, value);
  }

  Object getPaid(ValueKey key) {
    return paid.get(key);
  }

  /** A value that alone is over the limit is not kept, and evicts nothing. */
  synchronized void putPaid(ValueKey key, Object value, long bytes) {
    if (ENTRY_BYTES + bytes > USED_PAID_SHARE * room) {
      remove(key);
    } else {
      key.segment().values.add(key);
      paid.put(key, value, ENTRY_BYTES + bytes);
      trim();
    }
  }

  /** Whether paid values that are in use would be evicted to make room for so many bytes. */
  boolean wouldEvictUsed(long bytes) {
    long limit = (long) (USED_PAID_SHARE * room) - bytes;
    if (paid.bytes() <= limit || limit < 0) {
      return false;
    }
    paid.trimTo(limit, clock.getAsLong() - idleNanos);
    return paid.bytes() > limit;
  }

  /** Whether the paid values leave room that nobody is waiting for. Nobody waits for a guess. */
  boolean hasRoomToSpare() {
    long over = paid.bytes() - (long) (PAID_SHARE * room);
    return over <= 0 || (hasProbation && paid.hasOnProbation(over));
  }

  synchronized void remove(ValueKey key) {
    key.segment().values.remove(key);
    notes.remove(key);
    paid.remove(key);
    others.invalidate(key);
  }

  void beginProbation() {
    paid.beginProbation();
    hasProbation = true;
  }

  synchronized void endProbation() {
    hasProbation = false;
    paid.stillOnProbation().forEach(this::remove);
    trim();
  }

  /** Evicts what does not fit in so many bytes. */
  synchronized void resize(long bytes) {
    room = bytes;
    trim();
  }

  /** Frees the room of values that the collector has taken, or that have become idle. */
  synchronized void sweep() {
    notes.evictCollected();
    paid.evictCollected();
    trim();
  }

  private void trim() {
    notes.trimTo((long) (NOTE_SHARE * room));
    paid.trimTo((long) (PAID_SHARE * room), clock.getAsLong() - idleNanos);
    paid.trimTo((long) (USED_PAID_SHARE * room));
    limitOfOthers.setMaximum(room - notes.bytes() - paid.bytes());
  }

  long paidBytes() {
    return paid.bytes();
  }

  synchronized long bytes() {
    others.cleanUp();
    return notes.bytes() + paid.bytes() + limitOfOthers.weightedSize().orElseThrow();
  }
}

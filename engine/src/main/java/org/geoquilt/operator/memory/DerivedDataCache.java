package org.geoquilt.operator.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.MapMaker;
import com.google.common.primitives.Ints;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.geoquilt.storage.Segment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's one cache of what it derives from immutable segments, under one budget in bytes. Any
 * of it may go at any moment. Thread-safe. See journal/derived-data-cache.md.
 *
 * <p>Indexes come first, under admission control: only an idle one is evicted, so those in use
 * cannot push each other out in turn. Next come the values that scans have {@linkplain #keepPaid
 * paid for}, under LRU. Other values have the rest, under W-TinyLFU. All values are held softly, so
 * that they give way to a query that needs the heap.
 */
public final class DerivedDataCache {
  /** Of their part of the budget, what indexes may fill: unasked, with large blocks, and at all. */
  private static final double PREBUILT_SHARE = 0.4;

  private static final double LARGE_BLOCK_SHARE = 0.7;
  private static final double INDEX_SHARE = 0.9;

  /** Of what the indexes leave, the share that paid values may fill. */
  private static final double PAID_SHARE = 0.75;

  private static final Duration REPORT_PAUSE = Duration.ofMinutes(1);
  private static final Logger LOG = LoggerFactory.getLogger(DerivedDataCache.class);

  /** Reading a smaller block back from disk costs about as much as reading a large one. */
  private static final int SMALL_BLOCK_BYTES = 1024;

  /** For a key, a soft reference and the map's node. */
  private static final int ENTRY_BYTES = 192;

  /** Under a feed most indexes live for under a second, so making so many starts a sweep. */
  private static final int INDEXES_A_SWEEP = 1024;

  /** Where a block of an index is kept. */
  public enum Tier {
    HEAP,
    DISK,
    NOWHERE
  }

  /** Blocks that are looked up in plain arrays, and evicted all together. */
  public abstract static class Index {
    private volatile long heapBytes;
    private volatile long lastUsed;
    private volatile List<Reference<Segment>> segments = List.of();

    protected abstract long diskBytes();

    protected abstract void clear();
  }

  /** An index, with the segments that it is of. */
  public record PairIndex(Segment one, Segment other, Index index) {}

  private record Key(Object segment, Object what) {}

  private record Value(Object value, long bytes) {}

  private final long heapLimit;
  private final long indexLimit;
  private final long diskLimit;
  private final long idleNanos;
  private final AtomicInteger madeSinceSweep = new AtomicInteger();
  private final Cache<Key, Value> values;
  private final LruValues<Key> paid = new LruValues<>();
  private final AtomicLong evictedValues = new AtomicLong();
  private volatile long reportedEvictions;
  private volatile long reportedAt = System.nanoTime();
  private final Map<Segment, Object> identities = weakMap();
  private final Map<Segment, Map<Segment, Map<Object, Index>>> indexesByPair = weakMap();
  private final Set<Index> indexes = Collections.newSetFromMap(weakMap());

  /**
   * At least what the indexes take of the heap, so that they need be added up only near a limit.
   * Until then it counts those that have gone too. Guarded by this.
   */
  private long indexBytesBound;

  public DerivedDataCache(long heapLimit, long diskLimit, Duration idle) {
    this(heapLimit, heapLimit, diskLimit, idle);
  }

  /** Indexes may use only a part of the heap's limit, since they do not give way to queries. */
  DerivedDataCache(long heapLimit, long indexLimit, long diskLimit, Duration idle) {
    this.heapLimit = heapLimit;
    this.indexLimit = indexLimit;
    this.diskLimit = diskLimit;
    idleNanos = idle.toNanos();
    values =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .softValues()
            .maximumWeight(heapLimit)
            .<Key, Value>weigher((_, value) -> Ints.saturatedCast(ENTRY_BYTES + value.bytes))
            .evictionListener((_, _, _) -> evictedValues.incrementAndGet())
            .build();
  }

  private static <K, V> Map<K, V> weakMap() {
    return new MapMaker().weakKeys().makeMap();
  }

  /** Stands for a segment in a key, which must not keep the segment alive. */
  public Object identity(Segment segment) {
    return identities.computeIfAbsent(segment, _ -> new Object());
  }

  /** Takes no lock while it makes the value, which may wait for another worker. */
  @SuppressWarnings("unchecked") // Equal keys come with the same type.
  public <V> V value(Segment segment, Object what, Supplier<V> make, ToLongFunction<V> bytes) {
    Key key = new Key(identity(segment), what);
    Value known = values.getIfPresent(key);
    if (known != null) {
      return (V) known.value;
    }
    V made = make.get();
    values.put(key, new Value(made, made == null ? 0 : bytes.applyAsLong(made)));
    return made;
  }

  /** Replaces a {@link #value}, or counts one anew that has grown. */
  public void put(Segment segment, Object what, Object value, long bytes) {
    values.put(new Key(identity(segment), what), new Value(value, bytes));
  }

  /**
   * Keeps a value that was dear to build. W-TinyLFU would often refuse it, since a new key has been
   * asked for less often than the prepared shapes that it would evict.
   */
  public synchronized void keepPaid(Segment segment, Object what, Object value, long bytes) {
    paid.put(new Key(identity(segment), what), value, ENTRY_BYTES + bytes, paidLimit());
    divideRoom();
  }

  /** Returns what {@link #keepPaid} was given, or null if the cache does not have it. */
  public <V> V paid(Segment segment, Object what, Class<V> type) {
    return type.cast(paid.get(new Key(identity(segment), what)));
  }

  /** Notes that guesses may have paid for the present values, and no query may want them. */
  public void beginProbation() {
    paid.beginProbation();
  }

  /** Drops the paid values that have not been used since {@link #beginProbation}. */
  public synchronized void endProbation() {
    paid.endProbation();
    divideRoom();
  }

  private long paidLimit() {
    return (long) (PAID_SHARE * (heapLimit - indexBytesBound));
  }

  private void divideRoom() {
    paid.trimTo(paidLimit());
    values.policy().eviction().orElseThrow().setMaximum(heapLimit - indexBytesBound - paid.bytes());
  }

  public void remove(Segment segment, Object what) {
    Key key = new Key(identity(segment), what);
    values.invalidate(key);
    paid.remove(key);
  }

  /** Marks it as in use. It goes when either segment does, so it must not refer to them. */
  public Index index(Segment one, Segment other, Object what, Supplier<Index> empty) {
    Index index =
        indexesByPair
            .computeIfAbsent(one, _ -> weakMap())
            .computeIfAbsent(other, _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(
                what,
                _ -> {
                  Index made = empty.get();
                  made.segments = List.of(new WeakReference<>(one), new WeakReference<>(other));
                  return made;
                });
    index.lastUsed = System.nanoTime();
    // Adding takes a lock, even if the index is there already.
    if (!indexes.contains(index)) {
      indexes.add(index);
      if (madeSinceSweep.incrementAndGet() > Math.max(INDEXES_A_SWEEP, indexes.size() / 2)) {
        sweep();
      }
    }
    return index;
  }

  /** Returns the indexes that have one of these segments on either side. */
  public List<PairIndex> indexesOf(Collection<Segment> some) {
    List<PairIndex> found = new ArrayList<>();
    indexesByPair.forEach(
        (one, others) -> {
          for (Segment other : some.contains(one) ? others.keySet() : some) {
            for (Index index : others.getOrDefault(other, Map.of()).values()) {
              found.add(new PairIndex(one, other, index));
            }
          }
        });
    return found;
  }

  /**
   * Drops all that was derived from segments that are closed. Nothing else would close their
   * indexes' files, and their values would be evicted only after others that are in use.
   */
  public void sweep() {
    madeSinceSweep.set(0);
    for (Index index : List.copyOf(indexes)) {
      if (index.segments.stream()
          .map(Reference::get)
          .anyMatch(each -> each == null || each.isClosed())) {
        evict(index);
        indexes.remove(index);
      }
    }
    indexesByPair.keySet().removeIf(Segment::isClosed);
    indexesByPair.values().forEach(others -> others.keySet().removeIf(Segment::isClosed));
    Set<Object> gone = new HashSet<>();
    values.asMap().keySet().forEach(key -> gone.add(key.segment));
    Set<Object> open = new HashSet<>();
    synchronized (this) {
      identities.forEach(
          (segment, identity) -> {
            if (!segment.isClosed()) {
              open.add(identity);
            }
          });
      paid.removeIf(key -> !open.contains(key.segment));
      recount();
      divideRoom();
    }
    gone.removeAll(open);
    values.asMap().keySet().removeIf(key -> gone.contains(key.segment));
    reportEvictions();
  }

  /** An operator learns from this line that a larger heap would spare work. */
  private void reportEvictions() {
    long evictions = paid.evictions() + evictedValues.get();
    if (evictions > reportedEvictions && System.nanoTime() - reportedAt > REPORT_PAUSE.toNanos()) {
      reportedEvictions = evictions;
      reportedAt = System.nanoTime();
      LOG.info(
          "derived data takes {} MiB: join indexes {}, rollups and other indexes {}."
              + " It has evicted {} of the latter, and {} smaller values",
          bytes() >> 20,
          indexBytes() >> 20,
          paid.bytes() >> 20,
          paid.evictions(),
          evictedValues.get());
    }
  }

  /**
   * Empties the idle indexes that take disk for unwanted segments. Only then are those asked for.
   */
  public void evictSpilled(Supplier<Predicate<Segment>> unwanted) {
    long now = System.nanoTime();
    List<Index> idle =
        indexes.stream()
            .filter(index -> now - index.lastUsed >= idleNanos && index.diskBytes() > 0)
            .toList();
    Predicate<Segment> isUnwanted = idle.isEmpty() ? _ -> false : unwanted.get();
    idle.stream()
        .filter(
            index ->
                index.segments.stream()
                    .map(Reference::get)
                    .filter(Objects::nonNull)
                    .anyMatch(isUnwanted))
        .forEach(this::evict);
  }

  /** Where a block of this size belongs now. Idle indexes are evicted to make room for it. */
  public Tier tierFor(int bytes, boolean canSpill) {
    boolean spills = canSpill && bytes > SMALL_BLOCK_BYTES;
    if (makeRoomOnHeap(bytes, spills ? LARGE_BLOCK_SHARE : INDEX_SHARE)) {
      return Tier.HEAP;
    } else if (canSpill && makeRoom(Index::diskBytes, diskLimit - bytes)) {
      return Tier.DISK;
    }
    return spills && makeRoomOnHeap(bytes, INDEX_SHARE) ? Tier.HEAP : Tier.NOWHERE;
  }

  /** Whether a block may be built that no query has asked for. */
  public boolean hasRoomToSpare() {
    return indexesTakeAtMost((long) (PREBUILT_SHARE * indexLimit) - 1);
  }

  /** Has an index store so many bytes on the heap, and counts them, unless they do not fit. */
  public synchronized boolean admit(Index index, int bytes, Runnable store) {
    if (!indexesTakeAtMost((long) (INDEX_SHARE * indexLimit) - bytes)) {
      return false;
    }
    indexBytesBound += bytes;
    divideRoom();
    index.heapBytes += bytes;
    store.run();
    return true;
  }

  private boolean makeRoomOnHeap(int bytes, double share) {
    long limit = (long) (share * indexLimit) - bytes;
    return indexesTakeAtMost(limit) || makeRoom(index -> index.heapBytes, limit);
  }

  private synchronized boolean indexesTakeAtMost(long limit) {
    if (indexBytesBound > limit) {
      recount();
    }
    return indexBytesBound <= limit;
  }

  private synchronized void recount() {
    indexBytesBound = indexBytes();
  }

  private boolean makeRoom(ToLongFunction<Index> taken, long limit) {
    while (total(taken) > limit) {
      long now = System.nanoTime();
      Optional<Index> idlest =
          indexes.stream()
              .filter(index -> now - index.lastUsed >= idleNanos && taken.applyAsLong(index) > 0)
              .max(Comparator.comparingLong(index -> now - index.lastUsed));
      if (idlest.isEmpty()) {
        return false;
      }
      evict(idlest.get());
    }
    return true;
  }

  /** In this order, a block that is admitted meanwhile may count in vain, but never escapes. */
  private void evict(Index index) {
    synchronized (this) {
      index.heapBytes = 0;
    }
    index.clear();
  }

  private long total(ToLongFunction<Index> taken) {
    return indexes.stream().mapToLong(taken).sum();
  }

  /** What indexes take of the heap. */
  public long indexBytes() {
    return total(index -> index.heapBytes);
  }

  /** What everything takes of the heap. */
  public synchronized long bytes() {
    values.cleanUp();
    return indexBytes()
        + paid.bytes()
        + values.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}

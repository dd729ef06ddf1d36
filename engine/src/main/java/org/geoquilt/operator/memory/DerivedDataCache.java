package org.geoquilt.operator.memory;

import com.google.common.collect.MapMaker;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.geoquilt.operator.memory.CachedSegment.IndexKey;
import org.geoquilt.operator.memory.CachedSegment.ValueKey;
import org.geoquilt.operator.memory.ValueTiers.Value;
import org.geoquilt.storage.Segment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's one cache of what it derives from immutable segments, under one budget in bytes. Any
 * of it may go at any moment. Thread-safe. See journal/derived-data-cache.md.
 *
 * <p>Indexes come first, under admission control: only an idle one is evicted, so those in use
 * cannot push each other out in turn. Values have the rest, in {@link ValueTiers}. Nothing dear
 * that is in use is evicted while the cache has anything of a closed segment, or an idle index. So
 * what was asked for in the past does not make today's queries slower.
 */
public final class DerivedDataCache {
  /** Of their part of the budget, what indexes may fill: unasked, with large blocks, and at all. */
  private static final double PREBUILT_SHARE = 0.4;

  private static final double LARGE_BLOCK_SHARE = 0.7;
  private static final double INDEX_SHARE = 0.9;

  private static final Duration REPORT_PAUSE = Duration.ofMinutes(1);
  private static final Logger LOG = LoggerFactory.getLogger(DerivedDataCache.class);

  /** Reading a smaller block back from disk costs about as much as reading a large one. */
  private static final int SMALL_BLOCK_BYTES = 1024;

  /**
   * Under a feed most segments are merged away within a second. So closed ones are looked for as
   * new ones come, and each new one pays for a look at so many.
   */
  private static final int LOOKS_A_SEGMENT = 16;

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
    private volatile IndexKey key;

    protected abstract long diskBytes();

    protected abstract void clear();
  }

  /** An index, with the segments that it is of. */
  public record PairIndex(Segment one, Segment other, Index index) {}

  private final long heapLimit;
  private final long indexLimit;
  private final long diskLimit;
  private final long idleNanos;
  private final LongSupplier clock;
  private final ValueTiers values;
  private final Map<Segment, CachedSegment> identities = new MapMaker().weakKeys().makeMap();

  /** The segments of which it may have anything. One is added after what it has, never before. */
  private final Set<CachedSegment> segments = ConcurrentHashMap.newKeySet();

  private final AtomicInteger newSegments = new AtomicInteger();
  private final Set<Index> indexes = ConcurrentHashMap.newKeySet();

  /** What the indexes take of the heap. It is changed only under this object's lock. */
  private volatile long indexBytes;

  private volatile long reportedEvictions;
  private volatile long reportedAt;

  public DerivedDataCache(long heapLimit, long diskLimit, Duration idle) {
    this(heapLimit, heapLimit, diskLimit, idle, System::nanoTime);
  }

  /** Indexes may use only a part of the heap's limit, since they do not give way to queries. */
  DerivedDataCache(
      long heapLimit, long indexLimit, long diskLimit, Duration idle, LongSupplier clock) {
    this.heapLimit = heapLimit;
    this.indexLimit = indexLimit;
    this.diskLimit = diskLimit;
    this.clock = clock;
    idleNanos = idle.toNanos();
    reportedAt = clock.getAsLong();
    values = new ValueTiers(heapLimit, idleNanos, clock);
  }

  /** Stands for a segment in a key, which must not keep the segment alive. */
  public Object identity(Segment segment) {
    return cached(segment);
  }

  private CachedSegment cached(Segment segment) {
    return identities.computeIfAbsent(segment, CachedSegment::new);
  }

  private ValueKey key(Segment segment, Object what) {
    return new ValueKey(cached(segment), what);
  }

  /** Takes no lock while it makes the value, which may wait for another worker. */
  @SuppressWarnings("unchecked") // Equal keys come with the same type.
  public <V> V value(Segment segment, Object what, Supplier<V> make, ToLongFunction<V> bytes) {
    ValueKey key = key(segment, what);
    Value value = values.get(key);
    if (value == null) {
      value = made(make, bytes);
      values.put(key, value);
      register(key.segment());
    }
    return (V) value.value();
  }

  /**
   * The same for a value of one row, such as its prepared shape. Those are many, and each is soon
   * made again, so they get only the room that is left.
   */
  @SuppressWarnings("unchecked") // Equal keys come with the same type.
  public <V> V rowValue(Segment segment, Object what, Supplier<V> make, ToLongFunction<V> bytes) {
    ValueKey key = key(segment, what);
    Value value = values.getOther(key);
    if (value == null) {
      value = made(make, bytes);
      values.putOther(key, value);
      register(key.segment());
    }
    return (V) value.value();
  }

  private static <V> Value made(Supplier<V> make, ToLongFunction<V> bytes) {
    V made = make.get();
    return new Value(made, made == null ? 0 : bytes.applyAsLong(made));
  }

  /** Replaces a {@link #value}, or counts one anew that has grown. */
  public void put(Segment segment, Object what, Object value, long bytes) {
    ValueKey key = key(segment, what);
    values.put(key, new Value(value, bytes));
    register(key.segment());
  }

  /** Keeps a value that was dear to build, and that no cheaper one may displace. */
  public void keepPaid(Segment segment, Object what, Object value, long bytes) {
    ValueKey key = key(segment, what);
    spareUsedValues(bytes);
    values.putPaid(key, value, bytes);
    register(key.segment());
  }

  /** Returns what {@link #keepPaid} was given, or null if the cache does not have it. */
  public <V> V paid(Segment segment, Object what, Class<V> type) {
    return type.cast(values.getPaid(key(segment, what)));
  }

  /** Notes that guesses may have paid for the present values, and no query may want them. */
  public void beginProbation() {
    values.beginProbation();
  }

  /** Drops the paid values that have not been used since {@link #beginProbation}. */
  public void endProbation() {
    values.endProbation();
  }

  public void remove(Segment segment, Object what) {
    values.remove(key(segment, what));
  }

  /** Makes room for so many bytes from what nobody uses, if paid values in use would have to go. */
  private void spareUsedValues(long bytes) {
    if (values.wouldEvictUsed(bytes)) {
      dropClosed();
      boolean hasEvicted = true;
      while (hasEvicted && values.wouldEvictUsed(bytes)) {
        hasEvicted = evictIdlest(index -> index.heapBytes);
      }
    }
  }

  /** Marks it as in use. It goes when either segment does, so it must not refer to them. */
  public Index index(Segment one, Segment other, Object what, Supplier<Index> empty) {
    IndexKey key = new IndexKey(cached(one), cached(other), what);
    Index index = key.one().indexes.get(key);
    if (index == null) {
      index = add(key, empty.get());
    }
    index.lastUsed = clock.getAsLong();
    return index;
  }

  private Index add(IndexKey key, Index made) {
    made.key = key;
    made.lastUsed = clock.getAsLong();
    synchronized (this) {
      Index rival = key.one().indexes.get(key);
      if (rival != null) {
        return rival;
      }
      indexes.add(made);
      key.other().indexes.put(key, made);
      key.one().indexes.put(key, made);
    }
    register(key.one());
    register(key.other());
    return made;
  }

  /** Returns the indexes that have one of these segments on either side. */
  public List<PairIndex> indexesOf(Collection<Segment> some) {
    return some.stream()
        .flatMap(segment -> cached(segment).indexes.values().stream())
        .distinct()
        .map(index -> new PairIndex(index.key.one().segment(), index.key.other().segment(), index))
        .filter(pair -> pair.one != null && pair.other != null)
        .toList();
  }

  private void register(CachedSegment segment) {
    if (!segments.contains(segment)
        && segments.add(segment)
        && newSegments.incrementAndGet() > segments.size() / LOOKS_A_SEGMENT) {
      dropClosed();
    }
  }

  /**
   * Drops all that was derived from segments that are closed. Nothing else would close their
   * indexes' files, and the sooner their values go, the less often the collector copies them.
   */
  private void dropClosed() {
    newSegments.set(0);
    for (CachedSegment segment : segments.stream().filter(CachedSegment::isGone).toList()) {
      if (segments.remove(segment)) {
        segment.values.forEach(values::remove);
        segment.indexes.values().forEach(this::drop);
      }
    }
  }

  private void drop(Index index) {
    synchronized (this) {
      indexes.remove(index);
      index.key.one().indexes.remove(index.key, index);
      index.key.other().indexes.remove(index.key, index);
    }
    evict(index);
  }

  /** Frees what nobody needs, which also happens as new segments and values come. */
  public void sweep() {
    dropClosed();
    spareUsedValues(0);
    values.sweep();
    reportEvictions();
  }

  /** An operator learns from this line that a larger heap would spare work. */
  private void reportEvictions() {
    long evictions = values.evictedPaid.get() + values.evictedOthers.get();
    long now = clock.getAsLong();
    if (evictions > reportedEvictions && now - reportedAt > REPORT_PAUSE.toNanos()) {
      reportedEvictions = evictions;
      reportedAt = now;
      LOG.info(
          "derived data takes {} MiB: join indexes {}, rollups and other indexes {}."
              + " It has evicted {} of the latter, and {} smaller values",
          bytes() >> 20,
          indexBytes >> 20,
          values.paidBytes() >> 20,
          values.evictedPaid,
          values.evictedOthers);
    }
  }

  /**
   * Empties the idle indexes that take disk for unwanted segments. Only then are those asked for.
   */
  public void evictSpilled(Supplier<Predicate<Segment>> unwanted) {
    long now = clock.getAsLong();
    List<Index> idle =
        indexes.stream()
            .filter(index -> now - index.lastUsed >= idleNanos && index.diskBytes() > 0)
            .toList();
    Predicate<Segment> isUnwanted = idle.isEmpty() ? _ -> false : unwanted.get();
    idle.stream()
        .filter(
            index ->
                Stream.of(index.key.one(), index.key.other())
                    .map(CachedSegment::segment)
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
    return indexBytes < (long) (PREBUILT_SHARE * indexLimit) && values.hasRoomToSpare();
  }

  /** Has an index store so many bytes on the heap, and counts them, unless they do not fit. */
  public boolean admit(Index index, int bytes, Runnable store) {
    spareUsedValues(bytes);
    synchronized (this) {
      if (indexBytes + bytes > (long) (INDEX_SHARE * indexLimit) || !indexes.contains(index)) {
        return false;
      }
      count(index, bytes);
      store.run();
      return true;
    }
  }

  private synchronized void count(Index index, long bytes) {
    index.heapBytes += bytes;
    indexBytes += bytes;
    values.resize(heapLimit - indexBytes);
  }

  private boolean makeRoomOnHeap(int bytes, double share) {
    long limit = (long) (share * indexLimit) - bytes;
    return indexBytes <= limit || makeRoom(index -> index.heapBytes, limit);
  }

  private boolean makeRoom(ToLongFunction<Index> taken, long limit) {
    dropClosed();
    while (indexes.stream().mapToLong(taken).sum() > limit) {
      if (!evictIdlest(taken)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if no idle index takes anything. */
  private boolean evictIdlest(ToLongFunction<Index> taken) {
    long now = clock.getAsLong();
    Optional<Index> idlest =
        indexes.stream()
            .filter(index -> now - index.lastUsed >= idleNanos && taken.applyAsLong(index) > 0)
            .max(Comparator.comparingLong(index -> now - index.lastUsed));
    idlest.ifPresent(this::evict);
    return idlest.isPresent();
  }

  /** In this order, a block that is admitted meanwhile may count in vain, but never escapes. */
  private void evict(Index index) {
    synchronized (this) {
      count(index, -index.heapBytes);
    }
    index.clear();
  }

  /** What indexes take of the heap. */
  public long indexBytes() {
    return indexBytes;
  }

  /** What everything takes of the heap. */
  public synchronized long bytes() {
    return indexBytes + values.bytes();
  }
}

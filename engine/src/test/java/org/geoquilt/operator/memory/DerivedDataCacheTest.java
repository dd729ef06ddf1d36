package org.geoquilt.operator.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.RandomTable;
import org.geoquilt.operator.memory.DerivedDataCache.Tier;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.format.SegmentFile;
import org.junit.jupiter.api.Test;

class DerivedDataCacheTest {
  private static final int HEAP = 100_000;
  private static final int DISK = 50_000;
  private static final int LARGE = 10_000;
  private static final int SMALL = 1000;
  private static final Duration NEVER_IDLE = Duration.ofDays(1);

  private final Random random = new Random(1);
  private final Segment segment =
      new RandomTable(1, random, new AwkwardShapes(random)::point, 10)
          .parts
          .getFirst()
          .covering(KeyRanges.ALL);

  /** Knows for itself what it holds. */
  private static final class Blocks extends DerivedDataCache.Index {
    final AtomicLong onHeap = new AtomicLong();
    final AtomicLong onDisk = new AtomicLong();

    Tier add(DerivedDataCache cache, int bytes) {
      Tier tier = cache.tierFor(bytes, true);
      switch (tier) {
        case HEAP -> cache.admit(this, bytes, () -> onHeap.addAndGet(bytes));
        case DISK -> onDisk.addAndGet(bytes);
        case NOWHERE -> {}
      }
      return tier;
    }

    @Override
    protected long diskBytes() {
      return onDisk.get();
    }

    @Override
    protected void clear() {
      onHeap.set(0);
      onDisk.set(0);
    }
  }

  private Blocks index(DerivedDataCache cache, int name) {
    return (Blocks) cache.index(segment, segment, name, Blocks::new);
  }

  @Test
  void theBudgetHoldsWhateverManyThreadsAdd() {
    for (Duration idle : List.of(Duration.ZERO, NEVER_IDLE)) {
      DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, idle);
      for (int round = 0; round < 200; round++) {
        random.ints(50, 1, LARGE).parallel().forEach(bytes -> addSomething(cache, bytes));
        long held = IntStream.range(0, 5).mapToLong(name -> index(cache, name).onHeap.get()).sum();
        assertThat(held).isLessThanOrEqualTo(cache.indexBytes());
        assertThat(cache.bytes()).isPositive().isLessThanOrEqualTo(HEAP);
      }
    }
  }

  private void addSomething(DerivedDataCache cache, int bytes) {
    if (bytes % 2 == 0) {
      index(cache, bytes % 5).add(cache, bytes);
    } else if (bytes % 3 == 0) {
      cache.keepPaid(segment, bytes, bytes, bytes);
    } else {
      assertThat(cache.value(segment, bytes, () -> new byte[bytes], _ -> bytes)).hasSize(bytes);
    }
  }

  @Test
  void testPaidValuesGoInTheOrderOfTheirLastUse() {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, NEVER_IDLE);
    for (String name : List.of("used", "unused", "new")) {
      cache.paid(segment, "used", String.class);
      cache.keepPaid(segment, name, name, 3 * LARGE);
    }
    cache.keepPaid(segment, "huge", "huge", HEAP);
    assertThat(List.of("used", "unused", "new", "huge"))
        .map(name -> cache.paid(segment, name, String.class))
        .containsExactly("used", null, "new", null);
  }

  @Test
  void testProbationDropsOnlyThePaidValuesThatNobodyUsed() {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, NEVER_IDLE);
    List.of("read", "replaced", "unused").forEach(name -> cache.keepPaid(segment, name, name, 1));
    cache.beginProbation();
    cache.paid(segment, "read", String.class);
    List.of("replaced", "new").forEach(name -> cache.keepPaid(segment, name, name, 1));
    cache.endProbation();

    assertThat(List.of("read", "replaced", "unused", "new"))
        .map(name -> cache.paid(segment, name, String.class))
        .containsExactly("read", "replaced", null, "new");
  }

  @Test
  void testGuessedValuesLeaveRoomForIndexesThatAreBuiltAhead() {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, NEVER_IDLE);
    cache.keepPaid(segment, "guess", "guess", HEAP / 5 * 4);
    cache.beginProbation();
    assertThat(cache.hasRoomToSpare()).isTrue();

    assertThat(cache.paid(segment, "guess", String.class)).isNotNull();
    assertThat(cache.hasRoomToSpare()).isFalse();
  }

  @Test
  void indexesInUseKeepTheirBlocksThroughACyclicScan() {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, NEVER_IDLE);
    List<Tier> tiers =
        IntStream.range(0, 20).mapToObj(name -> index(cache, name).add(cache, LARGE)).toList();
    assertThat(tiers.subList(0, 7)).containsOnly(Tier.HEAP);
    assertThat(tiers.subList(7, 12)).containsOnly(Tier.DISK);
    assertThat(tiers.subList(12, 14)).containsOnly(Tier.HEAP);
    assertThat(tiers.subList(14, 20)).containsOnly(Tier.NOWHERE);

    IntStream.range(0, 3000).forEach(row -> cache.value(segment, row % 1000, () -> 0, _ -> SMALL));
    assertThat(IntStream.range(0, 7)).allMatch(name -> index(cache, name).onHeap.get() == LARGE);
  }

  @Test
  void smallBlocksStayOnTheHeapWhenLargeOnesSpill() {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, NEVER_IDLE);
    assertThat(index(cache, 0).add(cache, 7 * LARGE)).isEqualTo(Tier.HEAP);
    assertThat(index(cache, 0).add(cache, LARGE)).isEqualTo(Tier.DISK);
    assertThat(index(cache, 0).add(cache, SMALL)).isEqualTo(Tier.HEAP);
  }

  @Test
  void theIndexThatHasBeenIdleLongestMakesRoom() throws InterruptedException {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, Duration.ZERO);
    Blocks old = index(cache, 0);
    Thread.sleep(1);
    Blocks recent = index(cache, 1);
    old.add(cache, 3 * LARGE);
    recent.add(cache, 3 * LARGE);
    assertThat(index(cache, 2).add(cache, 3 * LARGE)).isEqualTo(Tier.HEAP);
    assertThat(old.onHeap).hasValue(0);
    assertThat(recent.onHeap).hasValue(3 * LARGE);
  }

  @Test
  void valuesGiveWayToIndexesAndDoNotStopPrebuilding() {
    DerivedDataCache cache = new DerivedDataCache(HEAP, DISK, NEVER_IDLE);
    AtomicInteger made = new AtomicInteger();
    Runnable read = () -> cache.value(segment, 0, made::incrementAndGet, _ -> 7 * LARGE);
    read.run();
    read.run();
    assertThat(made).hasValue(1);
    assertThat(cache.hasRoomToSpare()).isTrue();

    assertThat(index(cache, 0).add(cache, 4 * LARGE)).isEqualTo(Tier.HEAP);
    assertThat(cache.hasRoomToSpare()).isFalse();
    read.run();
    assertThat(made).hasValue(2);
  }

  @Test
  void theIndexesOfAClosedSegmentGiveTheirRoomBack() {
    DerivedDataCache cache = new DerivedDataCache(0, DISK, NEVER_IDLE);
    Blocks index = index(cache, 1);
    assertThat(index.add(cache, LARGE)).isEqualTo(Tier.DISK);
    cache.sweep();
    assertThat(index.onDisk).hasValue(LARGE);
    ((SegmentFile) segment).markClosed();
    cache.sweep();
    assertThat(index.onDisk).hasValue(0);
  }

  @Test
  void testIdleSpilledIndexGoesOnlyIfItsSegmentIsUnwanted() {
    DerivedDataCache cache = new DerivedDataCache(0, DISK, Duration.ZERO);
    Blocks index = index(cache, 1);
    assertThat(index.add(cache, LARGE)).isEqualTo(Tier.DISK);

    cache.evictSpilled(() -> _ -> false);
    assertThat(index.onDisk).hasValue(LARGE);
    cache.evictSpilled(() -> segment::equals);
    assertThat(index.onDisk).hasValue(0);
  }
}

package org.geoquilt.operator.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.RandomTable;
import org.geoquilt.operator.memory.DerivedDataCache.Tier;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.format.SegmentFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cache has been asked for in the past must not displace what its queries use now. */
class CacheAgingTest {
  private static final int HEAP = 10_000_000;
  private static final int BLOCK = HEAP / 100;
  private static final Duration IDLE = Duration.ofMinutes(1);

  private final AtomicLong clock = new AtomicLong();
  private final DerivedDataCache cache = new DerivedDataCache(HEAP, HEAP, 0, IDLE, clock::get);
  private final Random random = new Random(1);
  private final SegmentFile large = newSegment();
  private int builds;

  private static final class Blocks extends DerivedDataCache.Index {
    int count;

    @Override
    protected long diskBytes() {
      return 0;
    }

    @Override
    protected void clear() {
      count = 0;
    }
  }

  private SegmentFile newSegment() {
    RandomTable table = new RandomTable(1, random, new AwkwardShapes(random)::point, 10);
    return (SegmentFile) table.parts.getFirst().covering(KeyRanges.ALL);
  }

  private Blocks fillIndex(SegmentFile other, Object name, int blocks) {
    Blocks index = (Blocks) cache.index(large, other, name, Blocks::new);
    for (int block = index.count; block < blocks; block++) {
      if (cache.tierFor(BLOCK, false) == Tier.HEAP) {
        cache.admit(index, BLOCK, () -> index.count++);
      }
    }
    return index;
  }

  /** Uses an index of a tenth of the cache, and paid values of two thirds with their accounts. */
  private void runUsualQueries() {
    builds += 10 - fillIndex(large, "usual", 0).count;
    fillIndex(large, "usual", 10);
    for (int chunk = 0; chunk < 66; chunk++) {
      cache.value(large, "account " + chunk, () -> builds++, _ -> 0);
      if (cache.paid(large, chunk, String.class) == null) {
        builds++;
        cache.keepPaid(large, chunk, "rollup", BLOCK);
      }
    }
  }

  /** Prepares more shapes than fit, and asks for each so often that it seems to be wanted. */
  private void prepareShapes(SegmentFile segment, Random draws) {
    for (int row = draws.nextInt(1 << 20), end = row + 500; row < end; row++) {
      int bytes = draws.nextInt(BLOCK / 2);
      for (int use = 0; use < 16; use++) {
        cache.rowValue(segment, "shape " + row, () -> "shape", _ -> bytes);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void testUsualQueriesBuildNothingAgainWhateverElseIsAsked(int seed) {
    Random draws = new Random(seed);
    runUsualQueries();
    builds = 0;
    for (int step = 0; step < 40; step++) {
      SegmentFile other = newSegment();
      switch (draws.nextInt(4)) {
        case 0 -> prepareShapes(draws.nextBoolean() ? large : other, draws);
        case 1 -> fillIndex(other, "once", 1 + draws.nextInt(10));
        case 2 -> cache.keepPaid(other, "once", "rollup", draws.nextInt(10 * BLOCK));
        default -> cache.value(other, "once", () -> "excerpt", _ -> draws.nextInt(HEAP));
      }
      // The segment is merged away, or else nobody asks for it again.
      if (draws.nextBoolean()) {
        other.markClosed();
      } else {
        clock.addAndGet(IDLE.toNanos());
      }
      runUsualQueries();
      assertThat(builds).as("step %d", step).isZero();
      assertThat(cache.bytes()).isLessThanOrEqualTo(HEAP);
    }
  }

  @Test
  void testIdleIndexGivesWayToPaidValuesInUseButNotToShapes() {
    Blocks old = fillIndex(large, "old", 60);
    clock.addAndGet(IDLE.toNanos());
    prepareShapes(large, random);
    assertThat(old.count).isEqualTo(60);

    runUsualQueries();
    builds = 0;
    runUsualQueries();
    assertThat(builds).isZero();
    assertThat(old.count).isZero();
  }

  @Test
  void testClosedSegmentsAreDroppedAsNewOnesComeWithoutASweep() {
    List<Segment> merged = new ArrayList<>();
    for (int load = 0; load < 20; load++) {
      SegmentFile segment = newSegment();
      cache.value(segment, "note", () -> "note", _ -> 0);
      assertThat(cache.bytes()).isLessThan(1000);
      assertThat(cache.indexesOf(merged)).isEmpty();

      cache.keepPaid(segment, "rollup", "rollup", BLOCK);
      cache.rowValue(segment, "shape", () -> "shape", _ -> BLOCK);
      fillIndex(segment, "index", 2);
      assertThat(cache.bytes()).isGreaterThan(4L * BLOCK);
      segment.markClosed();
      merged.add(segment);
    }
  }

  @Test
  void testNotesThatOverflowTheirTierAreStillKept() {
    for (int round = 0; round < 2; round++) {
      for (int note = 0; note < 2000; note++) {
        cache.value(large, note, () -> builds++, _ -> 1000);
      }
    }
    assertThat(builds).isEqualTo(2000);
  }
}

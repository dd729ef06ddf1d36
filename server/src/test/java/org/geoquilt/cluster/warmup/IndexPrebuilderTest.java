package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexPrebuilderTest {
  @TempDir Path directory;

  @Test
  void aTableInSeveralPartsIsLeftUntilTheyMerge() {
    Table points = WarmUpTables.described().table(WarmUpTables.POINTS).orElseThrow();
    Table cells = WarmUpTables.described().table(WarmUpTables.CELLS).orElseThrow();
    Part one = points.parts().getFirst();
    List<Part> halves = List.of(one, Part.merging(List.of(one), 8));
    List<Table> tables = List.of(points.withParts(halves), cells);
    Part merged = Part.merging(halves, 9);

    assertThat(LikelyJoins.of(tables).parts()).isEqualTo(cells.parts());
    LikelyJoins after = LikelyJoins.afterMerging(tables, halves, merged);
    assertThat(after.parts()).containsExactly(merged, cells.parts().getFirst());
    assertThat(after.shapes()).isEqualTo(cells.parts());
  }

  @Test
  void workThatWasStoppedIsTakenUpAgainAndNotRepeated() {
    try (SegmentStore store = SegmentStore.open(directory)) {
      Snapshot map = new WarmUpTables(store, directory, new SplittableRandom(1)).create();
      DerivedDataCache cache = new DerivedDataCache(1 << 30, 0, Duration.ofMinutes(1));
      IndexPrebuilder prebuilder = new IndexPrebuilder("worker", store, cache, () -> map);
      AtomicInteger first = new AtomicInteger();
      Runnable stopping =
          () -> {
            if (first.incrementAndGet() > 10) {
              throw new CancellationException();
            }
          };
      assertThat(prebuilder.buildAll(stopping)).isFalse();

      // Building passes checkpoints of its own; a block that is there passes just one.
      assertThat(checkpoints(prebuilder)).isGreaterThan(checkpoints(prebuilder));
      assertThat(checkpoints(prebuilder)).isEqualTo(checkpoints(prebuilder));
    }
  }

  private static int checkpoints(IndexPrebuilder prebuilder) {
    AtomicInteger count = new AtomicInteger();
    assertThat(prebuilder.buildAll(count::incrementAndGet)).isTrue();
    return count.get();
  }
}

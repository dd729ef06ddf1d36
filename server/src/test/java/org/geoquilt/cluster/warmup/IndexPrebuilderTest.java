package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexPrebuilderTest {
  @TempDir Path directory;

  @Test
  void testTableInSeveralLargeSegmentsIsLeftUntilTheyMerge() {
    Table points = WarmUpTables.described().table(WarmUpTables.POINTS).orElseThrow();
    RandomRows rows = RandomRows.of(new Random(1), 100, 0, true);
    Segment one = rows.part(1).covering(KeyRanges.ALL);
    Segment other = rows.part(2).covering(KeyRanges.ALL);
    Segment small = rows.only(row -> row < 5).part(3).covering(KeyRanges.ALL);

    assertThat(LikelyJoins.of(List.of(points), _ -> List.of(one, other)).segments()).isEmpty();
    assertThat(LikelyJoins.of(List.of(points), _ -> List.of(one, small)).segments())
        .isEqualTo(one.strata());
  }

  @Test
  void workThatWasStoppedIsTakenUpAgainAndNotRepeated() {
    try (SegmentStore store = SegmentStore.open(directory)) {
      Snapshot map = new MadeUpSegments(store, directory, new SplittableRandom(1)).create();
      DerivedDataCache cache = new DerivedDataCache(1 << 30, 0, Duration.ofMinutes(1));
      IndexPrebuilder prebuilder = new IndexPrebuilder("worker", store, cache, () -> map, List::of);
      AtomicInteger first = new AtomicInteger();
      Runnable stopping =
          () -> {
            if (first.incrementAndGet() > 10) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(() -> prebuilder.buildAll(map, stopping))
          .isInstanceOf(CancellationException.class);

      // Building passes checkpoints of its own; a block that is there passes just one.
      assertThat(checkpoints(prebuilder, map)).isGreaterThan(checkpoints(prebuilder, map));
      assertThat(checkpoints(prebuilder, map)).isEqualTo(checkpoints(prebuilder, map));
    }
  }

  @Test
  void testWarmUpAfterAMoveKnowsAColumnThatWasAddedMeanwhile() {
    Snapshot before = WarmUpTables.described();
    Table table = before.table(WarmUpTables.POINTS).orElseThrow();
    ChangeLog copied = table.log();
    List<AddedColumn> added = List.of(AddedColumn.of(table.columns().size(), Type.BIGINT, 7L));
    ChangeLog later =
        copied
            .withAddedColumns(added)
            .with(
                copied.version() + 1, List.of(new PartRef(1000, false, KeyRanges.ALL)), List.of());

    Snapshot warmed =
        WorkerWarmUp.asCopied(
            before.withTable(table.withCommitted(table.committed().withLog(later))),
            List.of(new Replicas.Copy(copied, KeyRanges.ALL, List.of())));

    assertThat(warmed.table(WarmUpTables.POINTS).orElseThrow().log())
        .isEqualTo(copied.withAddedColumns(added));
  }

  private static int checkpoints(IndexPrebuilder prebuilder, Snapshot map) {
    AtomicInteger count = new AtomicInteger();
    prebuilder.buildAll(map, count::incrementAndGet);
    return count.get();
  }
}

package org.geoquilt.cluster.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.storage.Store;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForesightTest {
  @TempDir Path directory;

  @Test
  void aTableInPiecesIsLeftUntilTheyMerge() {
    Table points = PracticeMap.described().table(PracticeMap.POINTS).orElseThrow();
    Table cells = PracticeMap.described().table(PracticeMap.CELLS).orElseThrow();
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
    try (Store store = Store.open(directory)) {
      Snapshot map = new PracticeMap(store, directory, new SplittableRandom(1)).create();
      Foresight foresight = new Foresight("worker", store, () -> map);
      AtomicInteger first = new AtomicInteger();
      Runnable stopping =
          () -> {
            if (first.incrementAndGet() > 10) {
              throw new CancellationException();
            }
          };
      assertThat(foresight.buildAll(stopping)).isFalse();

      // Building passes checkpoints of its own; a block that is there passes just one.
      assertThat(checkpoints(foresight)).isGreaterThan(checkpoints(foresight));
      assertThat(checkpoints(foresight)).isEqualTo(checkpoints(foresight));
    }
  }

  private static int checkpoints(Foresight foresight) {
    AtomicInteger count = new AtomicInteger();
    assertThat(foresight.buildAll(count::incrementAndGet)).isTrue();
    return count.get();
  }
}

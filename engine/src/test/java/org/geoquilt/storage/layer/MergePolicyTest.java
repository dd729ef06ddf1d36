package org.geoquilt.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.MergePolicy.Joining;
import org.junit.jupiter.api.Test;

/** A part's id is its number of rows here. */
class MergePolicyTest {
  private static final MergePolicy BUSY = MergePolicy.onDisk(Duration.ZERO, Joining.BY_SIZE);
  private static final MergePolicy SETTLED =
      MergePolicy.onDisk(Duration.ofDays(1), Joining.ALL_SHAPES);

  private static LayerFiles.Size size(Piece piece) {
    return new LayerFiles.Size(1, piece.part().id(), 0, piece.part().id(), true, false);
  }

  private static Layer layer(long from, long through, long rows, boolean tombstones) {
    PartRef part = new PartRef(rows, tombstones, KeyRanges.ALL);
    return new Layer(
        KeyRanges.ALL, new LayerHeader(from, through, 0), List.of(Piece.whole(part, through)));
  }

  @Test
  void testManySmallLoadsLeaveFewLayersAndAreRewrittenFewTimes() {
    List<Layer> layers = new ArrayList<>();
    long rewritten = 0;
    for (int load = 0; load < 2000; load++) {
      layers.add(layer(load, load + 1, 5000, false));
      Layer chosen = BUSY.choose(layers, MergePolicyTest::size).orElse(null);
      if (chosen != null) {
        long rows = chosen.parts().stream().mapToLong(PartRef::id).sum();
        layers.removeIf(old -> chosen.header().includes(old.header()));
        layers.add(layer(chosen.from(), chosen.through(), rows, false));
        rewritten += rows;
      }
      assertThat(layers).hasSizeLessThan(10);
    }

    assertThat(rewritten).isLessThan(10 * 10_000_000L);
  }

  @Test
  void testLargeLayerIsNeverRewrittenForAFewRows() {
    List<Layer> layers =
        List.of(layer(0, 1, 1_000_000, false), layer(1, 2, 40, false), layer(2, 3, 50, false));

    assertThat(SETTLED.choose(layers, MergePolicyTest::size).orElseThrow().header())
        .isEqualTo(new LayerHeader(1, 3, 0));
    assertThat(SETTLED.choose(layers.subList(0, 2), MergePolicyTest::size)).isEmpty();
  }

  /** Returns layers of the same versions that lie side by side, as copied shards do. */
  private static List<Layer> shards(long... rows) {
    List<Layer> layers = new ArrayList<>();
    for (int shard = 0; shard < rows.length; shard++) {
      KeyRanges keys = KeyRanges.of(shard, shard + 1L);
      PartRef part = new PartRef(rows[shard] + shard, false, keys);
      layers.add(new Layer(keys, new LayerHeader(0, 1, 0), List.of(Piece.whole(part, 1))));
    }
    return layers;
  }

  @Test
  void testLargeSegmentOfPointsIsNotRewrittenForAGainedShard() {
    long[] many = LongStream.generate(() -> 5_000_000).limit(8).toArray();

    assertThat(SETTLED.choose(shards(30_000_000, 10_000_000), MergePolicyTest::size)).isEmpty();
    assertThat(SETTLED.choose(shards(30_000, 10_000), MergePolicyTest::size)).isPresent();
    assertThat(SETTLED.choose(shards(many), MergePolicyTest::size)).isPresent();
  }

  @Test
  void testLargeSegmentsOfShapesAreJoinedOnlyMinutesAfterAMove() {
    Function<Piece, LayerFiles.Size> ofShapes =
        piece -> new LayerFiles.Size(1, piece.part().id(), 0, piece.part().id(), false, false);
    Duration delay = MergePolicy.consolidationDelay(1);
    MergePolicy soon = MergePolicy.onDisk(delay, MergePolicy.joining(Duration.ofMinutes(1), delay));
    MergePolicy later = MergePolicy.onDisk(delay, MergePolicy.joining(delay, delay));

    assertThat(soon.choose(shards(300_000, 100), ofShapes)).isPresent();
    assertThat(soon.choose(shards(30_000_000, 10_000_000), ofShapes)).isEmpty();
    assertThat(later.choose(shards(30_000_000, 10_000_000), ofShapes)).isPresent();
  }

  @Test
  void testTableIsPurgedOnceManyDeletedRowsAreBehindTheHorizon() {
    Layer rows = layer(0, 1, 1_000_000, false);

    assertThat(
            SETTLED.isWorthPurging(List.of(rows, layer(1, 2, 30, true)), 2, MergePolicyTest::size))
        .isFalse();
    assertThat(
            BUSY.isWorthPurging(
                List.of(rows, layer(1, 2, 400_000, true)), 1, MergePolicyTest::size))
        .isFalse();
    assertThat(
            BUSY.isWorthPurging(
                List.of(rows, layer(1, 2, 400_000, true)), 2, MergePolicyTest::size))
        .isTrue();
  }
}

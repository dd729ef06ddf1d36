package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartSorterTest {
  private static final int RUNS = 15;
  private static final int ROWS_A_RUN = 40_000;

  private static final class CountedHeap implements RunHeap {
    final long limit;
    long taken;

    CountedHeap(long limit) {
      this.limit = limit;
    }

    @Override
    public synchronized boolean tryTake(long bytes, long held) {
      boolean fits = taken + held + bytes <= limit;
      taken += fits ? bytes : 0;
      return fits;
    }

    @Override
    public synchronized void giveBack(long bytes) {
      taken -= bytes;
    }
  }

  @TempDir private Path directory;

  /** The runs take 12 MB. They outgrow the first heap, and fit the second only at the end. */
  @ParameterizedTest
  @ValueSource(ints = {3, 16, 100})
  void testRunsGiveTheSameSegmentWhereverTheyLie(int mebibytes) {
    byte[] spilled;
    try (PartSorter plain = filled(RunHeap.NONE, PartSorter::flush)) {
      plain.finish();
      spilled = segmentOf(plain);
    }
    CountedHeap heap = new CountedHeap((long) mebibytes << 20);
    try (PartSorter sorter = filled(heap, PartSorter::flushInBackground)) {
      sorter.finishInBackground();

      assertThat(segmentOf(sorter)).isEqualTo(spilled);
      assertThat(heap.taken > 0).isEqualTo(mebibytes > 3);
    }
    assertThat(heap.taken).isZero();
  }

  @Test
  void testAFootprintOfManyKeysAtOnceIsThatOfEachAlone() {
    SplittableRandom random = new SplittableRandom(1);
    FootprintBuilder together = new FootprintBuilder();
    FootprintBuilder alone = new FootprintBuilder();
    for (int batch = 0; batch < 200; batch++) {
      long[] keys = random.longs(batch, 0, batch % 2 == 0 ? 300 : Grid.KEY_LIMIT).toArray();
      together.addAll(keys);
      for (long key : keys) {
        alone.add(key);
      }

      assertThat(together.ranges()).isEqualTo(alone.ranges());
    }
  }

  @Test
  void testAFootprintOfSortedKeysHasThemAllAndLeavesTheWideGaps() {
    SplittableRandom random = new SplittableRandom(1);
    FootprintBuilder footprint = new FootprintBuilder();
    List<long[]> batches = new ArrayList<>();
    for (long batch = 0; batch < 40; batch++) {
      batches.add(random.longs(1000, batch << 30, (batch << 30) + 3000).sorted().toArray());
      footprint.addAll(batches.getLast());
    }

    KeyRanges ranges = footprint.ranges();
    assertThat(batches.stream().flatMapToLong(LongStream::of)).allMatch(ranges::contains);
    assertThat(batches).noneMatch(keys -> ranges.contains(keys[0] + (1 << 20)));
  }

  private PartSorter filled(RunHeap heap, Consumer<PartSorter> flush) {
    SplittableRandom random = new SplittableRandom(1);
    PartSorter sorter =
        new PartSorter(
            PartIdentity.outsideAnyCluster(1),
            new SegmentSchema(List.of(Type.GEOMETRY), 0),
            Volume.of(directory),
            heap,
            () -> new Sampler(1));
    for (int run = 0; run < RUNS; run++) {
      PointColumn points =
          new PointColumn(
              random.doubles(ROWS_A_RUN).toArray(), random.doubles(ROWS_A_RUN).toArray(), 0);
      sorter.append(new Batch(ROWS_A_RUN, List.of(new ComputedPoints(points))));
      flush.accept(sorter);
    }
    return sorter;
  }

  private static byte[] segmentOf(PartSorter sorter) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    sorter.writeSegment(KeyRanges.ALL, out);
    return out.toByteArray();
  }
}

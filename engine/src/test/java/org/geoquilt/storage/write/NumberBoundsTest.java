package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No number lies outside the bounds by which scans decide their filters. */
class NumberBoundsTest {
  private static final int ROWS = 1000;
  private static final long FIRST = -9_000_000_000_000_000_000L;

  /** The ranks times an increment, as a worker sorts them. The later ones have wrapped round. */
  private static final long[] OFFSETS =
      LongStream.range(0, ROWS).map(rank -> rank * 18_000_000_000_000_000L).toArray();

  @TempDir private Path directory;

  @Test
  void testBoundsHoldAfterAnyAddition() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 10_000; trial++) {
      int shift = random.nextInt(Long.SIZE);
      long[] values = random.longs(4).map(value -> value >> shift).sorted().toArray();
      Numbers sums =
          new NumberPacking.Computed(values[0], values[3], row -> values[row])
              .plus(random.nextLong() >> random.nextInt(3));
      for (int row = 0; row < values.length; row++) {
        assertThat(sums.get(row)).isBetween(sums.least(), sums.greatest());
      }
    }
  }

  @Test
  void testSerialNumbersThatSpanAllOfBigintLieWithinTheirBounds() {
    assertBoundsHold(write(fields -> fields.plus(0, FIRST)));
  }

  /** An earlier release wrote such bounds when it merged those numbers with a small one. */
  @Test
  void testFalseBoundsOfAStoredSegmentAreNotBelieved() {
    assertBoundsHold(
        write(
            fields -> {
              List<Numbers> numbers = new ArrayList<>(fields.numbers());
              Numbers offsets = numbers.get(SegmentFields.values(0));
              numbers.set(
                  SegmentFields.values(0),
                  new NumberPacking.Computed(
                      5, FIRST + offsets.greatest(), row -> FIRST + offsets.get(row)));
              return new SegmentFields(numbers, fields.blobs());
            }));
  }

  /** An earlier release wrote such bounds for a run of numbers at both ends of bigint. */
  @Test
  void testNarrowLanesThatWrapRoundAreReadAsWholeOnes() {
    long first = Long.MAX_VALUE - ROWS / 2;
    Segment segment =
        write(
            fields -> {
              List<Numbers> numbers = new ArrayList<>(fields.numbers());
              numbers.set(
                  SegmentFields.values(0),
                  new NumberPacking.Computed(first, first + ROWS - 1, row -> first + row));
              return new SegmentFields(numbers, fields.blobs());
            });
    long[] expected = LongStream.range(0, ROWS).map(row -> first + row).toArray();
    assertBoundsHold(segment, expected);

    PackedColumn.Lanes lanes = segment.packed(0).values();
    int groups = Math.ceilDiv(ROWS, Long.SIZE);
    long[] words = new long[groups * lanes.bits()];
    lanes.copyWords(0, groups, words);
    assertThat(words).startsWith(expected);
  }

  private static void assertBoundsHold(Segment segment) {
    assertBoundsHold(segment, Arrays.stream(OFFSETS).map(n -> n + FIRST).toArray());
  }

  private static void assertBoundsHold(Segment segment, long[] expected) {
    PackedColumn.Lanes lanes = segment.packed(0).values();
    long[] values = new long[ROWS];
    lanes.copy(0, ROWS, values, 0);
    assertThat(values).containsExactlyInAnyOrder(expected);
    assertThat(Arrays.stream(values))
        .allMatch(value -> lanes.least() <= value && value <= lanes.greatest());
  }

  private Segment write(UnaryOperator<SegmentFields> numbering) {
    SegmentSchema schema = SegmentSchema.of(List.of(new Column("rank", Type.BIGINT)));
    try (PartSorter sorter = new PartSorter(1, schema, Volume.of(directory), new Sampler(1))) {
      sorter.append(new Batch(ROWS, List.of(new LongVector(OFFSETS))));
      sorter.finish();
      return TestSegments.build(
          out ->
              sorter
                  .runs()
                  .merge(
                      PartIdentity.outsideAnyCluster(1), KeyRanges.ALL, numbering, out, () -> {}));
    }
  }
}

package org.geoquilt.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.junit.jupiter.api.Test;

class BitmapDistinctCountTest {
  private static final long[] CENTRES = {0, -70, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE - 100};

  /** Values drift, wrap round and jump, so the bitmaps widen both ways and give up at any step. */
  @Test
  void testCountsEqualThoseOfSetsAfterAddingAndMerging() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      int groups = 1 << random.nextInt(8);
      List<Set<Long>> expected = Stream.<Set<Long>>generate(HashSet::new).limit(groups).toList();
      Accumulator merged = accumulator(random);
      merged.grow(groups);
      long centre = CENTRES[random.nextInt(CENTRES.length)];
      for (int part = 0; part < 3; part++) {
        Accumulator partial = accumulator(random);
        for (int capacity = 1; capacity <= groups; capacity *= 2) {
          partial.grow(capacity);
          centre += random.nextInt(40) == 0 ? random.nextLong() : random.nextInt(-500, 500);
          int[] groupOfRow = random.ints(random.nextInt(400), 0, capacity).toArray();
          long[] values = new long[groupOfRow.length];
          int spread = 1 << random.nextInt(14);
          for (int row = 0; row < values.length; row++) {
            values[row] = centre + random.nextInt(spread);
            expected.get(groupOfRow[row]).add(values[row]);
          }
          partial.add(groupOfRow, List.of(new LongVector(values)));
        }
        merged.merge(RowNumbers.range(0, groups), partial.states(0, groups));
      }
      assertThat(((LongVector) merged.results(0, groups)).values())
          .as("seed %d", seed)
          .containsExactly(expected.stream().mapToLong(Set::size).toArray());
    }
  }

  private static Accumulator accumulator(Random random) {
    boolean hashes = random.nextBoolean();
    return new BitmapDistinctCount(
        Type.BIGINT,
        () ->
            hashes
                ? new DistinctAccumulator(Type.BIGINT, new CountAccumulator(false))
                : new MergedDistinctCount(Type.BIGINT));
  }
}

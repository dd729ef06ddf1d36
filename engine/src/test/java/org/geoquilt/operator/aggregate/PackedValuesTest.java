package org.geoquilt.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.junit.jupiter.api.Test;

class PackedValuesTest {

  @Test
  void testSetsKeepTheirValues() {
    for (long[] set :
        List.of(
            new long[0],
            new long[] {0},
            new long[] {Long.MAX_VALUE, Long.MIN_VALUE},
            new Random(1).longs(1000).toArray())) {
      var unpacked =
          (LongVector) PackedValues.unpack(Type.BIGINT, PackedValues.packSet(set.clone()));
      assertThat(unpacked.values()).containsExactlyInAnyOrder(set);
    }
  }

  @Test
  void testDistinctCountShipsAboutAByteForEachNearbyId() {
    long[] ids = new Random(2).longs(50_000_000, 50_150_000).distinct().limit(6000).toArray();
    Accumulator count = new DistinctAccumulator(Type.BIGINT, new CountAccumulator(false));
    count.grow(1);
    count.add(new int[ids.length], List.of(new LongVector(ids)));

    assertThat((byte[]) count.states(0, 1).getFirst().get(0)).hasSizeLessThan(6200);
  }
}

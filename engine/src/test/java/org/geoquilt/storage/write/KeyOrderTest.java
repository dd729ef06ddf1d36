package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyOrderTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2047, 2048, 4096, 70_000})
  void testSortsByKeyAndThenById(int rows) {
    SplittableRandom random = new SplittableRandom(rows);
    // Keys of every magnitude give long runs that tie in their leading bits, or wholly.
    long[] keys = random.longs(rows).map(bits -> bits >>> random.nextInt(2, Long.SIZE)).toArray();
    long[] ids = random.longs(rows).toArray();
    Comparator<Integer> order =
        Comparator.<Integer>comparingLong(row -> keys[row]).thenComparingLong(row -> ids[row]);
    assertThat(KeyOrder.of(keys, ids))
        .isEqualTo(IntStream.range(0, rows).boxed().sorted(order).mapToInt(row -> row).toArray());
  }
}

package org.geoquilt.operator.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.junit.jupiter.api.Test;

class RowCoderTest {
  @Test
  void testMoreKeysThanFitInCache() {
    RowCoder coder = new RowCoder(List.of(Type.BIGINT, Type.BIGINT));
    Map<List<Long>, Integer> expected = new HashMap<>();
    Random random = new Random(1);
    for (int batch = 0; batch < 50; batch++) {
      long[] first = random.longs(Batch.TARGET_ROWS, -100_000, 100).toArray();
      long[] second = random.longs(Batch.TARGET_ROWS, 0, 2).toArray();
      int[] codes = new int[first.length];
      for (int row = 0; row < codes.length; row++) {
        codes[row] =
            expected.computeIfAbsent(List.of(first[row], second[row]), _ -> expected.size());
      }
      Batch keys = new Batch(first.length, List.of(new LongVector(first), new LongVector(second)));
      assertThat(coder.encode(keys)).isEqualTo(codes);
    }
  }

  @Test
  void testPositiveZeroStandsForBothZeros() {
    for (double first : new double[] {0.0, -0.0}) {
      Representatives shown = new Representatives(List.of(Type.DOUBLE));
      shown.offer(doubles(first, 7), new int[] {0, 1}, 2);
      shown.offer(doubles(7, -first), new int[] {1, 0}, 2);
      assertThat(shown.of(new int[] {0}, doubles(first)).column(0).get(0)).hasToString("0.0");
    }
  }

  private static Batch doubles(double... values) {
    return new Batch(values.length, List.of(new DoubleVector(values)));
  }
}

package org.geoquilt.join.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.junit.jupiter.api.Test;

class CompactBatchTest {
  private static final int ROWS = 1000;

  private final Random random = new Random(1);

  private Object[] byteStrings(int longest) {
    Object[] values = new Object[ROWS];
    for (int row = 0; row < ROWS; row++) {
      byte[] value = new byte[random.nextInt(longest + 1)];
      random.nextBytes(value);
      values[row] = value;
    }
    return values;
  }

  private static CompactBatch compact(Object[] values) {
    return new CompactBatch(
        new Batch(ROWS, List.of(new ObjectVector(values))), List.of(Type.BYTEA));
  }

  @Test
  void testByteStringsOfAnyLengthComeBackAsTheyWere() {
    for (int round = 0; round < 40; round++) {
      Object[] values = byteStrings(random.nextInt(1 << random.nextInt(10)));
      if (random.nextInt(4) == 0) {
        values[random.nextInt(ROWS)] = null;
      }
      int[] rows = random.ints(ROWS, 0, ROWS).toArray();

      Vector taken = compact(values).take(rows).column(0);

      for (int at = 0; at < rows.length; at++) {
        assertThat(taken.get(at)).isEqualTo(values[rows[at]]);
      }
    }
  }

  @Test
  void testShortByteStringsTakeLittleMoreThanTheirBytes() {
    assertThat(compact(byteStrings(10)).heapBytes()).isLessThan(10 * ROWS);
  }
}

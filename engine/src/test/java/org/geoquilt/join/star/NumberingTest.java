package org.geoquilt.join.star;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumberingTest {
  @Test
  void testBoundedCodesGetTheSameNumbersAsAnyOthers() {
    Random random = new Random(1);
    // One table serves both ways in turn, as it does in a task.
    Numbering numbering = new Numbering();
    for (int round = 0; round < 2000; round++) {
      int bound = 1 + random.nextInt(1 << random.nextInt(14));
      int[] bounded = random.ints(1 + random.nextInt(4096), 0, bound).toArray();
      int[] plain = bounded.clone();

      int size = numbering.number(plain, plain.length);
      int[] firstRows = Arrays.copyOf(numbering.firstRows(), size);

      assertThat(numbering.numberBelow(bound, bounded, bounded.length)).isEqualTo(size);
      assertThat(bounded).isEqualTo(plain);
      assertThat(Arrays.copyOf(numbering.firstRows(), size)).isEqualTo(firstRows);
    }
  }
}

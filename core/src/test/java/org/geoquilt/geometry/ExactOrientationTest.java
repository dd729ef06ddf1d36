package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExactOrientationTest {
  @Test
  void aPointThatMissesAnEdgeByLessThan106BitsIsNotOnIt() {
    assertThat(
            EdgePredicates.holds(new double[] {-0.1, 0.5, -0.7000000000000001, -0.1}, 0, -0.4, 0.2))
        .isFalse();
  }

  @Test
  void nearlyCollinearPointsAreOrientedAsInExactArithmetic() {
    SplittableRandom random = new SplittableRandom(1);
    double[] units = {0.1, 0.5, 1e-160, 1e160};
    for (int trial = 0; trial < 20_000; trial++) {
      double unit = units[trial % 50 == 0 ? random.nextInt(4) : random.nextInt(2)];
      int origin = random.nextBoolean() ? 0 : 1000;
      double[] at = random.ints(6, -4, 5).mapToDouble(step -> (origin + step) * unit).toArray();
      int exact =
          minus(at[2], at[0])
              .multiply(minus(at[5], at[1]))
              .compareTo(minus(at[3], at[1]).multiply(minus(at[4], at[0])));
      assertThat(ExactOrientation.of(at[0], at[1], at[2], at[3], at[4], at[5])).isEqualTo(exact);
    }
  }

  private static BigDecimal minus(double one, double other) {
    return new BigDecimal(one).subtract(new BigDecimal(other));
  }
}

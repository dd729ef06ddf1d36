package org.geoquilt.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.junit.jupiter.api.Test;

class IntegerSumTest {
  @Test
  void testWeightedTermsMayOverflowALong() {
    long[] terms = {Long.MAX_VALUE, Long.MIN_VALUE, 1L << 61, -7, 0};
    long[] weights = {3, 2, 4, 1_000_000_000_000L, 5};
    IntegerSum sum = new IntegerSum(Type.NUMERIC);
    sum.grow(terms.length);

    sum.addWeighted(RowNumbers.range(0, terms.length), List.of(new LongVector(terms)), weights);

    for (int group = 0; group < terms.length; group++) {
      assertThat(sum.results(group, group + 1).get(0))
          .isEqualTo(BigDecimal.valueOf(terms[group]).multiply(BigDecimal.valueOf(weights[group])));
    }
  }
}

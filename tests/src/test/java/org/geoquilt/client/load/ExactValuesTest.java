package org.geoquilt.client.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;

class ExactValuesTest {
  @Test
  void testDecimalTextIsNotTakenForABinaryFloat() {
    assertThat(ExactValues.widened("110101001001000123.00", Type.DOUBLE, Type.NUMERIC))
        .isEqualTo("110101001001000123.00");
  }
}

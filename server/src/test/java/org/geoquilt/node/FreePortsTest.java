package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void testPortsThatAreNotYetBoundGoToNoOtherProcess() {
    try (FreePorts one = new FreePorts(0);
        FreePorts other = new FreePorts(0)) {
      assertThat(Math.abs(one.reserve(30) - other.reserve(30))).isGreaterThanOrEqualTo(30);
    }
  }
}

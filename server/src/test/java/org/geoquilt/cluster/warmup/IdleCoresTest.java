package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.geoquilt.cluster.warmup.IdleCores.Ticks;
import org.junit.jupiter.api.Test;

class IdleCoresTest {
  /** The first processor has been busy, and the second idle. */
  private static final List<String> STATISTICS =
      List.of(
          "cpu  100 0 0 100 0 0 0 0 0 0",
          "cpu0 90 0 0 0 0 0 0 10 0 0",
          "cpu1 0 0 0 100 0 0 0 0 0 0",
          "intr 5 0 0");

  @Test
  void testOnlyTheAllowedProcessorsCount() {
    assertThat(wasSpare(0b01)).isFalse();
    assertThat(wasSpare(0b10)).isTrue();
    assertThat(wasSpare(0b11)).isTrue();
  }

  @Test
  void testHalfOfTheProcessorsMustBeIdle() {
    assertThat(new Ticks(1500, 3200).wasSpareSince(new Ticks(0, 0))).isFalse();
    assertThat(new Ticks(1600, 3200).wasSpareSince(new Ticks(0, 0))).isTrue();
  }

  private static boolean wasSpare(int allowed) {
    return Ticks.of(STATISTICS, BigInteger.valueOf(allowed)).wasSpareSince(new Ticks(0, 0));
  }
}

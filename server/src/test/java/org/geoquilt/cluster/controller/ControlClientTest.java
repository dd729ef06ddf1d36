package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ControlClientTest {
  /** Workers of one core took over two minutes for their shares of these rows. */
  @Test
  void publishingOutwaitsSlowMergesOfAProductionShare() {
    assertThat(ControlClient.limitOfMerging(4_000_000_000L, 400))
        .isBetween(Duration.ofMinutes(5), Duration.ofMinutes(10));
  }

  @Test
  void stuckWorkerHoldsUpFewRowsForAboutAMinute() {
    assertThat(ControlClient.limitOfMerging(1_000_000, 6))
        .isBetween(Duration.ofSeconds(60), Duration.ofSeconds(70));
  }
}

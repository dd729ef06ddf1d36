package org.geoquilt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SingleLossesTest {
  private static final List<List<String>> SETS = List.of(List.of("a", "b", "c"));

  @Test
  void testThreeZones() {
    assertThat(SingleLosses.describe(SETS, Map.of("a", "x", "b", "y", "c", "z")))
        .containsExactly("Losing any one worker or host would cost no data and stop no loads.");
  }

  @Test
  void testTwoReplicasInOneZone() {
    assertThat(SingleLosses.describe(SETS, Map.of("a", "x", "b", "x", "c", "z")))
        .containsExactly("Losing any one of these would stop loads: host x");
  }

  @Test
  void testWorkerThatIsDownDoesNotCount() {
    assertThat(SingleLosses.describe(SETS, Map.of("a", "x", "b", "x")))
        .containsExactly(
            "Losing any one of these would cost data: host x",
            "Losing any one of these would stop loads: a, b");
  }

  @Test
  void testReplicaThatIsBehindDoesNotCount() {
    assertThat(
            SingleLosses.describe(Map.of(SETS.getFirst(), 1), Map.of("a", "x", "b", "x", "c", "x")))
        .containsExactly("Losing any one of these would cost data: a, b, c, host x");
  }

  @Test
  void testNoReplicaIsUp() {
    assertThat(SingleLosses.describe(SETS, Map.of()))
        .containsExactly("Some tiles have no replica that is up.");
  }
}

package org.geoquilt.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharesTest {
  private static final Map<String, Double> COSTS = Map.of("dear", 1.5, "usual", 1.0, "cheap", 0.7);

  @Test
  void workersWhoseKeysCostMoreEndUpNoBusier() {
    Shares shares = Shares.EQUAL;
    for (int second = 0; second < 60; second++) {
      shares = shares.after(atPeak(shares));
    }
    assertThat(atPeak(shares).values()).allMatch(pressure -> pressure.busy() > 0.9);
  }

  /** The one with the most work holds the others up. */
  private static Map<String, Pressure> atPeak(Shares shares) {
    Map<String, Double> work = shares.times(COSTS);
    double most = work.values().stream().max(Double::compare).orElseThrow();
    Map<String, Pressure> pressures = new HashMap<>();
    work.forEach((worker, its) -> pressures.put(worker, new Pressure(10, 1, its / most)));
    return pressures;
  }
}

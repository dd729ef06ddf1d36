package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlanCostsTest {
  private final PlanCosts.OfKind costs = new PlanCosts.OfKind();

  @Test
  void testOneDearTaskMovesTheEstimateLittleAndAStreamOfThemAllTheWay() {
    costs.add("a", 3);
    costs.add("a", 500);
    assertThat(costs.millisPerShare("a")).isLessThan(15);

    for (int task = 0; task < 10; task++) {
      costs.add("a", 500);
    }
    assertThat(costs.millisPerShare("a")).isBetween(350.0, 500.0);
  }

  @Test
  void testTaskWithoutMeasurableTimeDoesNotFixTheEstimate() {
    costs.add("a", 0);
    costs.add("a", 10);

    assertThat(costs.millisPerShare("a")).isPositive().isFinite();
  }
}

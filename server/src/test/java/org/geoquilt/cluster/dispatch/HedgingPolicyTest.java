package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.geoquilt.cluster.health.ClusterHealth;
import org.geoquilt.cluster.health.WorkerLoad;
import org.junit.jupiter.api.Test;

class HedgingPolicyTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  @Test
  void theTailIsShortHoweverManyWorkersThereAre() {
    assertThat(HedgingPolicy.areTail(1, 9)).isFalse();
    assertThat(HedgingPolicy.areTail(2, 48)).isTrue();
    assertThat(HedgingPolicy.areTail(6, 394)).isTrue();
    assertThat(HedgingPolicy.areTail(20, 380)).isFalse();
  }

  @Test
  void nothingIsLateUntilTheBulkHasEnded() {
    assertThat(HedgingPolicy.isLate(60 * SECOND, HedgingPolicy.NOT_YET)).isFalse();
    assertThat(HedgingPolicy.isLate(2 * SECOND, SECOND)).isFalse();
    assertThat(HedgingPolicy.isLate(3 * SECOND, SECOND)).isTrue();
  }

  @Test
  void onlyTheLastFewOfManyCanBeStuck() {
    HedgingPolicy stragglers =
        new HedgingPolicy(ClusterHealth.of(Set.of(), Map.of(), WorkerLoad.NONE), false, SECOND);
    assertThat(stragglers.isStuck(4 * SECOND, 2, 398)).isTrue();
    assertThat(stragglers.isStuck(2 * SECOND, 2, 398)).isFalse();
    assertThat(stragglers.isStuck(4 * SECOND, 100, 300)).isFalse();
    assertThat(stragglers.isStuck(60 * SECOND, 1, 7)).isFalse();
  }
}

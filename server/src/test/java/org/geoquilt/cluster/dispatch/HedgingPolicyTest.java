package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.geoquilt.cluster.health.ClusterHealth;
import org.junit.jupiter.api.Test;

class HedgingPolicyTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private static HedgingPolicy awaiting(int awaited, int completed) {
    return new HedgingPolicy(
        new ClusterHealth(Set.of("well"), Set.of(), Set.of()), awaited, false, completed, SECOND);
  }

  @Test
  void onlyTheLastFewOfManyCanBeStuck() {
    assertThat(awaiting(2, 398).isOverdue("well", 4 * SECOND, 4 * SECOND)).isTrue();
    assertThat(awaiting(2, 398).isOverdue("well", 2 * SECOND, 2 * SECOND)).isFalse();
    assertThat(awaiting(100, 300).isOverdue("well", 4 * SECOND, 4 * SECOND)).isFalse();
    assertThat(awaiting(1, 7).isOverdue("well", 60 * SECOND, 60 * SECOND)).isFalse();
  }

  @Test
  void testOnlyTheTailOfManyTasksStragglesAndADearOneLater() {
    assertThat(HedgingPolicy.areStragglers(2, 30)).isTrue();
    assertThat(HedgingPolicy.areStragglers(12, 20)).isFalse();
    assertThat(HedgingPolicy.areStragglers(1, 3)).isFalse();

    long usual = SECOND / 20;
    assertThat(HedgingPolicy.stragglesAfterNanos(usual, 5)).isBetween(usual, 2 * usual);
    assertThat(HedgingPolicy.stragglesAfterNanos(usual, 100)).isGreaterThan(SECOND / 5);
  }

  @Test
  void aLongTaskThatReportsIsLeftAlone() {
    assertThat(awaiting(1, 399).isOverdue("well", 60 * SECOND, SECOND / 4)).isFalse();
  }

  @Test
  void aSilentWorkerIsOverdueWhateverTheOthersDo() {
    assertThat(awaiting(400, 0).isOverdue("silent", SECOND, SECOND)).isTrue();
  }
}

package org.geoquilt.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  @Test
  void theTailIsShortHoweverManyWorkersThereAre() {
    assertThat(Stragglers.areTail(1, 9)).isFalse();
    assertThat(Stragglers.areTail(2, 48)).isTrue();
    assertThat(Stragglers.areTail(6, 394)).isTrue();
    assertThat(Stragglers.areTail(20, 380)).isFalse();
  }

  @Test
  void nothingIsLateUntilTheBulkHasEnded() {
    assertThat(Stragglers.isLate(60 * SECOND, Stragglers.NOT_YET)).isFalse();
    assertThat(Stragglers.isLate(2 * SECOND, SECOND)).isFalse();
    assertThat(Stragglers.isLate(3 * SECOND, SECOND)).isTrue();
  }

  @Test
  void onlyTheLastFewOfManyCanBeStuck() {
    Stragglers stragglers =
        new Stragglers(Outlook.of(Set.of(), Map.of(), Pressure.NONE), false, SECOND);
    assertThat(stragglers.isStuck(4 * SECOND, 2, 398)).isTrue();
    assertThat(stragglers.isStuck(2 * SECOND, 2, 398)).isFalse();
    assertThat(stragglers.isStuck(4 * SECOND, 100, 300)).isFalse();
    assertThat(stragglers.isStuck(60 * SECOND, 1, 7)).isFalse();
  }
}

package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderWatchTest {
  private final LeaderWatch watch = new LeaderWatch();

  /** Returns the milliseconds at which it leaves a leader that runs and stops by turns. */
  private List<Long> departures(int runningMillis, int stoppedMillis, int seconds) {
    List<Long> times = new ArrayList<>();
    long lastPing = 0;
    for (long now = 1; now <= 1000L * seconds; now++) {
      if (now % (runningMillis + stoppedMillis) < runningMillis && now - lastPing >= 50) {
        lastPing = now;
        watch.hear();
      }
      if (now % LeaderWatch.TICK.toMillis() == 0 && watch.tick()) {
        times.add(now);
      }
    }
    return times;
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "10, 90", "500, 200", "5000, 400"})
  void testLeaderWithShortOrRarePausesStays(int runningMillis, int stoppedMillis) {
    assertThat(departures(runningMillis, stoppedMillis, 600)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100, 60000, 700", "100, 900, 700", "100, 500, 1200", "50, 300, 3000"})
  void testLeaderThatIsSilentOrCrawlsIsLeft(int runningMillis, int stoppedMillis, long latest) {
    assertThat(departures(runningMillis, stoppedMillis, 10).getFirst()).isLessThanOrEqualTo(latest);
  }

  @Test
  void testEachOfManySilencesIsLeftIfLeadersArePromptBetweenThem() {
    assertThat(departures(9_300, 700, 600)).hasSize(60);
  }

  @Test
  void testLeadersThatAllCrawlAreSeldomLeft() {
    assertThat(departures(100, 900, 610)).hasSize(3 + 30);
  }
}

package org.geoquilt.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
  private static final InetAddress HERE = InetAddresses.forString("127.0.0.1");
  private static final InetAddress THERE = InetAddresses.forString("10.0.0.2");

  private final List<Long> waits = new ArrayList<>();
  private long now;
  private Runnable whileWaiting = () -> {};
  private final LoginThrottle throttle =
      new LoginThrottle(
          () -> now,
          wait -> {
            waits.add(wait.toSeconds());
            whileWaiting.run();
          });

  private void guess(int times) {
    for (int i = 0; i < times; i++) {
      throttle.settle(HERE, "ann", false);
    }
  }

  @Test
  void afterAFewFailuresEvenTheRightPasswordWaits() {
    guess(5);
    assertThat(waits).isEmpty();
    guess(4);
    throttle.settle(HERE, "ann", true);
    assertThat(waits).containsExactly(1L, 2L, 3L, 3L, 3L);
  }

  @Test
  void othersDoNotWaitAndNorDoesTheUserAFewSecondsLater() {
    guess(1000);
    waits.clear();
    throttle.settle(THERE, "ann", true);
    throttle.settle(HERE, "bob", true);
    now += Duration.ofSeconds(5).toNanos();
    throttle.settle(HERE, "ann", true);
    assertThat(waits).isEmpty();
  }

  @Test
  void moreConnectionsGiveAGuesserOnlySoMuch() {
    guess(5);
    whileWaiting = () -> guess(1);
    assertThatThrownBy(() -> guess(1)).hasMessageContaining("too many failed logins");
    assertThat(waits).hasSize(LoginThrottle.MOST_HELD);
    assertThatThrownBy(() -> throttle.settle(HERE, "ann", true))
        .hasMessageContaining("too many failed logins");
  }
}

package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingLoginsTest {
  private final WaitingLogins logins = new WaitingLogins();

  private long admitted(String address) {
    return IntStream.range(0, 1000)
        .filter(_ -> logins.enter(InetAddress.ofLiteral(address)))
        .count();
  }

  @Test
  void oneAddressCannotTakeEveryPlace() {
    assertThat(admitted("10.0.0.1")).isEqualTo(WaitingLogins.MOST_FROM_AN_ADDRESS);
    assertThat(admitted("10.0.0.2") + admitted("10.0.0.3"))
        .isEqualTo(WaitingLogins.MOST - WaitingLogins.MOST_FROM_AN_ADDRESS);
    logins.leave(InetAddress.ofLiteral("10.0.0.1"));
    assertThat(admitted("10.0.0.4")).isOne();
  }
}

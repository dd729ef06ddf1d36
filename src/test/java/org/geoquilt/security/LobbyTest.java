package org.geoquilt.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LobbyTest {
  @Test
  void aFloodFromElsewhereNeverEvictsTheOldestStay() {
    Lobby lobby = new Lobby(3, Duration.ofHours(1));
    List<Integer> evicted = new ArrayList<>();
    Lobby.Stay honest = lobby.enter("office", () -> evicted.add(0));
    List<Lobby.Stay> flood =
        IntStream.rangeClosed(1, 5)
            .mapToObj(k -> lobby.enter("attacker", () -> evicted.add(k)))
            .toList();
    assertThat(evicted).containsExactly(1, 2, 3);
    assertThat(honest.leave()).isTrue();
    assertThat(flood.stream().map(Lobby.Stay::leave))
        .containsExactly(false, false, false, true, true);
  }

  @Test
  void ourOwnWaitIsNotCountedAgainstTheClient() throws InterruptedException {
    CountDownLatch evicted = new CountDownLatch(1);
    Lobby.Stay stay = new Lobby(1, Duration.ofSeconds(1)).enter("a", evicted::countDown);

    boolean evictedMeanwhile =
        stay.excusing(() -> Uninterruptibles.awaitUninterruptibly(evicted, Duration.ofSeconds(2)));

    assertThat(evictedMeanwhile).isFalse();
    assertThat(stay.wasHeldUp()).isTrue();
    evicted.await();
  }
}

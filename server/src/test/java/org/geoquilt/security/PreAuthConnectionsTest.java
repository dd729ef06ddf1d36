package org.geoquilt.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.geoquilt.KnownBug;
import org.junit.jupiter.api.Test;

class PreAuthConnectionsTest {
  @Test
  void aFloodFromElsewhereNeverEvictsTheOldestLogin() {
    PreAuthConnections preAuth = new PreAuthConnections(3, Duration.ofHours(1));
    List<Integer> evicted = new ArrayList<>();
    PreAuthConnections.PendingLogin honest = preAuth.enter("office", () -> evicted.add(0));
    List<PreAuthConnections.PendingLogin> flood =
        IntStream.rangeClosed(1, 5)
            .mapToObj(k -> preAuth.enter("attacker", () -> evicted.add(k)))
            .toList();
    assertThat(evicted).containsExactly(1, 2, 3);
    assertThat(honest.leave()).isTrue();
    assertThat(flood.stream().map(PreAuthConnections.PendingLogin::leave))
        .containsExactly(false, false, false, true, true);
  }

  @Test
  void ourOwnWaitIsNotCountedAgainstTheClient() throws InterruptedException {
    CountDownLatch evicted = new CountDownLatch(1);
    PreAuthConnections.PendingLogin login =
        new PreAuthConnections(1, Duration.ofSeconds(1)).enter("a", evicted::countDown);

    boolean evictedMeanwhile =
        login.untimed(() -> Uninterruptibles.awaitUninterruptibly(evicted, Duration.ofSeconds(2)));

    assertThat(evictedMeanwhile).isFalse();
    assertThat(login.wasHeldUp()).isTrue();
    evicted.await();
  }

  @Test
  void testSilentFloodSparesALoginFromItsOwnAddress() {
    PreAuthConnections preAuth = new PreAuthConnections(4, Duration.ofHours(1));
    List<Integer> evicted = new ArrayList<>();
    preAuth.enter("office", () -> evicted.add(0)).identify("ann");

    IntStream.rangeClosed(1, 6).forEach(k -> preAuth.enter("office", () -> evicted.add(k)));

    assertThat(evicted).containsExactly(1, 2, 3);
  }

  @Test
  void testFloodOfVariedNamesSparesAUserWhoHasLoggedInFromThere() {
    PreAuthConnections preAuth = new PreAuthConnections(4, Duration.ofHours(1));
    try (PreAuthConnections.PendingLogin earlier = preAuth.enter("office", () -> {})) {
      earlier.identify("ann");
      earlier.noteProof();
    }
    List<Integer> evicted = new ArrayList<>();
    preAuth.enter("office", () -> evicted.add(0)).identify("ann");
    IntStream.rangeClosed(1, 6)
        .forEach(k -> preAuth.enter("office", () -> evicted.add(k)).identify("user" + k));
    assertThat(evicted).containsExactly(1, 2, 3);
  }

  @Test
  @KnownBug(name = "floods-keep-logins-out", failsWith = "not to contain")
  void testFloodOfVariedNamesSparesAFirstLogin() {
    PreAuthConnections preAuth = new PreAuthConnections(4, Duration.ofHours(1));
    List<String> evicted = new ArrayList<>();
    List.of("ann", "a", "b", "c", "d")
        .forEach(name -> preAuth.enter("office", () -> evicted.add(name)).identify(name));
    assertThat(evicted).doesNotContain("ann");
  }
}

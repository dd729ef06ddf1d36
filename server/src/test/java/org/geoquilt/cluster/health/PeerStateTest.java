package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PeerStateTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;

  @Test
  void testTimeoutGrowsOnlyWhenMostWorkersAreSlow() {
    long least = 200 * MILLISECOND;
    assertThat(AdaptiveTimeout.nanos(LongStream.of(5 * SECOND, 5 * SECOND))).isEqualTo(least);
    assertThat(AdaptiveTimeout.nanos(LongStream.of(0, 0, 5 * SECOND, 5 * SECOND, 5 * SECOND)))
        .isEqualTo(least);
    assertThat(AdaptiveTimeout.nanos(LongStream.generate(() -> SECOND).limit(4)))
        .isEqualTo(4 * SECOND);
    assertThat(AdaptiveTimeout.nanos(LongStream.generate(() -> 60 * SECOND).limit(4)))
        .isEqualTo(AdaptiveTimeout.MOST.toNanos());
  }

  @Test
  void aSuspectStaysOneUntilItIsHeardFromAndSetsNoStandard() {
    PeerState peer = new PeerState(0);
    assertThat(peer.beginAsking(SECOND)).isTrue();
    assertThat(peer.isSuspect(2 * SECOND, SECOND)).isFalse();
    assertThat(peer.delay(2 * SECOND)).containsExactly(SECOND);
    assertThat(peer.isSuspect(3 * SECOND - PeerState.CONFIRMATION_NANOS, SECOND))
        .as("this node may have been paused")
        .isFalse();
    assertThat(peer.isSuspect(3 * SECOND, SECOND)).isTrue();
    assertThat(peer.isSuspect(3 * SECOND, 8 * SECOND)).isTrue();
    assertThat(peer.delay(3 * SECOND)).isEmpty();
    assertThat(peer.endedTask(WorkerLoad.NONE, 4 * SECOND)).isTrue();
    assertThat(peer.isSuspect(4 * SECOND, SECOND)).isFalse();
  }

  @Test
  void testRepeatedDelaysDoubleTheHandicapAndOneHiccupDoesNot() {
    PeerState peer = new PeerState(0);
    peer.noteTransit(5 * SECOND);
    assertThat(peer.transitHandicap()).isLessThan(2);
    IntStream.range(0, 3).forEach(_ -> peer.noteTransit(60 * MILLISECOND));
    assertThat(peer.transitHandicap()).isGreaterThan(2);
    IntStream.range(0, 20).forEach(_ -> peer.noteTransit(MILLISECOND / 2));
    assertThat(peer.transitHandicap()).isLessThan(1.2);
  }

  @Test
  void aWorkerThatIsOnlyBusyIsAskedLessAndLessOften() {
    PeerState peer = new PeerState(0);
    int asked = 0;
    for (long now = 0; now < 10 * SECOND; now += 100 * MILLISECOND) {
      if (peer.beginAsking(now)) {
        asked++;
        peer.answered(WorkerLoad.NONE, now, 1500 * MILLISECOND);
        peer.endAsking();
      }
    }
    assertThat(asked).isBetween(8, 10);
    peer.endedTask(WorkerLoad.NONE, 10 * SECOND);
    assertThat(peer.beginAsking(10 * SECOND + 400 * MILLISECOND)).isTrue();
  }
}

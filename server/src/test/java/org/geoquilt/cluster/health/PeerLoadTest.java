package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerLoadTest {
  private static final long SECOND = 1_000_000_000;

  private final PeerLoad peer = new PeerLoad();

  @Test
  void testBacklogOfOtherNodesFadesAndOwnTasksDoNot() {
    peer.sent(3);
    peer.reported(new WorkerLoad.Backlog(30, 0, 1), 0);
    assertThat(peer.backlogMillis(0)).isEqualTo(30);
    assertThat(peer.backlogMillis(SECOND)).isBetween(3.0, 3.5);
    peer.ended(3, SECOND);
    assertThat(peer.backlogMillis(10 * SECOND)).isLessThan(1e-9);
  }

  @Test
  void testOwnTasksAreSharedAmongTheCores() {
    peer.reported(new WorkerLoad.Backlog(0, 0, 6), 0);
    peer.sent(60);
    assertThat(peer.backlogMillis(0)).isEqualTo(10);
  }

  @Test
  void testWorkerThatStandsStillCountsAsBacklogged() {
    peer.sent(4);
    peer.await(0);
    assertThat(peer.backlogMillis(SECOND / 1000)).isEqualTo(4);
    assertThat(peer.backlogMillis(SECOND / 10)).isEqualTo(100);

    peer.ended(4, SECOND / 10);
    assertThat(peer.backlogMillis(SECOND / 10)).as("after its task is cancelled").isEqualTo(96);
    peer.answered(SECOND / 10);
    assertThat(peer.backlogMillis(SECOND)).isZero();
  }

  @Test
  void testSlowWorkerIsFoundOutAndForgiven() {
    peer.took(10_000, 10, 0);
    assertThat(peer.pace(0)).as("one dear query says little").isLessThan(1.1);
    IntStream.range(0, 100).forEach(_ -> peer.took(50, 10, 0));
    assertThat(peer.pace(0)).isBetween(4.9, 5.0);
    assertThat(peer.pace(60 * SECOND)).isLessThan(1.01);
  }
}

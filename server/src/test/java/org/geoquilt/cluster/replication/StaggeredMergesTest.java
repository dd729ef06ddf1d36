package org.geoquilt.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.cluster.replication.StaggeredMerges.LARGE_BYTES;
import static org.geoquilt.cluster.replication.StaggeredMerges.LONGEST_WAIT;
import static org.geoquilt.cluster.replication.StaggeredMerges.QUERIED;
import static org.geoquilt.cluster.replication.StaggeredMerges.UNQUERIED;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.junit.jupiter.api.Test;

class StaggeredMergesTest {
  private long now;
  private Duration work = Duration.ofSeconds(1);
  private final StaggeredMerges besideBusyMirror =
      new StaggeredMerges(() -> true, () -> work, () -> now);

  @Test
  void testOnlyOneMirrorIsInALargeMergeAndAnAbsentOneCountsAsIdle() {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (RpcServer a = new RpcServer("a", loopback, Optional.empty());
        RpcServer b = new RpcServer("b", loopback, Optional.empty());
        RpcClient rpc =
            new RpcClient(
                name ->
                    Optional.ofNullable(Map.of("a", a, "b", b).get(name))
                        .map(server -> "127.0.0.1:" + server.port()),
                Optional.empty())) {
      StaggeredMerges first = StaggeredMerges.serve(a, rpc, () -> Set.of("b", "gone"), () -> work);
      StaggeredMerges second = StaggeredMerges.serve(b, rpc, () -> Set.of("a", "gone"), () -> work);

      Runnable meanwhile =
          () -> {
            assertThat(second.tryRun(LARGE_BYTES, () -> {})).isFalse();
            assertThat(second.tryRun(LARGE_BYTES - 1, () -> {})).isTrue();
          };
      assertThat(first.tryRun(LARGE_BYTES, meanwhile)).isTrue();
      assertThat(second.tryRun(LARGE_BYTES, () -> {})).isTrue();
    }
  }

  @Test
  void testWorkerWithoutQueriesDoesNotWait() {
    assertThat(besideBusyMirror.tryRun(LARGE_BYTES, () -> {})).isFalse();
    now += UNQUERIED.toNanos();
    assertThat(besideBusyMirror.tryRun(LARGE_BYTES, () -> {})).isTrue();
  }

  @Test
  void testQueryThatEndedBeforeTheMergeFellDueBeginsNoWait() {
    besideBusyMirror.noteQueries();
    now += QUERIED.toNanos();
    assertThat(besideBusyMirror.tryRun(LARGE_BYTES, () -> {})).isTrue();
  }

  @Test
  void testWaitOutlastsAShortGapBetweenQueries() {
    assertThat(besideBusyMirror.tryRun(LARGE_BYTES, () -> {})).isFalse();
    now += UNQUERIED.toNanos() - 1;
    assertThat(besideBusyMirror.tryRun(LARGE_BYTES, () -> {})).isFalse();
  }

  @Test
  void testEachWaitEndsAtTheLimit() {
    for (int wait = 0; wait < 2; wait++) {
      long began = now;
      do {
        now += Duration.ofSeconds(1).toNanos();
        work = work.plusMillis(1);
      } while (!besideBusyMirror.tryRun(LARGE_BYTES, () -> {}));
      assertThat(Duration.ofNanos(now - began)).isEqualTo(LONGEST_WAIT.plusSeconds(1));
    }
  }

  @Test
  void testFailedMergeEndsItsTurn() {
    StaggeredMerges alone = new StaggeredMerges(() -> false, () -> work, () -> now);
    Runnable failing =
        () -> {
          throw new IllegalStateException();
        };
    assertThatThrownBy(() -> alone.tryRun(LARGE_BYTES, failing))
        .isInstanceOf(IllegalStateException.class);
    assertThat(alone.isMerging()).isFalse();
  }
}

package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.cluster.health.GatewayMonitor.Verdict;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.junit.jupiter.api.Test;

/** The committer's epoch waits for a worker, which never answers the committer. */
class GatewayMonitorTest {
  private static final int COMPARISONS = 5;
  private static final int MOST_TICKS = 2000;

  private final AtomicInteger comparisons = new AtomicInteger();
  private final AtomicBoolean pausesWhenAsked = new AtomicBoolean(true);

  /** A pause begins with the committer's call, and outlasts one call of the observer's. */
  private final AtomicBoolean isPaused = new AtomicBoolean();

  @Test
  void testCommitterIsUnfitOnlyIfTheWorkerStillAnswersOthers() {
    try (RpcServer worker = listen("worker");
        RpcServer committer = listen("committer");
        RpcClient ofCommitter = new RpcClient(_ -> missWorker(), Optional.empty());
        RpcClient ofObserver =
            new RpcClient(
                name ->
                    name.equals("committer")
                        ? address(committer)
                        : address(worker).filter(_ -> !isPaused.getAndSet(false)),
                Optional.empty())) {
      worker.serve(WorkerStatus.ASK, _ -> new WorkerStatus(WorkerLoad.NONE, 0));
      GatewayMonitor waiting = new GatewayMonitor(ofCommitter);
      waiting.serveOn(committer);
      waiting.report(() -> new GatewayMonitor.Status(false, Set.of("worker")));
      GatewayMonitor observer = new GatewayMonitor(ofObserver);

      for (int tick = 0; comparisons.get() < COMPARISONS; tick++) {
        assertThat(verdictAt(tick, observer)).isNotEqualTo(Verdict.UNFIT);
      }

      pausesWhenAsked.set(false);
      int tick = 0;
      while (verdictAt(tick, observer) != Verdict.UNFIT) {
        tick++;
      }
    }
  }

  private Optional<String> missWorker() {
    isPaused.set(pausesWhenAsked.get());
    comparisons.incrementAndGet();
    return Optional.empty();
  }

  private static Verdict verdictAt(int tick, GatewayMonitor observer) {
    assertThat(tick).as("ticks without the expected verdict").isLessThan(MOST_TICKS);
    Uninterruptibles.sleepUninterruptibly(GatewayMonitor.TICK);
    return observer.verdictOn("committer");
  }

  private static RpcServer listen(String name) {
    return new RpcServer(
        name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
  }

  private static Optional<String> address(RpcServer server) {
    return Optional.of("localhost:" + server.port());
  }
}

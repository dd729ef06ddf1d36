package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.store.Inventory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkerFanOutTest {
  /** Three workers, none of which ends its warm-up until all have fetched. */
  private static final class WarmingWorkers implements Replicas {
    final Phaser warmUps = new Phaser(3);
    final AtomicInteger fetching = new AtomicInteger();
    final AtomicInteger mostFetching = new AtomicInteger();

    @Override
    public void copy(
        String worker,
        List<Copy> copies,
        long bytesPerSecond,
        KeyRanges keysAfter,
        Runnable fetched) {
      copy(worker, copies, bytesPerSecond);
      fetched.run();
      warmUps.arriveAndAwaitAdvance();
    }

    @Override
    public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
      mostFetching.accumulateAndGet(fetching.incrementAndGet(), Math::max);
      fetching.decrementAndGet();
    }

    @Override
    public Inventory inventory(String worker, long version) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void checkpoint(String worker, Checkpoints order) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void discard(String worker, Discard discard) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void testWorkerThatWarmsUpLetsTheNextFetch() {
    Catalog catalog = new Catalog(new MemoryEnsemble().connect());
    Map<String, List<Replicas.Copy>> orders =
        Map.of("a", List.of(), "b", List.of(), "c", List.of());
    for (String name : orders.keySet()) {
      catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, 1));
    }
    WarmingWorkers workers = new WarmingWorkers();

    new WorkerFanOut(catalog.members(), workers).copy(orders, new CopyRate(1, 1 << 20));

    assertThat(workers.warmUps.getPhase()).isEqualTo(1);
    assertThat(workers.mostFetching).hasValue(1);
  }
}

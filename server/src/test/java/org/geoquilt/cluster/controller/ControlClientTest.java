package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.rpc.RpcClient;
import org.junit.jupiter.api.Test;

class ControlClientTest {
  /** Workers of one core took over two minutes for their shares of these rows. */
  @Test
  void publishingOutwaitsSlowMergesOfAProductionShare() {
    assertThat(ControlClient.limitOfMerging(4_000_000_000L, 400))
        .isBetween(Duration.ofMinutes(5), Duration.ofMinutes(10));
  }

  @Test
  void testDrainCountsWorkersWhoseArrivalWasNotYetReported() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    MetadataStore connection = ensemble.connect();
    Catalog unwatched =
        new Catalog(
            Reflection.newProxy(
                MetadataStore.class,
                (_, method, arguments) ->
                    method.getName().equals("watch")
                        ? null
                        : method.invoke(connection, arguments)));
    for (int number = 1; number <= 4; number++) {
      unwatched.members().all();
      new Catalog(ensemble.connect())
          .members()
          .join(new Registration("worker-" + number, Member.Role.WORKER, "a:" + number, "a", 1));
    }
    Runnable stopBeforeMoving =
        () -> {
          throw new CancellationException();
        };
    try (RpcClient client = new RpcClient(_ -> Optional.empty(), Optional.empty())) {
      assertThatThrownBy(
              () -> new ControlClient(unwatched, client).drain("worker-1", stopBeforeMoving))
          .isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void stuckWorkerHoldsUpFewRowsForAboutAMinute() {
    assertThat(ControlClient.limitOfMerging(1_000_000, 6))
        .isBetween(Duration.ofSeconds(60), Duration.ofSeconds(70));
  }
}

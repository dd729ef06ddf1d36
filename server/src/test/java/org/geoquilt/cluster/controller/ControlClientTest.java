package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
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
}

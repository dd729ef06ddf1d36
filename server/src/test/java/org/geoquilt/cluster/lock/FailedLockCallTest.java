package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.junit.jupiter.api.Test;

class FailedLockCallTest {
  @Test
  void testKeeperThatAnswersProbesKeepsItsRole() {
    Catalog catalog = new Catalog(new MemoryEnsemble().connect());
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (RpcServer server = new RpcServer("first", anyPort, Optional.empty());
        RpcClient client =
            new RpcClient(_ -> Optional.of("localhost:" + server.port()), Optional.empty())) {
      GatewayMonitor monitor = new GatewayMonitor(client);
      monitor.serveOn(server);
      AtomicInteger calls = new AtomicInteger();
      server.serve(
          LockProtocol.CALL,
          _ -> {
            if (calls.incrementAndGet() == 2) {
              throw new SqlException(SqlState.OUT_OF_MEMORY, "the keeper is short of memory");
            }
            return new LockProtocol.Done(List.of());
          });
      catalog.members().join(new Registration("first", Member.Role.GATEWAY, "", "", 1));
      LockKeeperTerm term = new LockKeeperTerm(catalog.newId(), "first");
      assertThat(catalog.lockKeeper().tryReplace(LockKeeperTerm.NONE, term)).isTrue();
      CommitterElection second =
          new CommitterElection(
              "second", catalog, monitor, () -> new LockProtocol.Declare("second", List.of()));

      // The first call opens the connection, so that no probe has to.
      for (int call = 0; call < 2; call++) {
        assertThat(second.call(new LockProtocol.Release(List.of())).orElseThrow().term())
            .isEqualTo(term);
      }
      assertThat(calls).hasValue(3);
      assertThat(catalog.lockKeeper().read()).isEqualTo(term);
    }
  }
}

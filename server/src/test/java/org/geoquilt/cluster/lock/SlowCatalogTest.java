package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.junit.jupiter.api.Test;

class SlowCatalogTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog committer = new Catalog(ensemble.connect());
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final AtomicInteger slowWrites = new AtomicInteger();

  /** The first write of a challenge takes an id, and only the second would take the role. */
  @Test
  void testStuckCommitterStaysWhileTheCatalogIsSlowForItsChallengerToo() {
    try (RpcServer server =
            new RpcServer(
                "first",
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty());
        RpcClient client =
            new RpcClient(_ -> Optional.of("localhost:" + server.port()), Optional.empty())) {
      GatewayMonitor stuck = new GatewayMonitor(client);
      stuck.serveOn(server);
      stuck.report(() -> new GatewayMonitor.Status(true, Set.of()));
      committer.members().join(new Registration("first", Member.Role.GATEWAY, "", "", 1));
      LockKeeperTerm term = new LockKeeperTerm(committer.newId(), "first");
      assertThat(committer.lockKeeper().tryReplace(LockKeeperTerm.NONE, term)).isTrue();
      CommitterElection second =
          new CommitterElection(
              "second",
              new Catalog(connection),
              new GatewayMonitor(client),
              () -> new LockProtocol.Declare("second", List.of()));
      assertThat(second.committer()).contains(term);

      connection.setFaults(this::slowly);
      while (slowWrites.get() < 2) {
        askOnce(second);
      }
      askOnce(second);
      assertThat(committer.lockKeeper().read()).isEqualTo(term);

      connection.setFaults(() -> MemoryEnsemble.Fault.NONE);
      for (int asked = 0; committer.lockKeeper().read().equals(term); asked++) {
        assertThat(asked).as("questions before the role has moved").isLessThan(2000);
        askOnce(second);
      }
    }
  }

  private MemoryEnsemble.Fault slowly() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
    slowWrites.incrementAndGet();
    return MemoryEnsemble.Fault.NONE;
  }

  private static void askOnce(CommitterElection election) {
    Optional<LockKeeperTerm> _ = election.committer();
    Uninterruptibles.sleepUninterruptibly(GatewayMonitor.TICK);
  }
}

package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.junit.jupiter.api.Test;

/** A gateway has the catalog again, but not yet its link to the committer. */
class ReturningGatewayTest {
  /** Any gateway that has not answered for so long is lost. */
  private static final int TICKS = 30;

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());

  @Test
  void testSilenceDeposesNobodyWhileItsOwnLinksAreInDoubt() throws IOException {
    try (ServerSocket silence = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        RpcClient client =
            new RpcClient(
                _ -> Optional.of("localhost:" + silence.getLocalPort()), Optional.empty())) {
      catalog.members().join(new Registration("first", Member.Role.GATEWAY, "", "", 1));
      LockKeeperTerm term = new LockKeeperTerm(catalog.newId(), "first");
      assertThat(catalog.lockKeeper().tryReplace(LockKeeperTerm.NONE, term)).isTrue();
      AtomicBoolean wasCutOff = new AtomicBoolean(true);
      GatewayMonitor monitor = new GatewayMonitor(client);
      monitor.distrustSilenceWhile(() -> false, wasCutOff::get);
      CommitterElection second =
          new CommitterElection(
              "second", catalog, monitor, () -> new LockProtocol.Declare("second", List.of()));

      for (int asked = 0; asked < TICKS; asked++) {
        assertThat(second.committer()).contains(term);
        Uninterruptibles.sleepUninterruptibly(GatewayMonitor.TICK);
      }

      wasCutOff.set(false);
      for (int asked = 0; second.committer().equals(Optional.of(term)); asked++) {
        assertThat(asked).as("questions before the role has moved").isLessThan(2000);
        Uninterruptibles.sleepUninterruptibly(GatewayMonitor.TICK);
      }
      assertThat(catalog.lockKeeper().read().gateway()).isEqualTo("second");
    }
  }

  @Test
  void testCommitterThatHasAnsweredSinceTheCutIsJudgedAtOnce() {
    RpcServer first =
        new RpcServer(
            "first", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
    String address = "localhost:" + first.port();
    try (RpcClient client = new RpcClient(_ -> Optional.of(address), Optional.empty())) {
      CommitterElection second = returningGateway(client);
      LockKeeperTerm term = catalog.lockKeeper().read();
      try (first) {
        new GatewayMonitor(client).serveOn(first);
        tickUntil(
            () ->
                second.committer().equals(Optional.of(term))
                    && !second.monitor().distrustsSilenceOf("first"));
      }

      tickUntil(() -> !second.committer().equals(Optional.of(term)));
      assertThat(catalog.lockKeeper().read().gateway()).isEqualTo("second");
    }
  }

  @Test
  void testCallLeavesACommitterThatAnotherHasDeposed() throws IOException {
    try (ServerSocket silence = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        RpcClient client =
            new RpcClient(
                _ -> Optional.of("localhost:" + silence.getLocalPort()), Optional.empty())) {
      CommitterElection second = returningGateway(client);
      LockKeeperTerm term = second.committer().orElseThrow();
      catalog.members().join(new Registration("third", Member.Role.GATEWAY, "", "", 1));
      LockKeeperTerm next = new LockKeeperTerm(catalog.newId(), "third");
      assertThat(catalog.lockKeeper().tryReplace(term, next)).isTrue();
      assertThat(second.isWorthLeaving(term)).isFalse();

      second.maintain();

      assertThat(second.isWorthLeaving(term)).isTrue();
    }
  }

  /** Makes "first" the committer, and returns the election of a gateway that was lately cut off. */
  private CommitterElection returningGateway(RpcClient client) {
    catalog.members().join(new Registration("first", Member.Role.GATEWAY, "", "", 1));
    LockKeeperTerm term = new LockKeeperTerm(catalog.newId(), "first");
    assertThat(catalog.lockKeeper().tryReplace(LockKeeperTerm.NONE, term)).isTrue();
    GatewayMonitor monitor = new GatewayMonitor(client);
    monitor.distrustSilenceWhile(() -> false, () -> true);
    return new CommitterElection(
        "second", catalog, monitor, () -> new LockProtocol.Declare("second", List.of()));
  }

  private static void tickUntil(BooleanSupplier condition) {
    for (int tick = 0; !condition.getAsBoolean(); tick++) {
      assertThat(tick).as("ticks in vain").isLessThan(2000);
      Uninterruptibles.sleepUninterruptibly(GatewayMonitor.TICK);
    }
  }
}

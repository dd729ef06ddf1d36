package org.geoquilt.cluster.lock;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.node.Node;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;

/**
 * Makes a cluster lose every lock, by taking the keeper's place and granting all requests. One
 * thread can then provoke the conflicts that only a commit's validation finds.
 */
public final class ForgetfulKeeper implements AutoCloseable {
  private static final String HOST = "coordinator-1";
  private static final Map<Node, ForgetfulKeeper> SERVING = new WeakHashMap<>();

  private volatile boolean active;

  private ForgetfulKeeper(Node host) {
    host.server().serve(LockProtocol.CALL, this::answer);
    new GatewayMonitor(host.client()).serveOn(host.server());
  }

  /** It stays the keeper until it is closed, or the first coordinator stops. */
  public static synchronized ForgetfulKeeper takeOver(TestCluster cluster) {
    Node host = cluster.node(HOST);
    ForgetfulKeeper keeper = SERVING.computeIfAbsent(host, ForgetfulKeeper::new);
    keeper.active = true;
    Catalog catalog = cluster.catalog();
    TestCluster.await(
        () ->
            catalog
                .lockKeeper()
                .tryReplace(
                    catalog.lockKeeper().read(), new LockKeeperTerm(catalog.newId(), HOST)));
    for (int number = 1; number <= cluster.ensemble().size(); number++) {
      host.client()
          .call(
              cluster.gateway(number).name(),
              LockProtocol.ANNOUNCE,
              catalog.lockKeeper().read(),
              Duration.ofMinutes(1));
    }
    return keeper;
  }

  /** Runs statements that pass whatever locks others hold. */
  public static void runPastLocks(TestCluster cluster, SqlClient client, String sql)
      throws SQLException {
    try (ForgetfulKeeper _ = takeOver(cluster)) {
      client.run(sql);
    }
  }

  private LockProtocol.Reply answer(LockProtocol.Call call) {
    if (!active) {
      return new LockProtocol.NotKeeper();
    }
    return switch (call.operation()) {
      case LockProtocol.Acquire _, LockProtocol.Await _ ->
          new LockProtocol.Decided(new LockOutcome.Unchanged());
      case LockProtocol.Release _, LockProtocol.Renew _, LockProtocol.Declare _ ->
          new LockProtocol.Done(List.of());
    };
  }

  @Override
  public void close() {
    active = false;
  }
}

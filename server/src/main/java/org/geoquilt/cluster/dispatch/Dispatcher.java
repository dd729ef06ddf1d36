package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;

/** What a node, gateway or worker, needs to send tasks. All its queries share it. */
public record Dispatcher(
    String node,
    RpcClient rpc,
    ClusterDirectory directory,
    PeerMonitor peers,
    ShuffleFiles shuffleFiles,
    SharedPlans sharedPlans,
    HedgeBudget hedges,
    PlanCosts costs,
    ReleaseNotices releases) {
  private record Ended(long query) {}

  private static final RpcMethod.Unary<Ended, EmptyMessage> RELEASE =
      new RpcMethod.Unary<>("query/Release", Ended.class, EmptyMessage.class);
  private static final Duration RELEASE_LIMIT = Duration.ofSeconds(10);

  public Dispatcher(
      String node, RpcClient rpc, ClusterDirectory directory, Supplier<WorkerLoad> ownLoad) {
    this(node, rpc, directory, new PeerMonitor(rpc, directory, ownLoad));
  }

  private Dispatcher(String node, RpcClient rpc, ClusterDirectory directory, PeerMonitor peers) {
    this(
        node,
        rpc,
        directory,
        peers,
        new ShuffleFiles(),
        new SharedPlans(node, rpc, peers),
        new HedgeBudget(),
        new PlanCosts(),
        new ReleaseNotices(
            (worker, query) -> rpc.call(worker, RELEASE, new Ended(query), RELEASE_LIMIT)));
  }

  /** Lets other nodes fetch shared plans, and say that a query has ended. */
  public void serveOn(RpcServer server) {
    sharedPlans.serveOn(server);
    server.serve(
        RELEASE,
        ended -> {
          release(ended.query, Set.of());
          return new EmptyMessage();
        });
  }

  /** Drops what is kept for a query here, and in the background at some workers. */
  public void release(long query, Set<String> workers) {
    sharedPlans.release(query);
    shuffleFiles.release(query);
    workers.forEach(worker -> releases.send(worker, query));
  }
}

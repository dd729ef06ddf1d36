package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.error.SqlException;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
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
    OrphanedShuffles orphans) {
  private record QueryId(long query) {}

  private record Running(boolean running) {}

  private static final RpcMethod.Unary<QueryId, EmptyMessage> RELEASE =
      new RpcMethod.Unary<>("query/Release", QueryId.class, EmptyMessage.class);
  private static final RpcMethod.Unary<QueryId, Running> IS_RUNNING =
      new RpcMethod.Unary<>("query/IsRunning", QueryId.class, Running.class);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);

  public Dispatcher(
      String node, RpcClient rpc, ClusterDirectory directory, Supplier<WorkerLoad> ownLoad) {
    this(node, rpc, directory, new PeerMonitor(rpc, directory, ownLoad), new ShuffleFiles());
  }

  private Dispatcher(
      String node,
      RpcClient rpc,
      ClusterDirectory directory,
      PeerMonitor peers,
      ShuffleFiles files) {
    this(
        node,
        rpc,
        directory,
        peers,
        files,
        new SharedPlans(node, rpc, peers),
        new HedgeBudget(),
        new PlanCosts(),
        new OrphanedShuffles(
            files,
            (gateway, query) ->
                rpc.call(gateway, IS_RUNNING, new QueryId(query), ANSWER_LIMIT).running));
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

  /** For a gateway: lets workers ask whether one of its queries still runs. */
  public static void answerForQueries(RpcServer server, LongPredicate isRunning) {
    server.serve(IS_RUNNING, asked -> new Running(isRunning.test(asked.query)));
  }

  /** Drops what is kept for a query here, and in the background at some workers. */
  public void release(long query, Set<String> workers) {
    sharedPlans.release(query);
    shuffleFiles.release(query);
    workers.forEach(worker -> Thread.startVirtualThread(() -> releaseAt(worker, query)));
  }

  private void releaseAt(String worker, long query) {
    try {
      rpc.call(worker, RELEASE, new QueryId(query), ANSWER_LIMIT);
    } catch (RpcException | SqlException _) {
      // A worker that misses this finds it out by asking; see OrphanedShuffles.
    }
  }
}

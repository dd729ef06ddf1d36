package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.worker.RecentTasks;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.plan.DistributedPlan;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.FewRows;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;

/** Traffic replay: finds out from warm peers which plans a cold worker is about to be sent. */
final class TaskReplay {
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);
  private static final int MOST_PEERS = 4;

  record Sampled(List<RecentTasks.Entry> tasks) {}

  private static final RpcMethod.Unary<EmptyMessage, Sampled> ASK =
      new RpcMethod.Unary<>("query/RecentTasks", EmptyMessage.class, Sampled.class);

  private TaskReplay() {}

  static void serve(RpcServer server, TaskService tasks) {
    server.serve(ASK, _ -> new Sampled(tasks.recentTasks()));
  }

  /** Returns the plans of the first peer that is warm, and has any that suit the snapshot. */
  static List<Plan> fetch(RpcClient rpc, Collection<String> peers, Snapshot snapshot) {
    return peers.stream()
        .limit(MOST_PEERS)
        .map(peer -> plansOf(ask(rpc, peer), snapshot))
        .filter(plans -> !plans.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private static List<RecentTasks.Entry> ask(RpcClient rpc, String peer) {
    try {
      return rpc.call(peer, ASK, new EmptyMessage(), ANSWER_LIMIT).tasks();
    } catch (RpcException | SqlException _) {
      return List.of();
    }
  }

  /**
   * Leaves out the tasks that have any effect, and those whose tables have been redefined. Of a
   * task that may write a shuffle it takes the source.
   */
  static List<Plan> plansOf(List<RecentTasks.Entry> tasks, Snapshot snapshot) {
    return tasks.stream()
        .filter(task -> task.tables().values().stream().allMatch(old -> isCurrent(old, snapshot)))
        .map(task -> RecordCodec.of(Plan.class).decode(task.plan()))
        .map(plan -> plan instanceof Exchange.Write write ? write.source() : plan)
        .filter(TaskReplay::onlyReads)
        .toList();
  }

  private static boolean isCurrent(byte[] encoded, Snapshot snapshot) {
    Table old = RecordCodec.of(Table.class).decode(encoded);
    return snapshot
        .table(old.id())
        .filter(table -> table.forTasks().columns().equals(old.columns()))
        .isPresent();
  }

  /** Whether a plan writes no rows and no shuffle, and needs nothing that its query kept. */
  static boolean onlyReads(Plan plan) {
    return (!(plan instanceof DistributedPlan)
            || plan instanceof PartialAggregate
            || plan instanceof FewRows)
        && plan.inputs().stream().allMatch(TaskReplay::onlyReads);
  }
}

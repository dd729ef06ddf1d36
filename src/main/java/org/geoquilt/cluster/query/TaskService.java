package org.geoquilt.cluster.query;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.rpc.IncomingCall;
import org.geoquilt.cluster.rpc.OutgoingCall;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.cluster.rpc.RpcServer;
import org.geoquilt.data.Batch;
import org.geoquilt.data.RecordCodec;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.DiskHealth;
import org.geoquilt.storage.Store;

/** A worker's service that runs tasks on the segments in its store. */
public final class TaskService {
  /** One query's budget on this worker, and how many of its tasks are here. */
  private record Tenant(MemoryBudget memory, int tasks) {}

  /** The rows that a task reads, and the queue that it waits in and is accounted to. */
  private record Stage(Store store, Scheduler scheduler) {}

  /** In place of a query's id. */
  private static final long REHEARSAL = -1;

  private final Dispatcher dispatcher;
  private final Store store;
  private final MemoryBudget memory;
  private final Scheduler scheduler;
  private final Map<Long, Tenant> tenants = new ConcurrentHashMap<>();
  private volatile Stage rehearsal;

  /** A service for the worker of this name, which runs as many tasks at once as it has cores. */
  public TaskService(
      String name,
      Store store,
      RpcClient rpc,
      Directory directory,
      MemoryBudget memory,
      int cores) {
    this.store = store;
    this.memory = memory;
    this.scheduler = new Scheduler(cores);
    this.dispatcher = new Dispatcher(name, rpc, directory, scheduler::pressure);
  }

  /** Of all tasks since the worker started. */
  public double cpuSeconds() {
    return scheduler.cpuNanos() / 1e9;
  }

  /** The tasks that are running or waiting, for each core. */
  public double queue() {
    return scheduler.pressure().queue();
  }

  public void serveOn(RpcServer server) {
    server.serveDetached(Task.RUN, this::queue);
    server.serve(
        WorkerStatus.ASK, _ -> new WorkerStatus(scheduler.pressure(), scheduler.cpuNanos()));
  }

  /** Tells those who send tasks, with every answer, whether they had better go elsewhere. */
  public void follow(DiskHealth disk) {
    scheduler.follow(disk);
  }

  /** Whether every core has a task. */
  public boolean isBusy() {
    return scheduler.isFull();
  }

  /** What the tasks of queries have used so far. */
  public Duration cpu() {
    return Duration.ofNanos(scheduler.cpuNanos());
  }

  /**
   * Sends this worker a task over other rows than its own, by the way that all tasks come, and
   * discards its output. It must need no other worker. For one thread.
   */
  public void rehearse(Store rows, Snapshot snapshot, Plan plan, KeyRanges ranges) {
    if (rehearsal == null || !rehearsal.store.equals(rows)) {
      rehearsal = new Stage(rows, new Scheduler(1));
    }
    Map<Long, byte[]> tables = new HashMap<>();
    snapshot
        .tables()
        .forEach(each -> tables.put(each.id(), RecordCodec.of(Table.class).encode(each)));
    byte[] encoded = RecordCodec.of(Plan.class).encode(plan);
    Task task = new Task(REHEARSAL, 0, false, 0, snapshot.version(), tables, encoded, ranges);
    try (OutgoingCall<Task, Reply> call =
        dispatcher.rpc().open(dispatcher.node(), Task.RUN, task)) {
      for (Reply reply = call.next(); reply != null; reply = call.next()) {
        reply.batches().forEach(RecordCodec.of(Batch.class)::decode);
        if (reply.ending() != null && !(reply.ending().outcome() instanceof Reply.Complete)) {
          throw new IllegalStateException(reply.ending().outcome().toString());
        }
      }
    }
  }

  private void queue(Task task, IncomingCall<Task, Reply> call) {
    Stage stage = task.query() == REHEARSAL ? rehearsal : new Stage(store, scheduler);
    Scheduler.Turn turn = stage.scheduler.newTurn(task.queryAgeNanos(), task.narrow());
    WorkerScope scope =
        new WorkerScope(
            dispatcher, task, call::send, turn, stage.store.lease(), moveIn(task.query()));
    if (!turn.submit(() -> run(task, turn, scope, call), task.depth() > 0 || task.narrow())) {
      scope.close();
      finish(task, scope, call, List.of(), new Reply.Unable("it has too many tasks"));
      return;
    }
    call.onCancel(
        () -> {
          scope.cancel(new SqlException(SqlState.QUERY_CANCELED, "the task was cancelled"));
          turn.hurry();
        });
  }

  private void run(
      Task task, Scheduler.Turn turn, WorkerScope scope, IncomingCall<Task, Reply> call) {
    TaskRun run = new TaskRun(scope);
    Reply.Outcome outcome = run.run(task.plan());
    turn.account();
    SqlState failure = outcome instanceof Reply.Failed failed ? failed.state() : null;
    if (failure == SqlState.DISK_FULL) {
      // They can be computed again, and those of this query would keep the room for minutes.
      dispatcher.outboxes().close();
    } else if (failure == SqlState.OUT_OF_MEMORY && scheduler.isStalled()) {
      outcome = new Reply.Unable("tasks that wait for its disk hold its memory");
    }
    finish(task, scope, call, run.lastBatches(), outcome);
  }

  private void finish(
      Task task,
      WorkerScope scope,
      IncomingCall<Task, Reply> call,
      List<byte[]> batches,
      Reply.Outcome outcome) {
    moveOut(task.query());
    Reply.Ending ending = new Reply.Ending(outcome, scheduler.pressure());
    call.finish(new Reply(batches, scope.unreportedUsage(), 1, ending));
  }

  private MemoryBudget moveIn(long query) {
    return tenants.compute(
            query,
            (_, tenant) ->
                tenant == null
                    ? new Tenant(memory.forQuery(), 1)
                    : new Tenant(tenant.memory, tenant.tasks + 1))
        .memory;
  }

  private void moveOut(long query) {
    tenants.compute(
        query,
        (_, tenant) -> tenant.tasks == 1 ? null : new Tenant(tenant.memory, tenant.tasks - 1));
  }
}

package org.geoquilt.cluster.worker;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.dispatch.BatchAssembler;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.dispatch.RoutingOptions;
import org.geoquilt.cluster.dispatch.Task;
import org.geoquilt.cluster.dispatch.TaskReply;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.rpc.IncomingCall;
import org.geoquilt.rpc.OutgoingCall;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.disk.DiskHealth;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.sampling.WorkProfile;

/** The task endpoint: a worker's service that runs tasks on the segments in its store. */
public final class TaskService {
  /** One query's budget on this worker, and how many of its tasks are here. */
  private record QueryMemory(MemoryBudget memory, int tasks) {}

  /** Where the plan of a warm-up's task comes from. */
  public enum WarmUp {
    /** Another worker has run it. It runs as it did there. */
    REPLAYED,
    /** It is a guess. So it fails rather than ask a neighbour, and when a real task arrives. */
    MADE_UP
  }

  /** A warm-up's task, whose caller waits for the end. */
  private record Running(WarmUp kind, CompletableFuture<Void> end) {}

  public static final Duration INSPECTION_PAUSE = Duration.ofMillis(500);

  /** All mirrors warm up for a move together, so it takes a quarter of their busy time at most. */
  public static final int RESTS_OF_A_WARM_UP = 3;

  private static final int WEDGED_INSPECTIONS = 10;

  /** A smaller plan is not worth counting, since there is a limit on tasks. */
  private static final int LARGE_PLAN_BYTES = 16 << 10;

  private final Dispatcher dispatcher;
  private final SegmentStore store;
  private final RimCache rims;
  private final KeyProfiler profiler;
  private final MemoryBudget memory;
  private final TaskScheduler scheduler;
  private final BackgroundBudget background;
  private final Map<Long, QueryMemory> queryMemory = new ConcurrentHashMap<>();

  private final SlowStart slowStart = new SlowStart();
  private final RecentTasks recent = new RecentTasks();
  private final Map<Long, Running> warmUps = new ConcurrentHashMap<>();
  private final Supplier<TaskScheduler> warmUpScheduler;
  private volatile boolean keepsSpools = true;

  /** A service for the worker of this name, which runs as many tasks at once as it has cores. */
  public TaskService(
      String name,
      SegmentStore store,
      RpcClient rpc,
      ClusterDirectory directory,
      MemoryBudget memory,
      int cores) {
    this.store = store;
    this.memory = memory;
    this.scheduler = new TaskScheduler(cores, memory);
    this.background = new BackgroundBudget(scheduler::isFull, cores);
    this.warmUpScheduler = Suppliers.memoize(() -> new TaskScheduler(1, memory));
    this.dispatcher = new Dispatcher(name, rpc, directory, scheduler::load);
    this.rims = new RimCache(store, dispatcher, memory.cache(), background);
    this.profiler = new KeyProfiler(cores);
    noteStoredBytes();
  }

  /** To be called every few seconds: begins a {@link SlowStart} if many rows have arrived. */
  public void noteStoredBytes() {
    slowStart.observe(store.bytes(), System.nanoTime());
  }

  private WorkerLoad load() {
    return scheduler
        .load()
        .with(slowStart.remainingNanos(System.nanoTime()), dispatcher.peers().unreached());
  }

  public SlowStart slowStart() {
    return slowStart;
  }

  /** Returns a sample of its tasks, unless it is so cold itself that a mirror should not wait. */
  public List<RecentTasks.Entry> recentTasks() {
    return slowStart.isMostlyOver(System.nanoTime()) ? recent.entries() : List.of();
  }

  public RimCache rims() {
    return rims;
  }

  /** Of all tasks since the worker started. */
  public double cpuSeconds() {
    return scheduler.cpuNanos() / 1e9;
  }

  /** The tasks that are running or waiting, for each core. */
  public double queue() {
    return scheduler.queue();
  }

  public void serveOn(RpcServer server) {
    dispatcher.serveOn(server);
    server.serve(
        WorkReport.ASK,
        request ->
            new WorkReport(
                profiler.drain(scheduler.totals(), request.traces()),
                !slowStart.isMostlyOver(System.nanoTime())));
    server.serveDetached(Task.RUN, this::queue);
    server.serve(WorkerStatus.ASK, _ -> new WorkerStatus(load(), scheduler.cpuNanos()));
  }

  /** For a process that ends with its task: a write's rows go to the gateway, which stores them. */
  public void keepNoSpools() {
    keepsSpools = false;
  }

  /** Tells those who send tasks, with every answer, whether they had better go elsewhere. */
  public void follow(DiskHealth disk) {
    scheduler.follow(disk);
  }

  /**
   * To be called every {@link #INSPECTION_PAUSE}: lets others past a task that does not give way,
   * and says whether one has been wedged for seconds.
   */
  public boolean inspect() {
    return scheduler.inspect() >= WEDGED_INSPECTIONS;
  }

  /** Returns what shares the cores between the tasks and the work that no query waits for. */
  public BackgroundBudget background() {
    return background;
  }

  /** Whether so many tasks wait that only giving rows away will help. */
  public boolean isOverloaded() {
    return scheduler.queue() > WorkProfile.MOST_CROWD;
  }

  /** What the tasks of queries have used so far. */
  public Duration cpu() {
    return Duration.ofNanos(scheduler.cpuNanos());
  }

  /** Returns what the tasks of warm-ups have used so far. */
  public Duration warmUpCpu() {
    return Duration.ofNanos(warmUpScheduler.get().cpuNanos());
  }

  /**
   * Sends this worker a task by the way that all tasks come, and discards its output. It counts as
   * no work here. Throws unless it completes within the limit.
   */
  public void runWarmUpTask(
      WarmUp kind, Snapshot snapshot, Plan plan, KeyRanges ranges, Duration limit) {
    long query = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
    Map<Long, byte[]> tables = new HashMap<>();
    for (long id : ReferencedTables.of(plan)) {
      tables.put(
          id, RecordCodec.of(Table.class).encode(snapshot.table(id).orElseThrow().forTasks()));
    }
    byte[] encoded = RecordCodec.of(Plan.class).encode(plan);
    Task task =
        new Task(
            query,
            dispatcher.node(),
            new Principal(""),
            0,
            0,
            false,
            0,
            snapshot.version(),
            tables,
            encoded,
            ranges,
            0,
            false,
            false,
            RoutingOptions.USUAL,
            Set.of());
    CompletableFuture<Void> end = new CompletableFuture<>();
    warmUps.put(query, new Running(kind, end));
    try (OutgoingCall<Task, TaskReply> call =
        dispatcher.rpc().open(dispatcher.node(), Task.RUN, task)) {
      Uninterruptibles.getUninterruptibly(
          end.completeAsync(() -> discardOutput(call), Thread::startVirtualThread), limit);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException(e);
    } finally {
      warmUps.remove(query);
    }
  }

  private static Void discardOutput(OutgoingCall<Task, TaskReply> call) {
    BatchAssembler batches = new BatchAssembler();
    for (TaskReply reply = call.next(); reply != null; reply = call.next()) {
      batches.add(reply).forEach(RecordCodec.of(Batch.class)::decode);
      if (reply.ending() != null && !(reply.ending().outcome() instanceof TaskReply.Complete)) {
        // The message of a failure may quote a row, and this one is logged.
        throw new IllegalStateException(
            reply.ending().outcome() instanceof TaskReply.Failed failed
                ? failed.state().toString()
                : reply.ending().outcome().getClass().getSimpleName());
      }
    }
    return null;
  }

  private void stopMadeUpTasks() {
    for (Running running : warmUps.values()) {
      if (running.kind == WarmUp.MADE_UP) {
        running.end.cancel(false);
      }
    }
  }

  private void queue(Task task, IncomingCall<Task, TaskReply> call) {
    dispatcher.peers().heardOf(task.unreached());
    Running warmUp = warmUps.get(task.query());
    if (warmUp == null) {
      stopMadeUpTasks();
    }
    TaskScheduler.TaskHandle handle =
        (warmUp == null ? scheduler : warmUpScheduler.get()).newHandle(task.expectedMillis());
    WorkerScope scope =
        new WorkerScope(
            dispatcher,
            task,
            call::send,
            handle,
            store.newRefs(),
            rims,
            keepsSpools,
            acquireMemory(task.query(), task.principal()));
    if (warmUp != null) {
      scope.throttleBy(background.throttle(() -> RESTS_OF_A_WARM_UP));
    }
    if (warmUp != null && warmUp.kind == WarmUp.MADE_UP) {
      scope.askNoNeighbour();
    }
    TaskClaim claim =
        new TaskClaim(
            task.principal().user(),
            task.query(),
            task.queryAgeNanos(),
            task.queryCpuNanos(),
            task.narrow(),
            task.depth(),
            scope.memory()::reserved);
    MemoryReservation plan = scope.memory().reserve("a task's plan");
    try {
      // Its bytes, and what they decode to.
      plan.resize(task.plan().length < LARGE_PLAN_BYTES ? 0 : 2L * task.plan().length);
    } catch (SqlException noRoom) {
      scope.close();
      finish(
          task,
          scope,
          call,
          List.of(),
          new TaskReply.Failed(noRoom.state(), noRoom.getMessage(), noRoom.hint()));
      return;
    }
    if (!handle.submit(claim, () -> run(task, handle, scope, call, plan))) {
      plan.close();
      scope.close();
      finish(task, scope, call, List.of(), new TaskReply.Busy());
      return;
    }
    call.onCancel(
        () ->
            stop(
                scope,
                handle,
                new SqlException(SqlState.QUERY_CANCELED, "the task was cancelled")));
  }

  private static void stop(
      WorkerScope scope, TaskScheduler.TaskHandle handle, SqlException reason) {
    scope.cancel(reason);
    handle.expedite();
  }

  private void run(
      Task task,
      TaskScheduler.TaskHandle handle,
      WorkerScope scope,
      IncomingCall<Task, TaskReply> call,
      MemoryReservation plan) {
    scope.noteFirstTurn();
    if (task.acknowledge()) {
      call.acknowledge();
    }
    if (!warmUps.containsKey(task.query())) {
      scope.traceTo(profiler.begin(task.ranges()));
    }
    TaskRunner run = new TaskRunner(scope);
    TaskReply.Outcome outcome;
    Runnable unregister = scope.memory().whenPreempted(reason -> stop(scope, handle, reason));
    try (plan) {
      outcome = run.run(task.plan());
    } finally {
      unregister.run();
    }
    profiler.end(scope.trace());
    handle.account();
    handle.leaveBacklog();
    if (outcome instanceof TaskReply.Complete
        && task.depth() == 0
        && !warmUps.containsKey(task.query())) {
      recent.offer(task.plan(), task.tables(), handle.cpuNanos());
    }
    if (outcome instanceof TaskReply.Failed failed) {
      outcome = afterFailure(failed, scope);
    }
    finish(task, scope, call, scope.drainUnsent(), outcome);
  }

  /** Tells a shortage that others caused from the query's own error, and makes room. */
  private TaskReply.Outcome afterFailure(TaskReply.Failed failed, WorkerScope scope) {
    // Shuffle files can be computed again, and those of this query would keep the room for minutes.
    if (failed.state() == SqlState.DISK_FULL && scope.memory().wasCrowdedOut()) {
      dispatcher.shuffleFiles().release(scope.queryId());
      return new TaskReply.Crowded(failed.message(), failed.hint());
    } else if (failed.state() == SqlState.DISK_FULL) {
      dispatcher.shuffleFiles().close();
    } else if (failed.state() == SqlState.OUT_OF_MEMORY && scheduler.isStalled()) {
      return new TaskReply.Unable("tasks that wait for its disk hold its memory");
    }
    return failed;
  }

  private void finish(
      Task task,
      WorkerScope scope,
      IncomingCall<Task, TaskReply> call,
      List<byte[]> batches,
      TaskReply.Outcome outcome) {
    releaseMemory(task.query());
    TaskReply.Ending ending =
        new TaskReply.Ending(outcome, load(), scope.residenceNanos(), scope.queuedNanos());
    call.finish(new TaskReply(batches, scope.unreportedUsage(), 1, ending));
  }

  private MemoryBudget acquireMemory(long query, Principal principal) {
    return queryMemory.compute(
            query,
            (_, held) ->
                held == null
                    ? new QueryMemory(principal.budgetOn(memory), 1)
                    : new QueryMemory(held.memory, held.tasks + 1))
        .memory;
  }

  private void releaseMemory(long query) {
    queryMemory.compute(
        query, (_, held) -> held.tasks == 1 ? null : new QueryMemory(held.memory, held.tasks - 1));
  }
}

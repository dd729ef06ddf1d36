package org.geoquilt.cluster.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.QueryScope;
import org.geoquilt.cluster.dispatch.ResourceUsage;
import org.geoquilt.cluster.dispatch.Task;
import org.geoquilt.cluster.dispatch.TaskReply;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.WorkTrace;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.DeltaSegments;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.write.Spools;
import org.geoquilt.tiling.Layout;

/** One attempt at a task, on its worker. */
final class WorkerScope extends QueryScope {
  /** Ends a task that reads a table which the worker does not hold for all the task's keys. */
  static final class MissingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient KeyRanges ranges;

    MissingException(KeyRanges ranges) {
      super("rows are missing", null, false, false);
      this.ranges = ranges;
    }
  }

  /** A long task says this often what it has used, so that running queries show their cost. */
  private static final long REPORT_CPU_NANOS = Duration.ofMillis(250).toNanos();

  /** Rows are sent once there are this many bytes of them, and otherwise with the next message. */
  private static final int MESSAGE_BYTES = 256 << 10;

  /** Equal bytes give equal tables, so the workers of one process can share it. */
  private static final DecodedTables TABLES = new DecodedTables();

  private final Task task;
  private long queuedNanos;
  private final Consumer<TaskReply> caller;
  private final TaskScheduler.TaskHandle handle;
  private final SegmentRefs refs;
  private final RimCache rims;
  private final boolean keepsSpools;
  private final Map<Long, Table> tables = new HashMap<>();
  private final Map<Long, TableSegments> views = new HashMap<>();
  private final Map<Long, TableSegments> viewsWithRims = new HashMap<>();
  private final List<DoubleSupplier> scans = new ArrayList<>();
  private final List<byte[]> unsent = new ArrayList<>();
  private WorkTrace trace = WorkTrace.NONE;
  private Runnable throttle = () -> {};
  private boolean asksNeighbours = true;
  private long unsentBytes;
  private Snapshot snapshot;
  private long reportedCpuNanos;

  WorkerScope(
      Dispatcher dispatcher,
      Task task,
      Consumer<TaskReply> caller,
      TaskScheduler.TaskHandle handle,
      SegmentRefs refs,
      RimCache rims,
      boolean keepsSpools,
      MemoryBudget memory) {
    super(
        dispatcher,
        new Origin(
            task.query(),
            task.gateway(),
            task.principal(),
            System.nanoTime() - task.queryAgeNanos(),
            task.depth() + 1),
        memory);
    this.task = task;
    this.caller = caller;
    this.handle = handle;
    this.refs = refs;
    this.rims = rims;
    this.keepsSpools = keepsSpools;
    follow(task.options());
  }

  /** Returns how long this worker has had the task. */
  long residenceNanos() {
    return queryAgeNanos() - task.queryAgeNanos();
  }

  void noteFirstTurn() {
    queuedNanos = residenceNanos();
  }

  long queuedNanos() {
    return queuedNanos;
  }

  @Override
  public KeyRanges ranges() {
    return task.ranges();
  }

  /** No stored row is read but through here, so this is where missing is told from empty. */
  @Override
  public TableSegments table(long id) {
    return views.computeIfAbsent(id, this::view);
  }

  @Override
  public Object lineageOf(long id) {
    ChangeLog log = decodedTable(id).log();
    return List.of(id, log.storage(), log.timeline(), log.floor(), log.addedColumns());
  }

  @Override
  public Optional<Spools> spools() {
    return Optional.of(refs.spools()).filter(_ -> keepsSpools);
  }

  private TableSegments view(long id) {
    ChangeLog log = decodedTable(id).log();
    TableSegments view = refs.view(log);
    if (!view.held().contains(task.ranges())) {
      await(
          () -> {
            refs.catchUp(log, task.snapshot());
            return null;
          });
      view = refs.view(log);
    }
    KeyRanges missing = task.ranges().minus(view.held());
    if (!missing.isEmpty()) {
      throw new MissingException(missing);
    }
    return log.delta().isPresent() ? DeltaSegments.of(view, log.delta().get(), this) : view;
  }

  @Override
  public TableSegments tableWithRims(long id) {
    if (!task.options().usesRims()) {
      return table(id);
    }
    return viewsWithRims.computeIfAbsent(
        id, _ -> rims.extend(decodedTable(id).log(), table(id), this));
  }

  @Override
  public void wantInRim(long id, Supplier<KeyRanges> keys) {
    if (mayHaveRim(id)) {
      rims.noteMiss(decodedTable(id).log(), keys.get().minus(tableWithRims(id).held()));
    }
  }

  /** Has a warm-up's task give way to real ones at each of its checkpoints. */
  void throttleBy(Runnable pause) {
    throttle = pause;
  }

  /** Has the task fail where it would send remote probes, and add no keys to any rim. */
  void askNoNeighbour() {
    asksNeighbours = false;
  }

  @Override
  public List<KeyRanges> divide(KeyRanges ranges) {
    if (!asksNeighbours) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "the task needs another worker");
    }
    return super.divide(ranges);
  }

  private boolean mayHaveRim(long id) {
    return asksNeighbours
        && task.options().usesRims()
        && !decodedTable(id).geometry().isMostlyPoints()
        && decodedTable(id).log().delta().isEmpty();
  }

  @Override
  public void close() {
    try (refs) {
      super.close();
    }
  }

  private Table decodedTable(long id) {
    return tables.computeIfAbsent(id, _ -> TABLES.decode(id, encodedTable(id)));
  }

  @Override
  public void checkpoint() {
    Checkpoint.reached();
    handle.checkpoint();
    throttle.run();
    throwIfCancelled();
    if (handle.cpuNanos() - reportedCpuNanos >= REPORT_CPU_NANOS || mustSayItIsLong()) {
      flush();
    }
  }

  /** A gateway gives a query's place to another when it hears that a task goes on. */
  private boolean mustSayItIsLong() {
    return reportedCpuNanos == 0 && task.depth() == 0 && handle.isLong();
  }

  /** Sends an encoded batch to the caller, now or later. It may wait until that has room. */
  void send(byte[] batch) {
    unsent.add(batch);
    unsentBytes += batch.length;
    if (unsentBytes >= MESSAGE_BYTES) {
      handle.pace();
      flush();
    }
  }

  /** Sends a piece of a batch at once. The last piece goes to {@link #send}. */
  void sendPiece(byte[] piece) {
    if (!unsent.isEmpty()) {
      flush();
    }
    handle.pace();
    reply(List.of(piece), true);
  }

  /** Takes the batches that have not been sent. */
  List<byte[]> drainUnsent() {
    List<byte[]> batches = List.copyOf(unsent);
    unsent.clear();
    unsentBytes = 0;
    return batches;
  }

  private void flush() {
    reply(drainUnsent(), false);
  }

  private void reply(List<byte[]> batches, boolean isContinued) {
    ResourceUsage usage = unreportedUsage();
    double done = fractionDone();
    TaskReply reply = new TaskReply(batches, usage, done, isContinued, null);
    await(
        () -> {
          caller.accept(reply);
          return null;
        });
  }

  /** Has the task's scans tell this trace where they are. */
  void traceTo(WorkTrace listener) {
    trace = listener;
  }

  @Override
  public WorkTrace trace() {
    return trace;
  }

  @Override
  public void watchScan(DoubleSupplier fractionRead) {
    scans.add(fractionRead);
  }

  /**
   * A task that scans nothing itself, such as a shuffle's, is as far as those that it waits for.
   */
  private double fractionDone() {
    return scans.stream()
        .mapToDouble(DoubleSupplier::getAsDouble)
        .average()
        .orElseGet(progress()::fraction);
  }

  ResourceUsage unreportedUsage() {
    meter().addWork(node(), handle.cpuNanos() - reportedCpuNanos, memory());
    reportedCpuNanos = handle.cpuNanos();
    return meter().drain();
  }

  @Override
  public Snapshot snapshot() {
    if (snapshot == null) {
      List<Table> all = task.tables().keySet().stream().map(this::decodedTable).toList();
      snapshot = new Snapshot(task.snapshot(), all, placedLayout());
    }
    return snapshot;
  }

  /**
   * Without one, a giant's keys could not be divided, and all its workers would be asked at once.
   */
  private Layout placedLayout() {
    ClusterDirectory directory = dispatcher().directory();
    Layout known = directory.layout();
    return known.equals(Layout.UNPLACED) ? await(directory::refreshLayout) : known;
  }

  @Override
  public Layout pinnedLayout() {
    return await(() -> dispatcher().directory().layoutAt(task.snapshot()));
  }

  @Override
  public byte[] encodedTable(long id) {
    byte[] table = task.tables().get(id);
    if (table == null) {
      throw new IllegalStateException("the task did not come with table " + id);
    }
    return table;
  }

  @Override
  public boolean isNarrow(KeyRanges ranges) {
    return task.narrow();
  }

  @Override
  protected long queryCpuNanos() {
    return handle.queryCpuNanos();
  }

  @Override
  public <T> T idle(Supplier<T> wait) {
    return Checkpoint.suspended(() -> handle.idle(wait));
  }

  @Override
  public boolean isProfiled() {
    return task.profiled();
  }
}

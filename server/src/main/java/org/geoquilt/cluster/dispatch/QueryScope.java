package org.geoquilt.cluster.dispatch;

import com.google.common.util.concurrent.RateLimiter;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.pipeline.StoredTableOperators;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.plan.SharedPlan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;
import org.geoquilt.tiling.routing.TaskEstimate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a gateway's query and a worker's task have in common: both run a plan, and may send parts of
 * it to workers. It belongs to the thread that runs the plan, but any thread may cancel it.
 */
public abstract class QueryScope implements TaskContext, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueryScope.class);
  private static final RateLimiter RETRIES_LOGGED = RateLimiter.create(5);

  /** Only a plan that delegates in a circle gets this deep. */
  private static final int MAX_DEPTH = 32;

  /** In points: some tens of milliseconds of work. */
  private static final double NARROW_COMPACT_WEIGHT = 4e6;

  /** One tile in so many is more than a region of four has, and less than a region of two. */
  private static final int FEW_TILES = 3;

  /** A wait for the network or the clock. */
  public interface Wait<T> {
    T run() throws InterruptedException;
  }

  /**
   * Which query this is a part of.
   *
   * @param started on this node's {@link System#nanoTime}
   * @param depth that of the tasks sent from here
   */
  public record Origin(long query, String gateway, Principal principal, long started, int depth) {}

  private final Dispatcher dispatcher;
  private final Origin origin;
  private final MemoryBudget memory;
  private final ResourceUsage.Meter meter = new ResourceUsage.Meter();
  private final QueryProgress progress = new QueryProgress();
  private final Set<Dispatch> dispatches = ConcurrentHashMap.newKeySet();
  private final AtomicReference<SqlException> cancellation = new AtomicReference<>();

  /** Who each share of the last {@link #divide} was for, so that it is not divided once more. */
  private final Map<KeyRanges, String> lastDivision = new HashMap<>();

  private RoutingOptions options = RoutingOptions.USUAL;

  protected QueryScope(Dispatcher dispatcher, Origin origin, MemoryBudget memory) {
    this.dispatcher = dispatcher;
    this.origin = origin;
    this.memory = memory;
  }

  /** At least the tables that the plan reads, with the layout to try first. */
  public abstract Snapshot snapshot();

  /** The layout of the snapshot's own version. It may wait for the catalog. */
  public abstract Layout pinnedLayout();

  /** One of the snapshot's tables, as a {@link Task} carries it. */
  public abstract byte[] encodedTable(long id);

  /** See {@link Task#narrow}; for tasks that are sent from here for these ranges. */
  public abstract boolean isNarrow(KeyRanges ranges);

  /** See {@link Task#queryCpuNanos}. */
  protected abstract long queryCpuNanos();

  /**
   * Whether nobody has asked for rows for so long that the tasks should stop until somebody does.
   */
  protected boolean isUnattended() {
    return false;
  }

  /** Returns how long it has waited to be admitted. */
  protected long admissionNanos() {
    return 0;
  }

  /** Returns when tasks of this kind may be sent. Those of a running task always may. */
  protected void awaitAdmission(boolean narrow) {}

  /** Hears of each batch that a task of this scope contributed. */
  public void received(int rows, int bytes) {}

  public final BatchSource open(Plan plan) {
    return OperatorFactory.open(plan, this, this::openExtension);
  }

  private BatchSource openExtension(
      Plan plan, TaskContext context, Function<Plan, BatchSource> opener) {
    return plan instanceof Gather stage
        ? gather(stage)
        : StoredTableOperators.open(adapted(plan), context, opener);
  }

  /** A spatial operator that runs here. A task's were adapted before it was sent. */
  protected Plan adapted(Plan plan) {
    return plan;
  }

  private BatchSource gather(Gather planned) {
    Gather pruned = Optimizer.pruneStage(planned, snapshot());
    // Adapting it may send tasks too, whose work would be lost if the stage were then refused.
    awaitAdmission(isNarrow(pruned.pruning().ranges(), pruned.task()));
    Gather stage = Optimizer.adaptStage(pruned, snapshot(), this);
    return delegate(stage.pruning().ranges(), stage.task());
  }

  @Override
  public void count(String way, long rows) {
    if (rows > 0) {
      meter().addJoined(way, rows);
    }
  }

  @Override
  public BatchSource delegate(KeyRanges ranges, Plan plan) {
    String worker = lastDivision.get(ranges);
    return worker != null
        ? delegate(ranges, plan, worker)
        : dispatch(
            ranges,
            plan,
            origin.depth == 0
                ? dispatch -> dispatch.start(ranges, dispatcher.costs().of(plan, isNarrow(ranges)))
                : dispatch -> dispatch.start(ranges));
  }

  @Override
  public final BatchSource delegate(KeyRanges ranges, Plan plan, String worker) {
    return dispatch(
        ranges,
        plan,
        plan instanceof Exchange.Read
                || plan instanceof SpatialExchange.Read
                || plan instanceof SpatialExchange.ListPages
            ? dispatch -> dispatch.startAtMemo(ranges, worker)
            : dispatch -> dispatch.start(ranges, worker));
  }

  private BatchSource dispatch(KeyRanges ranges, Plan plan, Consumer<Dispatch> start) {
    if (origin.depth > MAX_DEPTH) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "tasks are nested too deeply");
    }
    boolean narrow = isNarrow(ranges, plan);
    awaitAdmission(narrow);
    Map<Long, byte[]> tables = new HashMap<>();
    ReferencedTables.of(plan).forEach(id -> tables.put(id, encodedTable(id)));
    Dispatch dispatch =
        new Dispatch(
            this,
            new TaskTemplate(
                encode(plan, ranges),
                tables,
                narrow,
                queryCpuNanos(),
                origin.depth == 0
                    ? TaskTemplate.Delivery.of(plan)
                    : TaskTemplate.Delivery.WHEN_COMPLETE));
    dispatches.add(dispatch);
    start.accept(dispatch);
    return dispatch;
  }

  private boolean isNarrow(KeyRanges ranges, Plan plan) {
    return isNarrow(ranges) || (origin.depth == 0 && Optimizer.isPointLookup(plan, snapshot()));
  }

  /** A plan, as the tasks for these ranges carry it. */
  protected byte[] encode(Plan plan, KeyRanges ranges) {
    return RecordCodec.of(Plan.class).encode(plan);
  }

  /** What counts the tasks of a dispatch that starts now, and adds them to {@link #meter}. */
  protected ResourceUsage.Meter dispatchMeter() {
    return meter;
  }

  @Override
  public final Plan resolve(SharedPlan shared) {
    return dispatcher.sharedPlans().resolve(shared, this);
  }

  @Override
  public List<KeyRanges> divide(KeyRanges ranges) {
    Division division = newRouting(isNarrow(ranges)).divide(ranges);
    lastDivision.clear();
    division.shares().forEach((worker, share) -> lastDivision.put(share, worker));
    return Stream.concat(
            division.shares().keySet().stream().sorted(ownOrder()).map(division.shares()::get),
            Stream.of(KeyRouting.rest(ranges, division)))
        .filter(share -> !share.isEmpty())
        .toList();
  }

  @Override
  public final Map<String, KeyRanges> shares(KeyRanges ranges) {
    return newRouting(isNarrow(ranges)).spread(ranges).shares();
  }

  /** The same in every query, so that a node keeps to a few peers, and another on every node. */
  private Comparator<String> ownOrder() {
    return Comparator.comparingInt(
        worker ->
            HashCommon.murmurHash3(HashCommon.murmurHash3(node().hashCode()) + worker.hashCode()));
  }

  /** Not the usable ones, of which a gateway may know few at its first query. */
  @Override
  public final int workers() {
    return layout().workers().size();
  }

  @Override
  public final String node() {
    return dispatcher.node();
  }

  @Override
  public final MemoryBudget memory() {
    return memory;
  }

  @Override
  public final ShuffleFiles shuffleFiles() {
    if (origin.depth > 0) {
      dispatcher.orphans().watch(origin.query, origin.gateway);
    }
    return dispatcher.shuffleFiles();
  }

  public final Dispatcher dispatcher() {
    return dispatcher;
  }

  public final QueryProgress progress() {
    return progress;
  }

  public final ResourceUsage.Meter meter() {
    return meter;
  }

  public final Layout layout() {
    return snapshot().layout();
  }

  /**
   * A wide query is spread evenly. A narrow one is not worth spreading unless it is heavy, and nor
   * are a task's questions to its peers: they are small, and all the other tasks are asking too.
   */
  final KeyRouting newRouting(boolean narrow) {
    double ofStage = narrow ? NARROW_COMPACT_WEIGHT : Terms.USUAL.compactWeight();
    KeyRouting routing =
        new KeyRouting(
            layout(), origin.depth > 0 ? Double.POSITIVE_INFINITY : ofStage, dispatcher.peers());
    if (options.evenShares()) {
      routing.shareEvenly();
    }
    return routing;
  }

  /** Sets the options of the tasks that are sent from now on. */
  public final void follow(RoutingOptions chosen) {
    options = chosen;
  }

  /** Returns what a task sent from here should cost, if its keys would cost so much of a query. */
  final TaskEstimate estimate(TaskEstimate ofKeys) {
    return origin.depth > 0 ? TaskEstimate.OF_QUESTION : ofKeys;
  }

  final Task task(
      TaskTemplate template, KeyRanges ranges, double expectedMillis, boolean acknowledge) {
    return new Task(
        origin.query,
        origin.gateway,
        origin.principal,
        queryAgeNanos() - admissionNanos(),
        template.queryCpuNanos(),
        template.narrow(),
        origin.depth,
        snapshot().version(),
        template.tables(),
        template.plan(),
        ranges,
        expectedMillis,
        acknowledge,
        isProfiled(),
        options,
        origin.depth > 0 ? Set.of() : dispatcher.peers().unreached());
  }

  /** For an error message. */
  final String tableNames(TaskTemplate template) {
    return snapshot().tables().stream()
        .filter(table -> template.tables().containsKey(table.id()))
        .map(Table::name)
        .collect(Collectors.joining("\", \"", "\"", "\""));
  }

  /** Logs a few a second, since one dead worker fails a task of nearly every query. */
  void noteRetry(String worker, String reason) {
    if (RETRIES_LOGGED.tryAcquire()) {
      LOG.info("query {} does without {}: {}", origin.query, worker, reason);
    }
  }

  /** How long the query has been running. */
  public final long queryAgeNanos() {
    return System.nanoTime() - origin.started;
  }

  public final Principal principal() {
    return origin.principal;
  }

  @Override
  public long queryId() {
    return origin.query;
  }

  /** Waits without a core, then throws if the query was cancelled meanwhile. */
  public final <T> T await(Wait<T> wait) {
    T result = idle(() -> cancelIfInterrupted(wait));
    throwIfCancelled();
    return result;
  }

  private <T> T cancelIfInterrupted(Wait<T> wait) {
    try {
      return wait.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      cancel(new SqlException(SqlState.QUERY_CANCELED, "the query was interrupted", null, e));
      return null;
    }
  }

  /** Stops all tasks sent from here, and makes the plan throw the reason. The first one counts. */
  public final void cancel(SqlException reason) {
    cancellation.compareAndSet(null, reason);
    dispatches.forEach(Dispatch::cancel);
  }

  public final void throwIfCancelled() {
    SqlException reason = cancellation.get();
    if (reason != null) {
      throw reason;
    }
  }

  /** Whether any task that is running passes the test. Any thread may ask. */
  private boolean hasTask(Predicate<TaskAttempt> test) {
    return dispatches.stream().anyMatch(dispatch -> dispatch.hasRunning(test));
  }

  /**
   * Whether some task has replied and yet goes on. A task does so once its worker counts it as long
   * by its CPU time, or when it has so many rows that its reader sets its pace.
   */
  public final boolean hasLongTask() {
    return hasTask(TaskAttempt::hasReported);
  }

  /** Whether it waits for a worker that answers, and not for its client or through a fault. */
  public final boolean awaitsUsableWorker() {
    return hasTask(attempt -> dispatcher.peers().suspectNanos(attempt.worker) == 0);
  }

  public final boolean hasTaskOlderThan(Duration age) {
    return hasTask(attempt -> attempt.elapsedNanos() > age.toNanos());
  }

  /** Whether its unanswered tasks read more than a third of the tiles. Any thread may ask. */
  public final boolean awaitsManyRegions() {
    Layout layout = layout();
    int few = layout.tiles().size() / FEW_TILES;
    AtomicInteger tiles = new AtomicInteger();
    return hasTask(attempt -> tiles.addAndGet(layout.countTouching(attempt.ranges)) > few);
  }

  final void forget(Dispatch dispatch) {
    dispatches.remove(dispatch);
  }

  /** Ends the dispatches that the plan left open, as it does when it fails. */
  @Override
  public void close() {
    dispatches.forEach(Dispatch::close);
  }
}

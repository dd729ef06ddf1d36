package org.geoquilt.cluster.gateway;

import com.google.common.collect.Sets;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.NodeUsage;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.dispatch.QueryScope;
import org.geoquilt.cluster.dispatch.ResourceUsage;
import org.geoquilt.cluster.dispatch.SharedPlans;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.operator.JoinMeter;
import org.geoquilt.operator.Stage;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.routing.ReplicaSelector;

/** A query at its gateway, which holds no rows and so delegates whatever needs them. */
public final class GatewayScope extends QueryScope {
  /** A query is narrow if it reads at most one tile in this many. */
  private static final int NARROW = 4;

  private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

  private static final long LEAST_PATIENCE = Duration.ofSeconds(2).toNanos();
  private static final long MOST_PATIENCE = Duration.ofMinutes(5).toNanos();
  private static final long ATTENDED = Long.MAX_VALUE;

  private final Admission admission;
  private final AtomicLong admissionNanos = new AtomicLong();
  private final Snapshot snapshot;
  private final Map<Long, byte[]> encodedTables = new HashMap<>();

  private final long created = System.nanoTime();

  /** The age of the query when its client last got rows, unless that is waiting for more. */
  private volatile long leftAtAge = ATTENDED;

  private ExchangeLimits limits = ExchangeLimits.USUAL;
  private TimeLimits timeLimits = TimeLimits.NONE;
  private StageProfile profile;

  /** Whether any stage was wide. The later ones then keep its place, and do not queue again. */
  private boolean wide;

  private boolean admitted;

  private boolean shuffles;
  private boolean finished;

  /** For the plans that workers may fetch, if there are any large ones. */
  private MemoryReservation broadcasts;

  // Guarded by this.
  private long receivedRows;
  private long receivedBytes;

  public GatewayScope(
      Dispatcher dispatcher,
      Admission admission,
      long query,
      Principal principal,
      Snapshot snapshot,
      MemoryBudget memory) {
    super(
        dispatcher, new Origin(query, dispatcher.node(), principal, System.nanoTime(), 0), memory);
    this.admission = admission;
    this.snapshot = snapshot;
  }

  @Override
  protected void awaitAdmission(boolean narrow) {
    wide |= !narrow;
    long began = System.nanoTime();
    try (WriteStep.Span _ = WriteStep.ADMISSION.begin()) {
      await(
          () -> {
            admission.enter(this, !wide);
            return null;
          });
    }
    admitted = true;
    admissionNanos.addAndGet(System.nanoTime() - began);
  }

  @Override
  protected long admissionNanos() {
    return admissionNanos.get();
  }

  boolean wasAdmitted() {
    return admitted || timeLimits.isUnderWay();
  }

  /** Whether it waits for {@link Admission}. For any thread. */
  boolean isQueued() {
    return admission.isQueued(this);
  }

  /** Says that all its rows have been read. */
  void finish() {
    finished = true;
  }

  void leaveAdmission() {
    admission.leave(this);
  }

  /** Does some of the query's work on this thread, and counts what that used of the gateway. */
  <T> T metered(Supplier<T> work) {
    long before = CPU_CLOCK.getCurrentThreadCpuTime();
    leftAtAge = ATTENDED;
    try {
      return work.get();
    } finally {
      leftAtAge = System.nanoTime() - created;
      meter().addWork(node(), CPU_CLOCK.getCurrentThreadCpuTime() - before, memory());
    }
  }

  /**
   * Ski rental: tasks wait for a client about as long as it could take to do their work again. So
   * the patience doubles each time that a client comes back too late.
   */
  @Override
  protected boolean isUnattended() {
    long left = leftAtAge;
    return System.nanoTime() - created - left > Math.clamp(left, LEAST_PATIENCE, MOST_PATIENCE);
  }

  @Override
  public KeyRanges ranges() {
    return KeyRanges.NONE;
  }

  @Override
  public TableSegments table(long id) {
    return TableSegments.NOTHING;
  }

  @Override
  public void checkpoint() {
    Checkpoint.reached();
    CpuShares.pass(this::throwIfCancelled);
    throwIfCancelled();
  }

  @Override
  public Snapshot snapshot() {
    return snapshot;
  }

  @Override
  public Layout pinnedLayout() {
    return snapshot.layout();
  }

  @Override
  public byte[] encodedTable(long id) {
    return encodedTables.computeIfAbsent(
        id, _ -> RecordCodec.of(Table.class).encode(snapshot.table(id).orElseThrow().forTasks()));
  }

  @Override
  public boolean isNarrow(KeyRanges ranges) {
    return layout().countTouching(ranges) * NARROW <= layout().tiles().size();
  }

  @Override
  protected Plan adapted(Plan plan) {
    return Optimizer.adaptOwn(plan, snapshot(), this);
  }

  @Override
  protected long queryCpuNanos() {
    return meter().meanCpuNanosBeside(node());
  }

  @Override
  public synchronized void received(int rows, int bytes) {
    receivedRows += rows;
    receivedBytes += bytes;
  }

  /** The bytes in which so many of the rows from the workers came, at their average size. */
  synchronized long bytesOf(long rows) {
    return rows >= receivedRows
        ? receivedBytes
        : (long) ((double) rows / receivedRows * receivedBytes);
  }

  @Override
  public synchronized void unpacked(long rows) {
    receivedRows += rows - 1;
  }

  void limitTime(TimeLimits limits) {
    timeLimits = limits;
  }

  TimeLimits timeLimits() {
    return timeLimits;
  }

  void limitExchanges(ExchangeLimits others) {
    limits = others;
  }

  @Override
  public ExchangeLimits exchangeLimits() {
    return limits;
  }

  @Override
  public Plan share(Plan plan) {
    return dispatcher().sharedPlans().publish(queryId(), plan, null);
  }

  @Override
  public Plan broadcast(Plan plan) {
    byte[] whole = super.encode(plan, KeyRanges.NONE);
    return whole.length > limits.sharedBytes() ? broadcast(plan, whole) : plan;
  }

  private Plan broadcast(Plan plan, byte[] encoded) {
    if (broadcasts == null) {
      broadcasts = memory().reserve("a broadcast");
    }
    broadcasts.resize(broadcasts.bytes() + encoded.length);
    return dispatcher().sharedPlans().publish(queryId(), plan, encoded);
  }

  /** A large plan for many workers, as one with a broadcast is, goes by reference. */
  @Override
  protected byte[] encode(Plan plan, KeyRanges ranges) {
    shuffles |= plan instanceof Exchange.Write || plan instanceof SpatialExchange.Write;
    byte[] whole = super.encode(plan, ranges);
    return whole.length > limits.sharedBytes()
            && (long) workers() * layout().countTouching(ranges)
                > (long) SharedPlans.CHILDREN * layout().tiles().size()
        ? super.encode(broadcast(plan, whole), ranges)
        : whole;
  }

  void startProfile() {
    profile = new StageProfile(meter());
  }

  @Override
  public boolean isProfiled() {
    return profile != null;
  }

  /** Returns what each join has done so far, by its name. */
  Map<String, String> joinLines() {
    return JoinMeter.describe(meter().read().joined());
  }

  List<String> profileLines() {
    return profile == null ? List.of() : profile.lines(node());
  }

  @Override
  public void enter(Stage stage) {
    if (profile != null) {
      profile.enter(stage);
    }
  }

  @Override
  protected ResourceUsage.Meter dispatchMeter() {
    return profile == null ? meter() : profile.meter();
  }

  /** Also tells the workers, if they may keep shuffle files or shared plans for the query. */
  @Override
  public void close() {
    super.close();
    dispatcher().release(queryId(), keepers());
    if (broadcasts != null) {
      broadcasts.close();
    }
  }

  /** A task that was stopped may have finished its file, and not said so. */
  private Set<String> keepers() {
    ResourceUsage usage = meter().read();
    Map<String, NodeUsage> workers = new HashMap<>(usage.nodes());
    workers.remove(node());
    boolean spilled = workers.values().stream().anyMatch(each -> each.spilledBytes() > 0);
    if (shuffles && (!finished || (spilled && usage.retries() > 0))) {
      return Sets.union(workers.keySet(), ReplicaSelector.workersOf(layout()));
    }
    return spilled || broadcasts != null ? workers.keySet() : Set.of();
  }
}

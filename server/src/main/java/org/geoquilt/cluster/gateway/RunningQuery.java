package org.geoquilt.cluster.gateway;

import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.geoquilt.cluster.dispatch.NodeUsage;
import org.geoquilt.cluster.dispatch.ResourceUsage;
import org.geoquilt.cluster.gateway.QueryStatus.State;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.runtime.Checkpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A query's state machine at its gateway, from its start until it has ended in one way or another.
 */
final class RunningQuery implements Query, QueryLog.Entry {
  private static final Logger LOG = LoggerFactory.getLogger(RunningQuery.class);
  private static final double NANOS_PER_MILLI = 1e6;
  private static final double NEARLY_DONE = 0.99;

  /** A query that takes this long is logged, as is one that fails. */
  private static final double SLOW_MILLIS = 10_000;

  private final long id;
  private final QueryRequest request;
  private final Plan plan;
  private final GatewayScope scope;
  private final Consumer<QueryStatus> whenEnded;
  private final long startedEpochMillis = System.currentTimeMillis();
  private final long started = System.nanoTime();
  private final AtomicLong resultRows = new AtomicLong();
  private final Runnable unregister;

  /** Held while the plan runs or is closed. Not a monitor, under which no checkpoint is polled. */
  private final ReentrantLock running = new ReentrantLock();

  private BatchSource rows;
  private long largestStepBytes;
  private volatile QueryStatus finalStatus;

  RunningQuery(
      long id,
      QueryRequest request,
      Plan plan,
      GatewayScope scope,
      Consumer<QueryStatus> whenEnded) {
    this.id = id;
    this.request = request;
    this.plan = plan;
    this.scope = scope;

    scope.limitTime(request.timeLimits());
    scope.follow(request.routing());
    scope.limitExchanges(request.exchangeLimits());
    this.whenEnded = whenEnded;
    unregister = scope.memory().whenPreempted(this::cancel);
  }

  @Override
  public Batch next() {
    if (finalStatus != null && finalStatus.state() == State.FINISHED) {
      return null;
    }
    running.lock();
    try (WriteStep.Span _ = WriteStep.LOOKUP.begin()) {
      Batch batch = scope.metered(() -> Checkpoint.during(scope::checkpoint, this::advance));
      if (batch == null) {
        scope.finish();
        close(State.FINISHED);
      } else {
        resultRows.addAndGet(batch.size());
      }
      return batch;
    } catch (SqlException e) {
      throw fail(e);
    } catch (OutOfMemoryError e) {
      throw fail(new SqlException(SqlState.OUT_OF_MEMORY, "out of memory on the gateway", null, e));
    } catch (RuntimeException e) {
      end(State.FAILED, new SqlException(SqlState.INTERNAL_ERROR, e.toString(), null, e));
      throw e;
    } finally {
      running.unlock();
    }
  }

  private Batch advance() {
    scope.throwIfCancelled();
    if (rows == null) {
      rows = scope.open(Optimizer.adaptQuery(plan, request.snapshot(), scope::open));
    }
    Batch batch = rows.next();
    largestStepBytes = Math.max(largestStepBytes, Checkpoint.largestStepBytes());
    return batch;
  }

  @Override
  public boolean comparesAllPairs() {
    return Optimizer.comparesAllPairs(plan, request.snapshot());
  }

  @Override
  public long unbudgetedBytes() {
    return finalStatus == null ? largestStepBytes : 0;
  }

  private SqlException fail(SqlException error) {
    boolean isCancelled =
        error.state() == SqlState.QUERY_CANCELED || error.state() == SqlState.ROW_BUDGET_EXCEEDED;
    end(isCancelled ? State.CANCELLED : State.FAILED, error);
    return error;
  }

  private void close(State state) {
    end(state, new SqlException(SqlState.QUERY_CANCELED, "the query was closed"));
  }

  /** Frees all. Reading on gives the error, so a failure is never taken for the end of the rows. */
  private void end(State state, SqlException error) {
    running.lock();
    try {
      if (finalStatus == null) {
        endNow(state, error);
      }
    } finally {
      running.unlock();
    }
  }

  private void endNow(State state, SqlException error) {
    scope.cancel(error);
    finalStatus = statusAs(state);
    whenEnded.accept(finalStatus);
    log(finalStatus, error);
    try (scope) {
      if (rows != null) {
        rows.close();
      }
    } finally {
      unregister.run();
      scope.leaveAdmission();
      QueryEvent.record(finalStatus, scope.queryAgeNanos());
    }
  }

  private void log(QueryStatus status, SqlException error) {
    boolean failed = status.state() == State.FAILED;
    if (failed || status.elapsedMillis() >= SLOW_MILLIS) {
      LOG.info(
          "query {} of {} {} after {} ms and {} retries: {}",
          id,
          request.user(),
          failed
              ? "failed with " + error.state().code() + " " + Quoting.forLog(error.getMessage())
              : status.state().name().toLowerCase(Locale.ROOT),
          Math.round(status.elapsedMillis()),
          status.retries(),
          Quoting.forLog(status.sql()));
    }
  }

  /** It is freed without its own thread, which may be waiting for a client that never reads on. */
  @Override
  public void cancel(SqlException reason) {
    scope.cancel(reason);
    Thread.startVirtualThread(() -> fail(reason));
  }

  @Override
  public void finishEarly() {
    close(State.FINISHED);
  }

  @Override
  public void close() {
    if (finalStatus == null) {
      close(State.CANCELLED);
    }
  }

  @Override
  public List<String> explain(Disclosure shown) {
    return PlanBuilder.concat(
        shown.explain(plan, request.snapshot(), scope.joinLines()), scope.profileLines());
  }

  @Override
  public void profile() {
    scope.startProfile();
  }

  @Override
  public QueryStatus status() {
    QueryStatus ended = finalStatus;
    return ended != null ? ended : statusAs(scope.isQueued() ? State.QUEUED : State.RUNNING);
  }

  @Override
  public Map<String, Long> workerCpuNanos() {
    return workerCpuNanos(scope.meter().read());
  }

  private Map<String, Long> workerCpuNanos(ResourceUsage usage) {
    return usage.nodes().entrySet().stream()
        .filter(node -> node.getValue().cpuNanos() > 0 && !node.getKey().equals(scope.node()))
        .collect(Collectors.toMap(Map.Entry::getKey, node -> node.getValue().cpuNanos()));
  }

  private QueryStatus statusAs(State state) {
    long resultBytes = scope.bytesOf(resultRows.get());
    ResourceUsage usage = scope.meter().read();
    LongSummaryStatistics cpu =
        workerCpuNanos(usage).values().stream().mapToLong(Long::longValue).summaryStatistics();
    NodeUsage gateway = usage.nodes().getOrDefault(scope.node(), NodeUsage.NONE);
    NodeUsage all = NodeUsage.NONE;
    long busiestBytes = 0;
    for (Map.Entry<String, NodeUsage> node : usage.nodes().entrySet()) {
      all = all.plus(node.getValue());
      long excused = node.getKey().equals(scope.node()) ? resultBytes : 0;
      busiestBytes = Math.max(busiestBytes, node.getValue().bytes() - excused);
    }
    return new QueryStatus(
        id,
        request.user(),
        request.client().pid(),
        request.client().applicationName(),
        QueryStatus.shortened(request.sql()),
        state,
        request.snapshot().version(),
        startedEpochMillis,
        (System.nanoTime() - started) / NANOS_PER_MILLI,
        cpu.getSum() / NANOS_PER_MILLI,
        (int) cpu.getCount(),
        Math.max(0, cpu.getMax()) / NANOS_PER_MILLI,
        usage.bytes() - resultBytes,
        gateway.cpuNanos() / NANOS_PER_MILLI,
        busiestBytes,
        all.peakMemoryBytes(),
        all.spilledBytes(),
        usage.tasks(),
        state == State.FINISHED ? 1 : Math.min(NEARLY_DONE, scope.progress().fraction()),
        usage.retries(),
        List.of());
  }
}

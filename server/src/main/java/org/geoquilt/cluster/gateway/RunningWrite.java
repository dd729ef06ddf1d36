package org.geoquilt.cluster.gateway;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.geoquilt.cluster.gateway.QueryStatus.State;
import org.geoquilt.error.SqlException;

/**
 * The row of {@code system.queries} for a statement that writes. Such a statement may run many
 * queries or none, wait for locks, and fail after all its queries have finished. So its session
 * says how far it has come, and its queries only add to its figures. Thread-safe.
 */
public final class RunningWrite implements QueryLog.Entry {
  private static final double NANOS_PER_MILLI = 1e6;

  /** The session that runs the statement. No method may block. */
  public interface Owner {
    /** Returns the sessions for which it waits, or nothing if it waits for no lock. */
    Optional<List<Integer>> blockers();

    void cancel(SqlException reason);
  }

  /** What some queries have used together, as {@link QueryStatus} defines it. */
  private record Usage(
      Map<String, Long> workerCpuNanos,
      long snapshot,
      long exchangedBytes,
      double gatewayCpuMillis,
      long busiestNodeBytes,
      long peakMemoryBytes,
      long spilledBytes,
      int tasks,
      int retries) {
    static final Usage NONE = new Usage(Map.of(), 0, 0, 0, 0, 0, 0, 0, 0);

    Usage plus(QueryStatus query, Map<String, Long> cpuNanos) {
      Map<String, Long> byWorker = new HashMap<>(workerCpuNanos);
      cpuNanos.forEach((worker, nanos) -> byWorker.merge(worker, nanos, Long::sum));
      return new Usage(
          byWorker,
          Math.max(snapshot, query.snapshot()),
          exchangedBytes + query.exchangedBytes(),
          gatewayCpuMillis + query.gatewayCpuMillis(),
          Math.max(busiestNodeBytes, query.busiestNodeBytes()),
          Math.max(peakMemoryBytes, query.peakMemoryBytes()),
          spilledBytes + query.spilledBytes(),
          tasks + query.tasks(),
          retries + query.retries());
    }
  }

  private final QueryLog log;
  private final long id;
  private final QueryRequest.Client client;
  private final String sql;
  private final long startedEpochMillis = System.currentTimeMillis();
  private final long started = System.nanoTime();
  private final SequencedMap<Long, Query> queries = new LinkedHashMap<>();

  /** It is null once the statement has ended, so that the log keeps no session in memory. */
  private Owner owner;

  private Usage ofEndedQueries = Usage.NONE;
  private boolean hasLentId;
  private State state = State.RUNNING;
  private long ended;

  RunningWrite(QueryLog log, long id, QueryRequest.Client client, String sql, Owner owner) {
    this.log = log;
    this.id = id;
    this.client = client;
    this.sql = QueryStatus.shortened(sql);
    this.owner = owner;
  }

  long id() {
    return id;
  }

  int pid() {
    return client.pid();
  }

  /** Its first query takes the statement's id, so that the nodes' logs can be searched for it. */
  synchronized long idForQuery(Supplier<Long> fresh) {
    long given = hasLentId ? fresh.get() : id;
    hasLentId = true;
    return given;
  }

  synchronized void queryStarted(long queryId, Query query) {
    queries.put(queryId, query);
  }

  synchronized void queryEnded(QueryStatus status) {
    ofEndedQueries = ofEndedQueries.plus(status, queries.remove(status.id()).workerCpuNanos());
  }

  /** Ends the statement, or tells what has become of one that had ended {@code UNCOMMITTED}. */
  public void end(State outcome) {
    if (enter(outcome)) {
      log.ended(this, true);
    }
  }

  /** Takes a statement that has yet to run off the list. */
  public void discard() {
    enter(State.CANCELLED);
    log.ended(this, false);
  }

  private synchronized boolean enter(State outcome) {
    boolean wasRunning = !state.hasEnded();
    ended = wasRunning ? System.nanoTime() : ended;
    state = outcome;
    owner = null;
    return wasRunning;
  }

  /** The monitor keeps a late request from stopping the session's next statement. */
  @Override
  public synchronized void cancel(SqlException reason) {
    if (owner != null) {
      owner.cancel(reason);
    }
  }

  @Override
  public synchronized QueryStatus status() {
    Usage usage = ofEndedQueries;
    State shown = state;
    double progress = state == State.FINISHED ? 1 : 0;
    for (Query query : queries.values()) {
      QueryStatus status = query.status();
      usage = usage.plus(status, query.workerCpuNanos());
      if (state == State.RUNNING && !status.state().hasEnded()) {
        shown = status.state();
        progress = status.progress();
      }
    }
    Optional<List<Integer>> blockers = Optional.ofNullable(owner).flatMap(Owner::blockers);
    Collection<Long> cpuNanos = usage.workerCpuNanos().values();
    return new QueryStatus(
        id,
        client.principal().user(),
        client.pid(),
        client.applicationName(),
        sql,
        blockers.isPresent() ? State.WAITING : shown,
        usage.snapshot(),
        startedEpochMillis,
        ((state.hasEnded() ? ended : System.nanoTime()) - started) / NANOS_PER_MILLI,
        cpuNanos.stream().mapToLong(Long::longValue).sum() / NANOS_PER_MILLI,
        cpuNanos.size(),
        cpuNanos.stream().mapToLong(Long::longValue).max().orElse(0) / NANOS_PER_MILLI,
        usage.exchangedBytes(),
        usage.gatewayCpuMillis(),
        usage.busiestNodeBytes(),
        usage.peakMemoryBytes(),
        usage.spilledBytes(),
        usage.tasks(),
        progress,
        usage.retries(),
        blockers.orElse(List.of()));
  }
}

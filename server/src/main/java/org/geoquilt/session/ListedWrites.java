package org.geoquilt.session;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.cluster.gateway.QueryStatus.State;
import org.geoquilt.cluster.gateway.RunningWrite;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.activity.Backend;
import org.geoquilt.session.state.Cancellation;

/**
 * Keeps one session's writes in {@code system.queries} true: a write is finished only once its
 * transaction has committed. See journal/bugs/failed-write-is-listed-as-finished.md.
 */
final class ListedWrites implements RunningWrite.Owner {
  /** A write that has succeeded, and its position among all that the session has listed. */
  private record Uncommitted(long number, RunningWrite write) {}

  private final QueryDriver driver;
  private final Backend backend;
  private final Cancellation cancellation;
  private final Supplier<QueryRequest.Client> client;

  /** Earlier ones than these have left the list anyway. */
  private final Queue<Uncommitted> uncommitted = EvictingQueue.create(QueryStatus.KEPT);

  private long count;

  /** Outside a block, a write goes on until its commit, which may run it again. */
  private Optional<RunningWrite> current = Optional.empty();

  ListedWrites(
      QueryDriver driver,
      Backend backend,
      Cancellation cancellation,
      Supplier<QueryRequest.Client> client) {
    this.driver = driver;
    this.backend = backend;
    this.cancellation = cancellation;
    this.client = client;
  }

  /** Lists a write. The session's queries count as its own until it ends. */
  void begin(String sql) {
    leaveUncommitted();
    current = Optional.of(driver.startWrite(client.get(), sql, this));
  }

  /** Lists a write for the time that it waits before it can be described. */
  void whileDescribing(String sql, Runnable wait) {
    begin(sql);
    wait.run();
    current.ifPresent(RunningWrite::discard);
    current = Optional.empty();
  }

  /** Says that the write at hand, if any, has succeeded, and that no commit follows at once. */
  void leaveUncommitted() {
    current.ifPresent(write -> uncommitted.add(new Uncommitted(count++, write)));
    endCurrent(State.UNCOMMITTED);
  }

  /** Says that the statement at hand has succeeded, and has left nothing to commit. */
  void finish() {
    endCurrent(State.FINISHED);
  }

  void noteCommit() {
    endCurrent(State.FINISHED);
    settleFrom(0, State.FINISHED);
  }

  /** The error is that of the statement at hand, or of the commit. */
  void noteError(SqlException error) {
    if (error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
      endCurrent(State.UNKNOWN);
      settleFrom(0, State.UNKNOWN);
    } else {
      endCurrent(error.state() == SqlState.QUERY_CANCELED ? State.CANCELLED : State.FAILED);
    }
  }

  /** A write is still at hand if its session ends without an error for it. */
  void noteAbort() {
    endCurrent(State.CANCELLED);
    settleFrom(0, State.ROLLED_BACK);
  }

  /** Returns what lists all writes from now on as rolled back. */
  Runnable savepoint() {
    long first = count;
    return () -> settleFrom(first, State.ROLLED_BACK);
  }

  private void endCurrent(State state) {
    current.ifPresent(write -> write.end(state));
    current = Optional.empty();
  }

  private void settleFrom(long first, State outcome) {
    uncommitted.stream()
        .filter(each -> each.number() >= first)
        .forEach(each -> each.write().end(outcome));
    uncommitted.removeIf(each -> each.number() >= first);
  }

  @Override
  public Optional<List<Integer>> blockers() {
    return backend.blockers();
  }

  @Override
  public void cancel(SqlException reason) {
    cancellation.cancel(reason);
  }
}

package org.geoquilt.join.rollup;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.TableSegments;

/**
 * A task as the build of a rollup sees it. It asks no other worker, so what it builds depends only
 * on the segments here. It counts nothing, since it may read rows that the query's user must not
 * learn of.
 *
 * <p>A build goes on for a moment after its task has been cancelled. A cold worker's tasks are
 * late, so they lose to their hedges, and it would never get warm if each took its build with it.
 */
final class LocalContext implements TaskContext {
  /** Most builds take a tenth of this, and a cancelled task runs before all others. */
  private static final Duration GRACE = Duration.ofMillis(500);

  private final TaskContext task;

  /** It starts when the cancellation is first noticed. */
  private final Stopwatch sinceCancelled = Stopwatch.createUnstarted();

  LocalContext(TaskContext task) {
    this.task = task;
  }

  private static SqlException refusal() {
    return new SqlException(SqlState.UNAVAILABLE, "a rollup needs the rows of another worker");
  }

  @Override
  public KeyRanges ranges() {
    return task.ranges();
  }

  @Override
  public TableSegments table(long id) {
    return task.table(id);
  }

  @Override
  public TableSegments tableWithRims(long id) {
    return task.tableWithRims(id);
  }

  @Override
  public BatchSource delegate(KeyRanges ranges, Plan plan) {
    throw refusal();
  }

  @Override
  public BatchSource delegate(KeyRanges ranges, Plan plan, String worker) {
    throw refusal();
  }

  @Override
  public List<KeyRanges> divide(KeyRanges ranges) {
    throw refusal();
  }

  @Override
  public String node() {
    return task.node();
  }

  @Override
  public ShuffleFiles shuffleFiles() {
    return task.shuffleFiles();
  }

  @Override
  public boolean takesFastPath(boolean worthwhile) {
    return task.takesFastPath(worthwhile);
  }

  @Override
  public MemoryBudget memory() {
    return task.memory();
  }

  @Override
  public void checkpoint() {
    try {
      task.checkpoint();
    } catch (SqlException stop) {
      if (!sinceCancelled.isRunning()) {
        sinceCancelled.start();
      }
      if (stop.state() != SqlState.QUERY_CANCELED
          || sinceCancelled.elapsed().compareTo(GRACE) > 0) {
        throw stop;
      }
    }
  }

  @Override
  public <T> T idle(Supplier<T> wait) {
    return task.idle(wait);
  }
}

package org.geoquilt.join.rollup;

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
 */
record LocalContext(TaskContext task) implements TaskContext {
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
    task.checkpoint();
  }

  @Override
  public <T> T idle(Supplier<T> wait) {
    return task.idle(wait);
  }
}

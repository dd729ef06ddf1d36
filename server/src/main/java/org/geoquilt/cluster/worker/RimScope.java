package org.geoquilt.cluster.worker;

import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.pipeline.StoredTableOperators;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SharedPlan;
import org.geoquilt.storage.TableSegments;

/**
 * Stands in for a neighbour's task: runs its plan within the task that would have sent it, on the
 * worker's own segments and its {@link RimCache}.
 */
record RimScope(WorkerScope task, KeyRanges ranges) implements TaskContext {
  BatchSource open(Plan plan) {
    return OperatorFactory.open(plan, this, StoredTableOperators::open);
  }

  @Override
  public TableSegments table(long id) {
    return task.tableWithRims(id);
  }

  @Override
  public BatchSource delegate(KeyRanges keys, Plan plan) {
    return task.delegate(keys, plan);
  }

  @Override
  public BatchSource delegate(KeyRanges keys, Plan plan, String worker) {
    return task.delegate(keys, plan, worker);
  }

  @Override
  public void wantInRim(long id, Supplier<KeyRanges> keys) {
    task.wantInRim(id, keys);
  }

  @Override
  public List<KeyRanges> divide(KeyRanges keys) {
    return task.divide(keys);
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
  public Plan resolve(SharedPlan shared) {
    return task.resolve(shared);
  }

  @Override
  public boolean isProfiled() {
    return task.isProfiled();
  }

  @Override
  public void count(String way, long rows) {
    task.count(way, rows);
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

  @Override
  public long queryId() {
    return task.queryId();
  }
}

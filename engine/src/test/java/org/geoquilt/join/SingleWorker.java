package org.geoquilt.join;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.pipeline.StoredTableOperators;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.WorkTrace;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;

/** A gateway and its only worker in one. Unlike a cluster's, its tables may change between runs. */
final class SingleWorker implements TaskContext {
  final Map<Long, TableSegments> tables = new HashMap<>();

  /** How many rows have been joined in each way. */
  final Map<String, Long> counts = new HashMap<>();

  KeyRanges ranges = KeyRanges.ALL;
  UnaryOperator<Boolean> fastPaths = worthwhile -> worthwhile;
  Runnable atCheckpoint = () -> {};

  private final ShuffleFiles files = new ShuffleFiles();
  private MemoryBudget memory = newMemory();

  private static MemoryBudget newMemory() {
    return MemoryBudget.ofNode(1L << 30, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Loses all that it has derived. */
  void restart() {
    memory = newMemory();
  }

  List<String> answer(Plan plan) {
    return RandomJoinsTest.print(open(plan));
  }

  private BatchSource open(Plan root) {
    return OperatorFactory.open(
        root,
        this,
        (plan, context, opener) ->
            plan instanceof Gather stage
                ? open(stage.task())
                : StoredTableOperators.open(plan, context, opener));
  }

  @Override
  public KeyRanges ranges() {
    return ranges;
  }

  @Override
  public TableSegments table(long id) {
    return tables.get(id);
  }

  @Override
  public BatchSource delegate(KeyRanges keys, Plan plan) {
    return open(plan);
  }

  @Override
  public BatchSource delegate(KeyRanges keys, Plan plan, String worker) {
    return open(plan);
  }

  @Override
  public List<KeyRanges> divide(KeyRanges keys) {
    return List.of(keys);
  }

  @Override
  public boolean takesFastPath(boolean worthwhile) {
    return fastPaths.apply(worthwhile);
  }

  /** Like a fast path that is never worthwhile, tracing must change no answer. */
  @Override
  public WorkTrace trace() {
    return !takesFastPath(false)
        ? WorkTrace.NONE
        : new WorkTrace() {
          @Override
          public void at(Segment segment, int row) {
            Objects.checkIndex(row, segment.rows());
            long _ = segment.homeKey(row);
          }

          @Override
          public void nowhere() {}
        };
  }

  @Override
  public void count(String way, long rows) {
    counts.merge(way, rows, Long::sum);
  }

  @Override
  public String node() {
    return "worker";
  }

  @Override
  public ShuffleFiles shuffleFiles() {
    return files;
  }

  @Override
  public MemoryBudget memory() {
    return memory;
  }

  @Override
  public void checkpoint() {
    atCheckpoint.run();
  }
}

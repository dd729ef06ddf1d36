package org.geoquilt.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.BorderScan;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyCountTest {
  private static final int IDS = 20 * KeyCount.LEAST_VALUES;
  private static final List<Type> TYPES = List.of(Type.BIGINT);
  private static final List<AggregateCall> CALLS =
      List.of(
          new AggregateCall(
              AggregateCall.COUNT_OF_KEYS, List.of(0), true, -1, List.of(), Type.BIGINT));

  private final KeyCount merged = new KeyCount(Type.BIGINT);
  private long countedInTasks;
  @TempDir private Path directory;

  @Test
  void testOnlyIdsOnTheBorderAreSent() {
    Batch border = ids(IDS - 10, IDS);
    runTask(List.of(ids(0, IDS), ids(0, IDS)), border, 64 << 20);
    runTask(List.of(ids(IDS - 10, 2 * IDS)), border, 64 << 20);

    assertThat(merged.results(0, 1).get(0)).isEqualTo(2L * IDS);
    assertThat(countedInTasks).isEqualTo(2L * IDS - 10);
  }

  @Test
  void testTaskThatRunsShortOfMemorySendsEveryId() {
    runTask(List.of(ids(0, IDS), ids(0, KeyCount.LEAST_VALUES)), ids(0, 1), 256 << 10);

    assertThat(merged.results(0, 1).get(0)).isEqualTo((long) IDS);
    assertThat(countedInTasks).isZero();
  }

  private void runTask(List<Batch> rows, Batch border, long memoryBytes) {
    Plan input = new Values(TYPES, rows.getFirst());
    PartialAggregate plan =
        new PartialAggregate(
            input,
            List.of(),
            CALLS,
            merged.stateTypes(),
            Map.of(0, new BorderScan(1, 0, Type.BIGINT)));
    merged.grow(1);
    try (BatchSource states =
        new PartialAggregation(
            plan,
            WeightedRows.plain(BatchSource.of(rows)),
            _ -> BatchSource.of(List.of(border)),
            MemoryBudget.ofNode(memoryBytes, directory))) {
      for (Batch state = states.next(); state != null; state = states.next()) {
        merged.merge(new int[1], state.columns());
        countedInTasks += (Long) state.column(0).get(0);
      }
    }
  }

  private static Batch ids(int from, int to) {
    return new Batch(to - from, List.of(new LongVector(LongStream.range(from, to).toArray())));
  }
}

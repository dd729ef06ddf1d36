package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.OperatorContext;
import org.junit.jupiter.api.Test;

class PacedOperatorTest {
  @Test
  void aSlowStepGetsFewRowsAtOnceAndEveryRowOnce() {
    Batch rows = new Batch(40, List.of(new LongVector(LongStream.range(0, 40).toArray())));
    List<Integer> strides = new ArrayList<>();
    UnaryOperator<Batch> slow =
        batch -> {
          strides.add(batch.size());
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3L * batch.size()));
          return batch;
        };
    OperatorContext idle =
        new OperatorContext() {
          @Override
          public MemoryBudget memory() {
            throw new UnsupportedOperationException("pacing holds nothing");
          }

          @Override
          public void checkpoint() {}
        };
    assertThat(TestPlans.rows(new PacedOperator(BatchSource.inSlices(rows), slow, idle)))
        .isEqualTo(TestPlans.rows(BatchSource.inSlices(rows)));
    assertThat(strides.subList(1, strides.size())).containsOnly(1);
  }
}

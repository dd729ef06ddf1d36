package org.geoquilt.operator.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSortTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT);
  private static final int ROWS = 300;

  @TempDir Path directory;

  private static Batch largeRow(long key) {
    return Batch.ofRows(TYPES, List.<Object[]>of(new Object[] {key, key + "x".repeat(60_000)}));
  }

  @ParameterizedTest
  @ValueSource(longs = {100, Long.MAX_VALUE})
  void testSortsMoreRunsThanOneMergeCanHold(long limit) {
    assertSorts(BatchSource.inSlices(ROWS, 1, (row, _) -> largeRow(row * 7L % ROWS)), ROWS, limit);
  }

  /** The mean row is small, but the large ones come together in every run. */
  @Test
  void testSortsFewLargeRowsAmongManySmall() {
    int groups = 40;
    int size = 500;
    BatchSource shuffled =
        BatchSource.inSlices(
            groups,
            1,
            (group, _) -> {
              List<Object[]> rows = new ArrayList<>();
              for (int row = 0; row < size; row++) {
                long key = (long) row * groups + group;
                rows.add(new Object[] {key, key + "x".repeat(row == 0 ? 100_000 : 1)});
              }
              return Batch.ofRows(TYPES, rows);
            });
    assertSorts(shuffled, groups * size, Long.MAX_VALUE);
  }

  private void assertSorts(BatchSource shuffled, int count, long limit) {
    MemoryBudget budget = MemoryBudget.ofNode(2 << 20, directory);
    OperatorContext context =
        new OperatorContext() {
          @Override
          public MemoryBudget memory() {
            return budget;
          }

          @Override
          public void checkpoint() {}
        };
    Sort plan =
        new Sort(
            new Values(TYPES, Batch.ofRows(TYPES, List.of())),
            SortKey.ascending(List.of(0)),
            limit);

    List<Object> keys = new ArrayList<>();
    try (BatchSource sorted = new ExternalSort(plan, shuffled, context)) {
      for (Batch rows = sorted.next(); rows != null; rows = sorted.next()) {
        for (int row = 0; row < rows.size(); row++) {
          keys.add(rows.column(0).get(row));
          assertThat((String) rows.column(1).get(row)).startsWith(keys.getLast() + "x");
        }
      }
    }

    assertThat(keys).isEqualTo(LongStream.range(0, count).limit(limit).boxed().toList());
    assertThat(budget.reserved()).isZero();
  }
}

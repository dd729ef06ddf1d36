package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.plan.WindowCall.UNBOUNDED_FOLLOWING;
import static org.geoquilt.plan.WindowCall.UNBOUNDED_PRECEDING;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row's window values equal those found by testing every other row against its frame. */
class WindowTest {
  private record Row(long id, long partition, long key) {}

  @TempDir Path directory;
  private final List<Row> rows = new ArrayList<>();

  private Map<Object, Object> run(int size, boolean byId, WindowCall call) {
    Random random = new Random(3);
    rows.clear();
    for (long id = 0; id < size; id++) {
      rows.add(new Row(id, random.nextInt(size / 30), random.nextInt(20)));
    }
    try (var cluster = new SimulatedCluster(directory, 1 << 20)) {
      Scan table =
          cluster.store(
              Collections.nCopies(3, Type.BIGINT),
              rows.stream().map(row -> new Object[] {row.id, row.partition, row.key}).toList());
      List<SortKey> order = List.of(byId ? TestPlans.rising(0) : new SortKey(2, true, true));
      Map<Object, Object> valueOfId = new HashMap<>();
      cluster
          .run(new Window(table, List.of(1), order, List.of(call)))
          .forEach(row -> valueOfId.put(row.get(0), row.get(3)));
      return valueOfId;
    }
  }

  private void check(
      int size, boolean byId, WindowCall call, BiFunction<Row, List<Row>, Object> expected) {
    Map<Object, Object> actual = run(size, byId, call);
    Map<Long, List<Row>> partitions = rows.stream().collect(Collectors.groupingBy(Row::partition));
    assertThat(actual).hasSize(size);
    for (Row row : rows) {
      assertThat(actual.get(row.id))
          .as("%s of %s", call, row)
          .isEqualTo(expected.apply(row, partitions.get(row.partition)));
    }
  }

  private static AggregateCall function(String name, Integer... arguments) {
    return new AggregateCall(name, List.of(arguments), false, -1, List.of(), Type.BIGINT);
  }

  private static long setsBefore(Row row, List<Row> all) {
    return all.stream().map(Row::key).filter(key -> key > row.key).distinct().count();
  }

  @Test
  void ranksOfPartitionsThatAreShuffledAndSpanBatches() {
    check(
        20_000,
        false,
        new WindowCall(function("rank")),
        (row, all) -> 1 + all.stream().filter(other -> other.key > row.key).count());
    check(
        6000,
        false,
        new WindowCall(function("dense_rank")),
        (row, all) -> 1 + setsBefore(row, all));
    check(6000, true, new WindowCall(function("row_number")), (row, all) -> 1L + all.indexOf(row));
  }

  @Test
  void neighbours() {
    check(
        300,
        true,
        new WindowCall(function("lag", 0)),
        (row, all) -> row.equals(all.getFirst()) ? null : all.get(all.indexOf(row) - 1).id);
    check(300, true, new WindowCall(function("first_value", 0)), (_, all) -> all.getFirst().id);
    check(300, true, new WindowCall(function("last_value", 0)), (row, _) -> row.id);
  }

  @ParameterizedTest
  @EnumSource(WindowCall.Unit.class)
  void frames(WindowCall.Unit unit) {
    long[][] frames = {
      {UNBOUNDED_PRECEDING, 0}, {-2, 1}, {0, 0}, {-5, -3}, {2, UNBOUNDED_FOLLOWING}
    };
    for (long[] frame : frames) {
      WindowCall sum = new WindowCall(function("sum", 0), unit, frame[0], frame[1]);
      check(
          300,
          unit == WindowCall.Unit.ROWS,
          sum,
          (row, all) ->
              all.stream()
                  .filter(other -> distance(unit, row, other, all) >= frame[0])
                  .filter(other -> distance(unit, row, other, all) <= frame[1])
                  .map(Row::id)
                  .reduce(Long::sum)
                  .orElse(null));
    }
  }

  /** Alone its rows spill; among four workers they are cut into ranges, which are made again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionLargerThanMemory(boolean divided) {
    int size = 60_000;
    try (var cluster =
        new SimulatedCluster(directory, 1 << 20).with(4, ExchangeLimits.ofRows(100)).withFaults()) {
      Scan table =
          cluster.store(
              Collections.nCopies(3, Type.BIGINT),
              LongStream.range(0, size)
                  .mapToObj(id -> new Object[] {id, id < 10 ? id : 10L, 1L})
                  .toList());
      List<WindowCall> calls =
          List.of(
              new WindowCall(function("dense_rank")),
              new WindowCall(function("lag", 0)),
              new WindowCall(function("sum", 2), WindowCall.Unit.ROWS, 0, UNBOUNDED_FOLLOWING),
              new WindowCall(function("min", 0), WindowCall.Unit.ROWS, -500, 0));
      Plan input = divided ? table : new Limit(table, 0, Long.MAX_VALUE);
      List<List<Object>> all =
          cluster.run(new Window(input, List.of(1), List.of(TestPlans.rising(0)), calls));
      assertThat(all).hasSize(size);
      for (List<Object> row : all) {
        long id = (Long) row.getFirst();
        assertThat(row.subList(3, 7))
            .isEqualTo(
                id < 10
                    ? Arrays.asList(1L, null, 1L, id)
                    : Arrays.asList(
                        id - 9, id == 10 ? null : id - 1, size - id, Math.max(10, id - 500)));
      }
    }
  }

  private static long distance(WindowCall.Unit unit, Row from, Row to, List<Row> all) {
    return switch (unit) {
      case ROWS -> all.indexOf(to) - all.indexOf(from);
      case GROUPS -> setsBefore(to, all) - setsBefore(from, all);
      case RANGE -> from.key - to.key;
    };
  }
}

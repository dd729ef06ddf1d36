package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.expression.Expressions.call;

import com.google.common.collect.ImmutableList;
import com.google.common.reflect.Reflection;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.WorkTrace;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search by id must leave every row that passes, and hardly any other. */
class KeyLookupTest {
  @TempDir Path scratch;

  private final DerivedDataCache cache = new DerivedDataCache(1L << 30, 0, Duration.ZERO);
  private boolean alwaysIndexes;
  private List<Type> types;
  private Segment segment;
  private Batch stored;

  @Test
  void testRandomConditionsLoseNoRow() {
    alwaysIndexes = true;
    for (int seed = 0; seed < briefOrFull(10, 60); seed++) {
      Random random = new Random(seed);
      RandomFilters filters = new RandomFilters(random, 1 + random.nextInt(8000));
      store(RandomFilters.TYPES, filters.rows);
      for (int trial = 0; trial < 60; trial++) {
        countCandidates(filters.condition(random.nextInt(2)));
      }
    }
  }

  @Test
  @Tag("slow")
  void testIntegerIdsAcrossChunks() {
    checkFewRowsAreRead(Type.BIGINT, KeyIndex.CHUNK_ROWS + 70_000, id -> id);
    assertThat(cache.bytes()).isLessThan((long) (2.3 * segment.rows()));
  }

  @Test
  void testTextIds() {
    checkFewRowsAreRead(Type.TEXT, 50_000, id -> "plot-" + id);
  }

  @Test
  @Tag("slow")
  void testUuids() {
    checkFewRowsAreRead(Type.UUID, 50_000, id -> new UUID(id, id).toString());
  }

  @Test
  void testNumericOfAnotherScaleIsFound() {
    checkFewRowsAreRead(Type.NUMERIC, 50_000, BigDecimal::valueOf);
    assertThat(countCandidates(equalTo(new BigDecimal("20.00")))).isPositive();
  }

  @Test
  void testPaddedTextIsFound() {
    checkFewRowsAreRead(Type.BPCHAR, 50_000, id -> "%-8d".formatted(id));
    assertThat(countCandidates(equalTo("20"))).isPositive();
  }

  @Test
  void testColumnWithFewValuesGetsNoIndex() {
    storeColumn(Type.BIGINT, 50_000, id -> id % 600);
    for (int search = 0; search < 10; search++) {
      assertThat(countCandidates(equalTo(8L))).isEqualTo(50_000);
    }
    assertThat(cache.bytes()).isLessThan(1000);
  }

  /** The mean size of a column says nothing of a run of large values among small ones. */
  @Test
  void testScanOfUnevenValuesHasNoHugeBatch() {
    int rows = 200_000;
    int[] rowsOfIds = new int[rows];
    storeColumn(Type.TEXT, rows, id -> "" + id);
    IntStream.range(0, rows).forEach(row -> rowsOfIds[(int) segment.rowId(row)] = row);
    String large = "x".repeat(1 << 20);
    storeColumn(Type.TEXT, rows, id -> rowsOfIds[(int) id / 2] < 40 ? id + large : "" + id);

    SegmentScan scan = scan(Expr.TRUE);
    List<int[]> batches = ImmutableList.copyOf(scan.passing(scan.atHome(KeyRanges.ALL, List.of())));
    assertThat(batches.stream().flatMapToInt(IntStream::of).toArray())
        .isEqualTo(IntStream.range(0, rows).toArray());
    assertThat(batches).allMatch(batch -> HeapSize.of(scan.batch(batch, KeyRanges.ALL)) < 17 << 20);
  }

  private void checkFewRowsAreRead(Type type, int rows, LongFunction<Object> value) {
    storeColumn(type, rows, value);
    assertThat(countCandidates(equalTo(value.apply(2)))).isGreaterThan(rows / 2);
    for (int search = 0; search < 5; search++) {
      countCandidates(equalTo(value.apply(2)));
    }
    int forPresent = 0;
    int forAbsent = 0;
    for (long id = 1000; id < 1100; id += 2) {
      forPresent += countCandidates(equalTo(value.apply(id)));
      forAbsent += countCandidates(equalTo(value.apply(id + 1)));
    }
    assertThat(forPresent).isLessThan(65 * KeyIndex.ZONE_ROWS);
    assertThat(forAbsent).isLessThan(15 * KeyIndex.ZONE_ROWS);
    Expr one = new Expr.Constant(value.apply(40), type);
    Expr other = new Expr.Constant(value.apply(9000), type);
    assertThat(countCandidates(call("in", new Expr.Input(0, type), one, other)))
        .isLessThan(5 * KeyIndex.ZONE_ROWS);
  }

  private Expr equalTo(Object value) {
    Type type = types.getFirst();
    return call("=", new Expr.Input(0, type), new Expr.Constant(value, type));
  }

  /** Checks the scan's rows against the evaluator, and returns how many it had to test. */
  private int countCandidates(Expr condition) {
    SegmentScan scan = scan(condition);
    RowRanges candidates = scan.atHome(KeyRanges.ALL, List.of());
    int count = candidates.rows();
    IntStream.Builder found = IntStream.builder();
    scan.passing(candidates).forEachRemaining(rows -> IntStream.of(rows).forEach(found));
    assertThat(found.build().toArray())
        .as("%s", condition)
        .isEqualTo(ExpressionCompiler.compile(condition).select(stored));
    return count;
  }

  /** Stores the values of the first even numbers. */
  private void storeColumn(Type type, int rows, LongFunction<Object> value) {
    Object[] values = LongStream.range(0, rows).mapToObj(row -> value.apply(2 * row)).toArray();
    store(List.of(type), new Batch(rows, List.of(Vector.of(type, values))));
  }

  private void store(List<Type> columns, Batch rows) {
    types = columns;
    long[] ids = LongStream.range(0, rows.size()).toArray();
    List<Presence> places = LongStream.of(ids).mapToObj(id -> Presence.of(null, id)).toList();
    segment =
        new TestSegments(1, new SegmentSchema(types, -1), rows, ids, places)
            .covering(KeyRanges.ALL);
    stored =
        rows.take(IntStream.range(0, rows.size()).map(row -> (int) segment.rowId(row)).toArray());
  }

  private SegmentScan scan(Expr condition) {
    MemoryBudget memory = MemoryBudget.ofNode(1L << 30, Volume.of(scratch), cache);
    TableSegments table =
        new TableSegments(KeyRanges.ALL, List.of(new Split(segment, KeyRanges.ALL)), List.of());
    TaskContext context =
        Reflection.newProxy(
            TaskContext.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "memory" -> memory;
                  case "trace" -> WorkTrace.NONE;
                  case "table" -> table;
                  case "takesFastPath" -> alwaysIndexes || (Boolean) arguments[0];
                  case "checkpoint", "count" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    Scan scan = new Scan(1, "t", PlanBuilder.positions(0, types.size()), types, condition);
    return SegmentScan.all(scan, new StoredTable(1, context), context).getFirst();
  }
}

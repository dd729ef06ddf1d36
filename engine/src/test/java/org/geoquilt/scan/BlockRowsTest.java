package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.expression.Expressions.call;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.WorkTrace;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.MemoryBudget;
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

/** Every way of selecting a segment's rows must agree with the evaluator of expressions. */
class BlockRowsTest {
  @TempDir Path scratch;
  private DerivedDataCache cache = new DerivedDataCache(1L << 30, 0, Duration.ZERO);
  private UnaryOperator<Boolean> fastPaths = worthwhile -> worthwhile;
  private List<Type> types;
  private Segment segment;
  private TableSegments table;
  private Batch stored;
  private final BitSet deleted = new BitSet();

  @Test
  void testRandomConditionsOnSmallSegments() {
    for (int seed = 0; seed < briefOrFull(15, 150); seed++) {
      Random random = new Random(seed);
      checkRandomConditions(random, 1 + random.nextInt(1 << random.nextInt(15)), 40);
    }
  }

  @Test
  @Tag("slow")
  void testRandomConditionsAcrossChunks() {
    checkRandomConditions(new Random(1), PostingsChunk.BLOCKS * BlockRows.SIZE + 9000, 30);
  }

  @Test
  void testPostingsAreBuiltOnlyOnceScansHavePaidForThem() {
    store(
        List.of(Type.BIGINT),
        column(new Random(1).longs(10 * BlockRows.SIZE, 0, 3000).toArray()),
        new Random(1),
        0);
    Expr condition = call("<", new Expr.Input(0, Type.BIGINT), number(300));
    long[] bytes = new long[12];
    for (int scan = 0; scan < bytes.length; scan++) {
      assertThat(countPassing(condition)).isEqualTo(passing(condition).cardinality());
      bytes[scan] = cache.bytes();
    }
    assertThat(bytes[2]).isLessThan(1000);
    assertThat(bytes[11]).isBetween(2L * segment.rows(), 3L * segment.rows());
  }

  @Test
  void testErrorIsRaisedOnlyForValueThatOccurs() {
    Expr column = new Expr.Input(0, Type.BIGINT);
    long[] evenNumbers = LongStream.range(0, 20_000).map(row -> row % 10 * 2).toArray();
    store(List.of(Type.BIGINT), column(evenNumbers), new Random(1), 0);
    fastPaths = _ -> true;
    Expr failsAtSeven = call(">", call("/", number(100), call("-", column, number(7))), number(0));
    assertThat(countPassing(failsAtSeven)).isEqualTo(12_000);
    Expr failsAtSix = call(">", call("/", number(100), call("-", column, number(6))), number(0));
    assertThat(countPassing(call("and", call("<>", column, number(6)), failsAtSix)))
        .isEqualTo(12_000);
    assertThatThrownBy(() -> countPassing(failsAtSix))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("division by zero");
  }

  @Test
  void testNumberThatSetsSizeIsNotTabulated() {
    store(List.of(Type.INTEGER), column(new long[] {1, 2, 3, 1000}), new Random(1), 0);
    Expr column = new Expr.Input(0, Type.INTEGER);
    Expr three = new Expr.Constant(3L, Type.INTEGER);
    Expr repeated = call("repeat", new Expr.Constant("ab", Type.TEXT), call("*", column, three));
    ConditionTranslator translator =
        new ConditionTranslator(new Scan(1, "t", List.of(0), types, Expr.TRUE), segment, 1 << 15);
    assertThat(translator.translate(call(">", call("*", column, three), three))).isNotNull();
    assertThat(translator.translate(call(">", call("length", repeated), three))).isNull();
  }

  private static Expr number(long value) {
    return new Expr.Constant(value, Type.BIGINT);
  }

  private static Batch column(long[] values) {
    return new Batch(values.length, List.of(new LongVector(values)));
  }

  private int countPassing(Expr condition) {
    BlockRows rows = new BlockRows(scan(condition));
    int count = 0;
    for (int first = 0; first < segment.rows(); first += BlockRows.SIZE) {
      long[] wanted = new long[BlockRows.WORDS];
      Arrays.fill(wanted, -1);
      count += rows.select(first / BlockRows.SIZE, wanted);
    }
    return count;
  }

  private void checkRandomConditions(Random random, int count, int conditions) {
    RandomFilters filters = new RandomFilters(random, count);
    store(RandomFilters.TYPES, filters.rows, random, List.of(0, 0, 1, 50).get(random.nextInt(4)));
    cache = new DerivedDataCache(random.nextInt(4) == 0 ? 20_000 : 1L << 30, 0, Duration.ZERO);
    List<UnaryOperator<Boolean>> policies =
        List.of(_ -> true, _ -> false, _ -> random.nextInt(4) > 0, worthwhile -> worthwhile);
    for (int trial = 0; trial < conditions; trial++) {
      Expr condition = filters.condition(random.nextInt(3));
      BitSet expected = passing(condition);
      for (UnaryOperator<Boolean> policy : policies) {
        fastPaths = policy;
        checkBlocks(condition, expected, random);
        checkRanges(condition, expected, random);
      }
    }
  }

  private BitSet passing(Expr condition) {
    BitSet passing = new BitSet();
    IntStream.of(ExpressionCompiler.compile(condition).select(stored)).forEach(passing::set);
    passing.andNot(deleted);
    return passing;
  }

  private void checkBlocks(Expr condition, BitSet passing, Random random) {
    BlockRows rows = new BlockRows(scan(condition));
    int blocks = Math.ceilDiv(segment.rows(), BlockRows.SIZE);
    long[] firstColumn = ((LongVector) stored.column(0)).values();
    for (int visit = 0; visit < blocks + 3; visit++) {
      int block = visit < blocks ? visit : random.nextInt(blocks);
      int first = block * BlockRows.SIZE;
      long[] wanted = wanted(random);
      int[] expected =
          BitSet.valueOf(wanted).stream().map(row -> first + row).filter(passing::get).toArray();

      int count = rows.select(block, wanted);
      assertThat(
              rows.skips(block + 1)
                  && !passing.get(first + BlockRows.SIZE, first + 2 * BlockRows.SIZE).isEmpty())
          .isFalse();
      int[] found = IntStream.of(rows.offsets()).limit(count).map(row -> first + row).toArray();
      assertThat(found).as("%s", condition).isEqualTo(expected);
      long[] values = new long[count];
      rows.readLongs(0, values);
      assertThat(values)
          .isEqualTo(IntStream.of(found).mapToLong(row -> firstColumn[row]).toArray());
      int column = random.nextInt(types.size());
      Vector read = rows.batch().column(column);
      int[] some = IntStream.range(0, count).filter(i -> i % (1 + column * 3) == 0).toArray();
      assertThat(boxed(read.take(some)))
          .isEqualTo(boxed(stored.column(column).take(RowNumbers.take(found, some))));
    }
  }

  private static List<Object> boxed(Vector values) {
    return IntStream.range(0, values.size()).mapToObj(values::get).toList();
  }

  private static long[] wanted(Random random) {
    int kind = random.nextInt(6);
    long[] wanted = new long[BlockRows.WORDS];
    Arrays.setAll(
        wanted,
        _ ->
            switch (kind) {
              case 0 -> random.nextLong();
              case 1 -> 1L << random.nextInt();
              case 2 -> random.nextInt(5) == 0 ? -1 : 0;
              case 3 -> random.nextInt(3) == 0 ? ~(1L << random.nextInt()) : -1;
              default -> -1;
            });
    return wanted;
  }

  private void checkRanges(Expr condition, BitSet passing, Random random) {
    SegmentScan scan = scan(condition);
    RowRanges ranges = new RowRanges();
    int from = random.nextInt(segment.rows());
    int to = random.nextInt(from, Math.min(segment.rows(), from + 3 * BlockRows.SIZE) + 1);
    ranges.add(from, to);
    IntStream.Builder found = IntStream.builder();
    scan.passing(ranges).forEachRemaining(rows -> IntStream.of(rows).forEach(found));
    int[] expected = IntStream.range(from, to).filter(passing::get).toArray();
    assertThat(found.build().toArray()).as("%s", condition).isEqualTo(expected);
    assertThat(!scan.passesAll(from, to) || expected.length == to - from).isTrue();
  }

  private void store(List<Type> columns, Batch rows, Random random, int deletedPercent) {
    types = columns;
    long[] ids = LongStream.range(0, rows.size()).toArray();
    segment =
        new TestSegments(1, new SegmentSchema(types, -1), rows, ids, presences(ids))
            .covering(KeyRanges.ALL);
    int[] all = RowNumbers.range(0, rows.size());
    stored = rows.take(IntStream.of(all).map(row -> (int) segment.rowId(row)).toArray());
    deleted.clear();
    IntStream.of(all).filter(_ -> random.nextInt(100) < deletedPercent).forEach(deleted::set);
    long[] dead = deleted.stream().mapToLong(segment::rowId).toArray();
    List<Split> tombstones =
        dead.length == 0
            ? List.of()
            : List.of(
                new Split(
                    TestSegments.tombstones(2, dead, presences(dead)).covering(KeyRanges.ALL),
                    KeyRanges.ALL));
    table =
        new TableSegments(KeyRanges.ALL, List.of(new Split(segment, KeyRanges.ALL)), tombstones);
  }

  private static List<Presence> presences(long[] ids) {
    return LongStream.of(ids).mapToObj(id -> Presence.of(null, id)).toList();
  }

  private SegmentScan scan(Expr condition) {
    MemoryBudget memory = MemoryBudget.ofNode(1L << 30, Volume.of(scratch), cache);
    TaskContext context =
        Reflection.newProxy(
            TaskContext.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "memory" -> memory;
                  case "table" -> table;
                  case "trace" -> WorkTrace.NONE;
                  case "ranges" -> KeyRanges.ALL;
                  case "takesFastPath" -> fastPaths.apply((Boolean) arguments[0]);
                  case "checkpoint", "count" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    Scan scan =
        new Scan(1, "t", IntStream.range(0, types.size()).boxed().toList(), types, condition);
    return SegmentScan.all(scan, new StoredTable(1, context), context).getFirst();
  }
}

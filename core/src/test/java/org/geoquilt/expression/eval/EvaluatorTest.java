package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.expression.Expressions.call;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

class EvaluatorTest {
  private static final Expr A = new Expr.Input(0, BIGINT);
  private static final Expr B = new Expr.Input(1, BIGINT);
  private static final Expr WORD = new Expr.Input(2, TEXT);
  private static final Long[] NUMBERS = {
    null, 0L, 1L, 2L, -1L, 7L, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1
  };
  private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");
  private static final Vector WORDS = Vector.of(TEXT, "a", "b", null, "a", "c");

  private final Random random = new Random(1);

  @Test
  void batchesAgreeWithPlainEvaluationOfEachRow() {
    for (int round = 0; round < 2000; round++) {
      Expr condition = condition(3);
      Evaluator evaluator = ExpressionCompiler.compile(condition);
      for (int repeat = 0; repeat < 3; repeat++) {
        Batch batch = randomBatch(random.nextInt(30));
        int[] rows = IntStream.range(0, batch.size()).filter(_ -> random.nextInt(3) > 0).toArray();
        Vector values = evaluator.evaluate(batch, rows);
        for (int i = 0; i < rows.length; i++) {
          assertThat(values.get(i)).as("%s", condition).isEqualTo(plain(condition, batch, rows[i]));
        }
        assertThat(evaluator.select(batch))
            .isEqualTo(
                IntStream.range(0, batch.size())
                    .filter(row -> Objects.equals(plain(condition, batch, row), 1L))
                    .toArray());
      }
    }
  }

  @Test
  void testSumsAreCheckedAtEveryMagnitude() {
    for (Type type : List.of(Type.SMALLINT, INTEGER, BIGINT)) {
      int bits = type == Type.SMALLINT ? Short.SIZE : type == INTEGER ? Integer.SIZE : Long.SIZE;
      for (int round = 0; round < 4000; round++) {
        long a = random.nextLong() >> (Long.SIZE - bits + random.nextInt(6));
        long b = random.nextLong() >> (Long.SIZE - bits + random.nextInt(6));
        boolean adds = random.nextBoolean();
        Evaluator sum =
            ExpressionCompiler.compile(
                call(adds ? "+" : "-", new Expr.Input(0, type), new Expr.Input(1, type)));
        Batch batch = new Batch(1, List.of(Vector.of(type, a), Vector.of(type, b)));
        BigInteger term = BigInteger.valueOf(b);
        BigInteger exact = BigInteger.valueOf(a).add(adds ? term : term.negate());
        if (exact.bitLength() < bits) {
          assertThat(sum.evaluate(batch).get(0)).isEqualTo(exact.longValue());
        } else {
          assertThatThrownBy(() -> sum.evaluate(batch)).hasMessageContaining("out of range");
        }
      }
    }
  }

  @Test
  void aLaterTermReadsOnlySurvivingRows() {
    List<Integer> read = new ArrayList<>();
    Batch batch =
        new Batch(
            4,
            List.of(Vector.of(BIGINT, 0L, 1L, 0L, 1L), new Stored(RowNumbers.range(0, 4), read)));
    Expr condition = call("and", call("=", A, number(1L)), call(">", B, number(1L)));
    assertThat(ExpressionCompiler.compile(condition).select(batch)).containsExactly(3);
    assertThat(read).containsExactly(1, 3);
  }

  @Test
  void onlyRowsThatReachAnOperationCanFailInIt() {
    Batch batch =
        new Batch(
            3, List.of(new LongVector(new long[] {0, 5, 0}, new boolean[] {false, false, true})));
    Expr quotient = call("/", number(10L), A);
    Vector guarded =
        ExpressionCompiler.compile(call("case", call("=", A, number(0L)), number(-1L), quotient))
            .evaluate(batch);
    assertThat(Arrays.asList(guarded.get(0), guarded.get(1), guarded.get(2)))
        .containsExactly(-1L, 2L, null);
    assertThatThrownBy(() -> ExpressionCompiler.compile(quotient).evaluate(batch))
        .hasMessage("division by zero");
  }

  @Test
  void anUnusedDictionaryEntryRaisesNoError() {
    Vector dictionary = Vector.of(TEXT, "12", "twelve");
    Evaluator parse =
        ExpressionCompiler.compile(Expressions.cast(new Expr.Input(0, TEXT), INTEGER));
    Batch bad = new Batch(1, List.of(new DictionaryVector(dictionary, new int[] {1})));
    assertThat(
            parse
                .evaluate(
                    new Batch(2, List.of(new DictionaryVector(dictionary, new int[] {0, -1}))))
                .get(0))
        .isEqualTo(12L);
    assertThatThrownBy(() -> parse.evaluate(bad)).hasMessageContaining("twelve");
    assertThatThrownBy(() -> parse.evaluate(bad)).hasMessageContaining("twelve");
  }

  @Test
  void numbersGiveTheSameWhetherOrNotTheyLieCloseTogether() {
    Expr remainder = call("coalesce", call("%", A, number(7L)), number(-9L));
    Evaluator evaluator = ExpressionCompiler.compile(Expressions.cast(remainder, TEXT));
    for (long first : List.of(0L, 100L, -3000L, 9000L, 1L << 40, Long.MIN_VALUE, 0L)) {
      Object[] numbers = new Object[2000];
      Arrays.setAll(numbers, row -> row % 50 == 0 ? null : first + random.nextInt(1500));
      Vector results = evaluator.evaluate(new Batch(2000, List.of(Vector.of(BIGINT, numbers))));
      for (int row = 0; row < numbers.length; row++) {
        assertThat(results.get(row))
            .isEqualTo(String.valueOf(numbers[row] == null ? -9 : (Long) numbers[row] % 7));
      }
    }
  }

  @Test
  void overflowIsOfTheResultsOwnType() {
    Batch batch = new Batch(1, List.of(Vector.of(INTEGER, (long) Integer.MAX_VALUE)));
    Expr column = new Expr.Input(0, INTEGER);
    assertThat(ExpressionCompiler.compile(call("+", column, number(1L))).evaluate(batch).get(0))
        .isEqualTo(1L << 31);
    assertThatThrownBy(
            () ->
                ExpressionCompiler.compile(call("+", column, Expressions.number("1")))
                    .evaluate(batch))
        .hasMessage("integer out of range");
  }

  private Expr condition(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 8)) {
      case 0, 1 -> call(pick(COMPARISONS), value(depth), value(depth));
      case 2 -> call(pick(COMPARISONS), WORD, new Expr.Constant("b", TEXT));
      case 3 -> call("in", value(depth), number(1L), number(pick(Arrays.asList(NUMBERS))));
      case 4 -> call("not", condition(depth - 1));
      case 5 -> call("is_null", condition(depth - 1));
      default ->
          call(
              pick(List.of("and", "or")), condition(depth - 1), condition(depth - 1), condition(0));
    };
  }

  private Expr value(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 6)) {
      case 0 -> A;
      case 1 -> B;
      case 2, 3 -> number(pick(Arrays.asList(NUMBERS)));
      case 4 -> call("coalesce", value(depth - 1), value(depth - 1));
      default -> call("case", condition(depth - 1), value(depth - 1), value(depth - 1));
    };
  }

  private Batch randomBatch(int size) {
    Vector numbers = Vector.of(BIGINT, (Object[]) NUMBERS);
    return new Batch(
        size,
        List.of(
            numbers.take(random.ints(size, 0, NUMBERS.length).toArray()),
            new DictionaryVector(numbers, random.ints(size, -1, NUMBERS.length).toArray()),
            new DictionaryVector(WORDS, random.ints(size, -1, WORDS.size()).toArray())));
  }

  /** The meaning of an expression, written as plainly as possible. */
  private static Object plain(Expr expr, Batch batch, int row) {
    if (!(expr instanceof Expr.Call call)) {
      return expr instanceof Expr.Input input
          ? batch.column(input.index()).get(row)
          : ((Expr.Constant) expr).value();
    }
    List<Object> values = call.arguments().stream().map(each -> plain(each, batch, row)).toList();
    Object first = values.getFirst();
    boolean unknown = values.contains(null);
    return switch (call.function()) {
      case "and" -> values.contains(0L) ? truth(false) : unknown ? null : truth(true);
      case "or" -> values.contains(1L) ? truth(true) : unknown ? null : truth(false);
      case "not" -> unknown ? null : truth(first.equals(0L));
      case "is_null" -> truth(unknown);
      case "coalesce" -> first != null ? first : values.getLast();
      case "case" -> values.get(Objects.equals(first, 1L) ? 1 : 2);
      case "in" ->
          first != null && values.lastIndexOf(first) > 0
              ? truth(true)
              : unknown ? null : truth(false);
      default -> {
        int order = unknown ? 0 : ValueOrder.compare(BIGINT, first, values.getLast());
        yield unknown
            ? null
            : truth(call.function().contains(order < 0 ? "<" : order > 0 ? ">" : "="));
      }
    };
  }

  private static Object truth(boolean value) {
    return value ? 1L : 0L;
  }

  private static Expr number(Long value) {
    return new Expr.Constant(value, BIGINT);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A column whose values are its row numbers, and which notes those that are read. */
  private static final class Stored extends LazyVector {
    private final int[] rows;
    private final List<Integer> read;

    Stored(int[] rows, List<Integer> read) {
      this.rows = rows;
      this.read = read;
    }

    @Override
    public int size() {
      return rows.length;
    }

    @Override
    public Vector take(int[] taken) {
      return new Stored(RowNumbers.take(rows, taken), read);
    }

    @Override
    protected Vector load() {
      IntStream.of(rows).forEach(read::add);
      return new LongVector(IntStream.of(rows).asLongStream().toArray());
    }
  }
}

package org.geoquilt.scan;

import static org.geoquilt.expression.Expressions.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/** Random columns of every lane width and kind, and random conditions on them. */
final class RandomFilters {
  /** The first column is never NULL. */
  static final List<Type> TYPES =
      List.of(
          Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.DOUBLE, Type.BOOLEAN, Type.TEXT, Type.DATE);

  private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");
  private static final long[] EXTREME_LONGS = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
  private static final double[] EXTREME_DOUBLES = {
    Double.NaN,
    Double.longBitsToDouble(-1),
    Double.NEGATIVE_INFINITY,
    Double.POSITIVE_INFINITY,
    -0.0,
    0.0,
    Double.MIN_VALUE,
    -Double.MIN_VALUE,
    Double.MAX_VALUE
  };

  final Batch rows;
  private final Random random;

  RandomFilters(Random random, int count) {
    this.random = random;
    List<Vector> columns = new ArrayList<>();
    for (Type type : TYPES) {
      Supplier<Object> source = source(type);
      int nullsInEight = columns.isEmpty() ? 0 : List.of(0, 0, 0, 1, 4, 8).get(random.nextInt(6));
      Object[] values = new Object[count];
      for (int row = 0; row < count; row++) {
        values[row] = random.nextInt(8) < nullsInEight ? null : source.get();
      }
      columns.add(Vector.of(type, values));
    }
    rows = new Batch(count, columns);
  }

  private Supplier<Object> source(Type type) {
    int variety = 1 << random.nextInt(14);
    boolean isSigned = random.nextBoolean();
    return switch (type) {
      case BIGINT -> longs();
      case DOUBLE ->
          () ->
              isSigned && random.nextInt(10) == 0
                  ? EXTREME_DOUBLES[random.nextInt(EXTREME_DOUBLES.length)]
                  : (random.nextInt(variety) - (isSigned ? variety / 2 : 0)) / 4.0;
      case BOOLEAN -> () -> (long) random.nextInt(2);
      case DATE -> () -> 17_000L + random.nextInt(variety);
      default -> () -> "text " + random.nextInt(variety);
    };
  }

  private Supplier<Object> longs() {
    int bits = List.of(0, 1, 2, 3, 4, 7, 8, 12, 15, 16, 31, 32, 63, 64).get(random.nextInt(14));
    long span = bits == 0 ? 0 : -1L >>> -bits;
    long least =
        List.of(0L, Long.MIN_VALUE, Long.MAX_VALUE - span, -span / 2).get(random.nextInt(4));
    int skew = random.nextBoolean() ? 1 : Math.max(1, bits);
    return () ->
        least
            + (random.nextInt(50) == 0
                ? span
                : (random.nextLong() & span) >>> random.nextInt(skew));
  }

  Expr condition(int depth) {
    if (depth == 0) {
      return leaf();
    }
    return switch (random.nextInt(6)) {
      case 0 -> call("not", condition(depth - 1));
      case 1 -> call("or", condition(depth - 1), condition(random.nextInt(depth)));
      default -> call("and", condition(depth - 1), condition(random.nextInt(depth)));
    };
  }

  private Expr leaf() {
    int index = random.nextInt(TYPES.size());
    Expr column = new Expr.Input(index, TYPES.get(index));
    String comparison = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
    return switch (random.nextInt(12)) {
      case 0 -> call(random.nextBoolean() ? "is_null" : "is_not_null", column);
      case 1, 2 -> {
        List<Expr> arguments = new ArrayList<>(List.of(column));
        for (int left = 1 << random.nextInt(5); left > 0; left--) {
          arguments.add(constant(index));
        }
        yield call("in", arguments);
      }
      case 3 -> call(comparison, constant(index), column);
      case 4 -> call(comparison, call("coalesce", column, constant(index)), constant(index));
      case 5 -> computed(column, comparison);
      case 6, 7 ->
          call("and", call(">=", column, constant(index)), call("<=", column, constant(index)));
      default -> call(comparison, column, constant(index));
    };
  }

  private Expr computed(Expr column, String comparison) {
    Expr three = new Expr.Constant(3L, Type.INTEGER);
    return switch (column.type()) {
      case BOOLEAN -> column;
      case TEXT -> call(comparison, call("strpos", column, text("1")), three);
      case DATE -> call(comparison, call("extract", text("dow"), column), three);
      case DOUBLE ->
          call(comparison, new Expr.Input(0, Type.BIGINT), new Expr.Input(1, Type.BIGINT));
      default -> call(comparison, call("%", column, new Expr.Constant(7L, Type.BIGINT)), three);
    };
  }

  private static Expr text(String value) {
    return new Expr.Constant(value, Type.TEXT);
  }

  /** Usually a value of the column, or the next to one. */
  private Expr constant(int index) {
    Type type = TYPES.get(index);
    Object value = rows.column(index).get(random.nextInt(rows.size()));
    if (type == Type.BIGINT && value instanceof Long number && random.nextInt(3) == 0) {
      value = number + random.nextInt(3) - 1;
    } else if (type == Type.BIGINT && random.nextInt(8) == 0) {
      value = EXTREME_LONGS[random.nextInt(EXTREME_LONGS.length)];
    } else if (type == Type.DOUBLE && random.nextInt(3) == 0) {
      value = EXTREME_DOUBLES[random.nextInt(EXTREME_DOUBLES.length)];
    }
    return new Expr.Constant(value, type);
  }
}

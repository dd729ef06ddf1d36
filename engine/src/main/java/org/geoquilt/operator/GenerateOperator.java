package org.geoquilt.operator;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Generate;

/**
 * Unnest and generate_series: runs {@link Generate}. A series of any length is made one batch at a
 * time.
 */
public final class GenerateOperator implements BatchSource {
  private final Generate plan;
  private final BatchSource input;
  private final TaskContext context;
  private Batch batch = new Batch(0, List.of());
  private int row = -1;
  private long ordinal;

  /** Whether the row has no values, and is kept all the same. */
  private boolean padding;

  private Iterator<?> values = Collections.emptyIterator();

  public GenerateOperator(Generate plan, BatchSource input, TaskContext context) {
    this.plan = plan;
    this.input = input;
    this.context = context;
  }

  @Override
  public Batch next() {
    context.checkpoint();
    while (batch != null && !advance()) {
      batch = input.next();
      row = -1;
    }
    if (batch == null) {
      return null;
    }
    int[] rows = new int[Batch.TARGET_ROWS];
    Object[] generated = new Object[rows.length];
    long[] ordinals = new long[rows.length];
    boolean[] padded = new boolean[rows.length];
    int size = 0;
    while (size < rows.length && advance()) {
      rows[size] = row;
      ordinals[size] = ++ordinal;
      padded[size] = padding;
      generated[size++] = values.next();
    }
    Vector column = Vector.of(plan.type(), Arrays.copyOf(generated, size));
    List<Vector> added =
        plan.withOrdinality()
            ? List.of(
                column, new LongVector(Arrays.copyOf(ordinals, size), Arrays.copyOf(padded, size)))
            : List.of(column);
    return batch.take(Arrays.copyOf(rows, size)).beside(new Batch(size, added));
  }

  /** Whether this batch has another value, for the current row or a later one. */
  private boolean advance() {
    while (!values.hasNext() && row + 1 < batch.size()) {
      row++;
      ordinal = 0;
      values = valuesOf(plan.arguments().stream().map(i -> batch.column(i).get(row)).toList());
      padding = plan.outer() && !values.hasNext();
      values = padding ? Collections.singleton(null).iterator() : values;
    }
    return values.hasNext();
  }

  private Iterator<?> valuesOf(List<Object> arguments) {
    if (arguments.stream().anyMatch(Objects::isNull)) {
      return Collections.emptyIterator();
    }
    return switch (plan.function()) {
      case ELEMENTS -> ((List<?>) arguments.getFirst()).iterator();

      case SERIES ->
          SessionZone.during(
              arguments.size() > 3 ? ZoneId.of((String) arguments.get(3)) : ZoneOffset.UTC,
              () -> series(arguments.get(0), arguments.get(1), arguments.get(2)));
    };
  }

  private Iterator<Object> series(Object start, Object stop, Object step) {
    int direction = signOf(step);
    if (direction == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    return Stream.iterate(
            start,
            value ->
                value != null
                    && Integer.signum(ValueOrder.compare(plan.type(), value, stop)) != direction,
            successor(step))
        .iterator();
  }

  private static int signOf(Object step) {
    return switch (step) {
      case Long whole -> Long.signum(whole);
      case BigDecimal number -> number.signum();
      default -> Integer.signum(ValueOrder.compare(Type.INTERVAL, step, new Interval(0, 0, 0)));
    };
  }

  /** It gives null past the range of bigint. */
  private UnaryOperator<Object> successor(Object step) {
    if (step instanceof Long whole) {
      return value -> {
        long next = (Long) value + whole;
        return Long.compare(next, (Long) value) == Long.signum(whole) ? (Object) next : null;
      };
    }
    Expr amount = new Expr.Constant(step, step instanceof Interval ? Type.INTERVAL : Type.NUMERIC);
    Evaluator sum =
        ExpressionCompiler.compile(Expressions.call("+", new Expr.Input(0, plan.type()), amount));
    return value -> sum.evaluate(new Batch(1, List.of(Vector.of(plan.type(), value)))).get(0);
  }

  @Override
  public void close() {
    input.close();
  }
}

package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;
import org.geoquilt.plan.WindowCall.Unit;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Bound;

/**
 * Adds window functions to a row. Neighbours with the same partition and order share a sort.
 *
 * @param discreet whether the order in which the partitions come must tell no place
 */
record WindowTranslator(RowScope row, boolean discreet) {
  private static final Set<String> BY_POSITION =
      Set.of(
          "row_number",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value",
          "st_clusterdbscan",
          "st_clusterkmeans");

  /** Whether this is a window function that can tell in which order peers come. */
  static boolean isOrderSensitive(CallMeaning meaning) {
    return meaning instanceof CallMeaning.Windowed window
        && (BY_POSITION.contains(window.function().name())
            || AggregateSignature.isOrderSensitive(window.function().name())
            || window.frame().unit() == Unit.ROWS);
  }

  static boolean sortsRows(CallMeaning meaning) {
    return meaning instanceof CallMeaning.Windowed window
        && window.partitionCount() + window.order().size() > 0;
  }

  Expr add(CallMeaning.Windowed how, List<Expr> operands) {
    int own = how.function().operandCount();
    AggregateCall function = function(how.function(), operands.subList(0, own));
    List<Integer> partition =
        operands.subList(own, own + how.partitionCount()).stream().map(row::column).toList();
    List<SortKey> order = new AggregateTranslator(row).order(how.order(), operands);
    Plan input = row.plan();
    List<Type> orderTypes = order.stream().map(key -> input.types().get(key.column())).toList();
    WindowCall call = framed(function, how.frame(), orderTypes);
    Window window =
        input instanceof Window last
                && last.partition().equals(partition)
                && last.order().equals(order)
                && operands.stream().allMatch(operand -> readsBelow(operand, last))
            ? new Window(
                last.input(),
                partition,
                order,
                row.inputOrder(),
                PlanBuilder.concat(last.calls(), List.of(call)))
            : new Window(input, partition, order, row.inputOrder(), List.of(call));
    row.advance(window);
    if (sortsRows(how)) {
      row.reorder(discreet ? GroupOrder.ofPartitions(window) : window.sortKeys());
    }
    return PlanBuilder.lastColumn(window);
  }

  private static boolean readsBelow(Expr operand, Window window) {
    return operand instanceof Expr.Input input && input.index() < PlanBuilder.width(window.input());
  }

  private AggregateCall function(CallMeaning.Aggregation how, List<Expr> operands) {
    return switch (how.name() + "/" + operands.size()) {
      case "row_number/0", "rank/0", "dense_rank/0" -> call(how, operands, Type.BIGINT);
      case "percent_rank/0", "cume_dist/0" -> call(how, operands, Type.DOUBLE);
      case "ntile/1" -> call(how, List.of(integer(operands.getFirst())), Type.INTEGER);
      case "st_clusterdbscan/3" ->
          call(
              how,
              List.of(
                  Expressions.coerce(operands.get(0), Type.GEOMETRY),
                  Expressions.coerce(operands.get(1), Type.DOUBLE),
                  integer(operands.get(2))),
              Type.INTEGER);
      case "st_clusterkmeans/2" ->
          call(
              how,
              List.of(Expressions.coerce(operands.get(0), Type.GEOMETRY), integer(operands.get(1))),
              Type.INTEGER);
      case "first_value/1", "last_value/1", "nth_value/2" -> ofValue(how, operands);
      case "lag/1", "lag/2", "lag/3", "lead/1", "lead/2", "lead/3" -> ofValue(how, operands);
      default -> new AggregateTranslator(row).call(how, operands, List.of());
    };
  }

  /** The operands are a value, perhaps a count, and then perhaps a default for the value. */
  private AggregateCall ofValue(CallMeaning.Aggregation how, List<Expr> operands) {
    Type last = operands.get(operands.size() == 3 ? 2 : 0).type();
    Type type = Expressions.commonType(how.name(), List.of(operands.getFirst().type(), last));
    List<Expr> arguments = new ArrayList<>();
    for (Expr operand : operands) {
      arguments.add(arguments.size() == 1 ? integer(operand) : Expressions.coerce(operand, type));
    }
    return call(how, arguments, type);
  }

  private static Expr integer(Expr value) {
    return Expressions.coerce(value, Type.INTEGER);
  }

  private AggregateCall call(CallMeaning.Aggregation how, List<Expr> arguments, Type type) {
    if (how.filtered()) {
      throw SqlException.unsupported("FILTER for a window function that is not an aggregate");
    }
    return PlanBuilder.call(
        how.name(), type, arguments.stream().map(row::column).toArray(Integer[]::new));
  }

  private static WindowCall framed(
      AggregateCall function, CallMeaning.Frame frame, List<Type> order) {
    boolean offsets = hasOffset(frame.start()) || hasOffset(frame.end());
    Unit unit = frame.unit() == Unit.RANGE && !offsets ? Unit.GROUPS : frame.unit();
    if (unit == Unit.RANGE && order.size() != 1) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "RANGE with an offset requires exactly one ORDER BY column");
    }
    if (order.isEmpty() && unit == Unit.GROUPS && !offsets) {
      return new WindowCall(
          function, unit, WindowCall.UNBOUNDED_PRECEDING, WindowCall.UNBOUNDED_FOLLOWING);
    }
    Type measured = unit == Unit.RANGE ? order.getFirst() : Type.BIGINT;
    long end = position(frame.end(), measured);
    if (unit == Unit.RANGE && hasOffset(frame.end()) && end == WindowCall.UNBOUNDED_FOLLOWING) {
      // It would be taken for UNBOUNDED, which reaches the NULL keys too.
      throw SqlException.unsupported("a RANGE that ends at the greatest bigint");
    }
    long start = position(frame.start(), measured);
    if (measured != Type.TIMESTAMPTZ || SessionZone.current().getRules().isFixedOffset()) {
      return new WindowCall(function, unit, start, end);
    }
    WindowCall.LocalDays days =
        new WindowCall.LocalDays(
            SessionZone.current().getId(), days(frame.start()), days(frame.end()));
    return new WindowCall(function, unit, start, end, days);
  }

  /** Of a bound of a range of instants, with its sign. */
  private static int days(Bound bound) {
    if (hasOffset(bound)
        && Expressions.coerce(bound.offset(), Type.INTERVAL)
            instanceof Expr.Constant(Interval span, _)) {
      if (span.days() < 0 || span.micros() < 0) {
        throw SqlException.unsupported("a frame offset of mixed signs in this time zone");
      }
      return bound.sign() * span.days();
    }
    return 0;
  }

  private static boolean hasOffset(Bound bound) {
    return bound.sign() != 0 && bound.offset() != null;
  }

  private static long position(Bound bound, Type measured) {
    if (!hasOffset(bound)) {
      return bound.sign() == 0
          ? 0
          : bound.sign() < 0 ? WindowCall.UNBOUNDED_PRECEDING : WindowCall.UNBOUNDED_FOLLOWING;
    }
    long amount = amount(bound.offset(), measured);
    if (amount < 0) {
      throw new SqlException(SqlState.WINDOWING_ERROR, "a frame offset must not be negative");
    }
    return bound.sign() * amount;
  }

  /** An offset in the unit in which the measured type is stored. */
  private static long amount(Expr.Constant offset, Type measured) {
    if (measured.isInteger() && offset.type().isInteger()) {
      return (Long) offset.value();
    }
    if (List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(measured)
        && Expressions.coerce(offset, Type.INTERVAL) instanceof Expr.Constant(Interval span, _)
        && span.months() == 0) {
      if (measured != Type.DATE) {
        return span.days() * Times.MICROS_PER_DAY + span.micros();
      }
      if (span.micros() == 0) {
        return span.days();
      }
    }
    throw SqlException.unsupported("this frame offset for " + measured.sqlName());
  }
}

package org.geoquilt.sql.translator;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.array.ArrayFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Translates set-returning functions: adds functions such as {@code unnest} to a row, which then
 * repeats for each value. Several go in step, and the shorter ones are padded with NULL.
 *
 * @param ordered whether the row's order goes on to that of the values
 */
record SetFunctionTranslator(ExpressionTranslator expressions, boolean ordered) {
  private static final List<Type> TIMES = List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);
  private static final Set<String> NAMES =
      Set.of("generate_series", "generate_subscripts", "unnest", CallMeaning.ORDINALITY);

  static boolean isOne(CallMeaning meaning) {
    return meaning instanceof CallMeaning.Function(String name)
        && (NAMES.contains(name) || Expressions.exists(FunctionRegistry.allOf(name)));
  }

  /** Gives the row the value of each such call among these. Inner calls go first. */
  void addAll(List<RexNode> values) {
    // It would repeat the rows that do not take its branch too.
    if (OpaqueCalls.find(values, SetFunctionTranslator::isConditional).stream()
        .anyMatch(choice -> OpaqueCalls.count(choice, SetFunctionTranslator::isOne) > 0)) {
      throw SqlException.unsupported(
          "a set-returning function in CASE or COALESCE", "Move it into a LATERAL item of FROM.");
    }
    List<RexNode> calls = OpaqueCalls.find(values, SetFunctionTranslator::isOne);

    List<RexNode> counters =
        calls.stream()
            .filter(call -> OpaqueCalls.isFunction(call, CallMeaning.ORDINALITY))
            .toList();
    Map<Integer, List<RexNode>> levels =
        calls.stream()
            .filter(call -> !counters.contains(call))
            .collect(
                Collectors.groupingBy(
                    SetFunctionTranslator::level, TreeMap::new, Collectors.toList()));
    for (List<RexNode> level : levels.values()) {
      if (level.size() == 1 && counters.isEmpty()) {
        row().remember(level.getFirst(), alone(level.getFirst()));
      } else {
        Expr position = Expressions.coerce(inStep(level), Type.BIGINT);
        counters.forEach(counter -> row().remember(counter, position));
      }
    }
  }

  private static int level(RexNode node) {
    int inner =
        OpaqueCalls.operands(node).stream().mapToInt(SetFunctionTranslator::level).max().orElse(0);
    return inner + (isOne(OpaqueCalls.meaning(node)) ? 1 : 0);
  }

  private Expr alone(RexNode call) {
    if (OpaqueCalls.isFunction(call, "generate_series")) {
      return series(expressions.translate(OpaqueCalls.operands(call)));
    }
    Expr array = array(call);
    return add(Generate.Function.ELEMENTS, List.of(array), array.type().member());
  }

  /** Returns the position, from 1. */
  private Expr inStep(List<RexNode> calls) {
    List<Expr> arrays =
        calls.stream().map(this::array).toList().stream().map(row()::computed).toList();
    Expr longest =
        Expressions.call(
            "greatest",
            arrays.stream()
                .map(array -> Expressions.call(ArrayFunctions.MEMBER_COUNT, array))
                .toList());
    Expr position = series(List.of(Expressions.number("1"), longest));
    for (int i = 0; i < calls.size(); i++) {
      row()
          .remember(calls.get(i), Expressions.call(ArrayFunctions.MEMBER, arrays.get(i), position));
    }
    return position;
  }

  private Expr array(RexNode call) {
    String name = ((CallMeaning.Function) OpaqueCalls.meaning(call)).name();
    List<Expr> arguments = new ArrayList<>(expressions.translate(OpaqueCalls.operands(call)));
    if (name.equals("generate_subscripts")) {
      return Expressions.call(
          FunctionRegistry.allOf("generate_series"),
          expressions.call("array_lower", call, arguments),
          expressions.call("array_upper", call, arguments));
    }
    if (name.equals("unnest")) {
      if (arguments.size() != 1 || arguments.getFirst().type().element() == null) {
        throw undefined(name, arguments);
      }
      return arguments.getFirst().type().isVector()
          ? row()
              .computed(
                  Expressions.coerce(arguments.getFirst(), arguments.getFirst().type().lasting()))
          : arguments.getFirst();
    }
    // A column among the arguments keeps a large result from being folded into the plan.
    if (!arguments.isEmpty() && arguments.getFirst().type() != Type.UNKNOWN) {
      arguments.set(0, row().computed(arguments.getFirst()));
    }
    String variant = expressions.variant(name, call, arguments);
    return Expressions.call(FunctionRegistry.allOf(variant), arguments);
  }

  private RowScope row() {
    return expressions.row();
  }

  private Expr series(List<Expr> arguments) {
    String name = "generate_series";
    List<Type> types = arguments.stream().map(Expr::type).toList();
    if (types.size() == 2 || types.size() == 3) {
      Type bounds = Expressions.commonType(name, types.subList(0, 2));
      if (TIMES.contains(bounds) && types.size() == 3) {
        Type type = bounds == Type.DATE ? Type.TIMESTAMPTZ : bounds;
        return series(arguments, type, Type.INTERVAL);
      }
      Type type = Expressions.commonType(name, PlanBuilder.concat(types, List.of(Type.INTEGER)));
      if (type.isInteger() || type == Type.NUMERIC) {
        return series(PlanBuilder.concat(arguments, List.of(Expressions.number("1"))), type, type);
      }
    }
    throw undefined(name, arguments);
  }

  private static SqlException undefined(String name, List<Expr> arguments) {
    String given = arguments.stream().map(each -> each.type().sqlName()).collect(joining(", "));
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + given + ") does not exist");
  }

  private Expr series(List<Expr> given, Type type, Type step) {
    List<Expr> arguments =
        List.of(
            Expressions.coerce(given.get(0), type),
            Expressions.coerce(given.get(1), type),
            Expressions.coerce(given.get(2), step));
    if (type == Type.TIMESTAMPTZ && !SessionZone.isUtc()) {
      Expr zone = new Expr.Constant(SessionZone.current().getId(), Type.TEXT);
      arguments = PlanBuilder.concat(arguments, List.of(zone));
    }
    return add(Generate.Function.SERIES, arguments, type);
  }

  private Expr add(Generate.Function function, List<Expr> arguments, Type type) {
    List<Integer> columns = arguments.stream().map(row()::column).toList();
    int value = PlanBuilder.width(row().plan());
    row().advance(new Generate(row().plan(), function, columns, type, ordered, false));
    if (ordered) {
      row().reorder(PlanBuilder.concat(row().order(), SortKey.ascending(List.of(value + 1))));
    }
    return new Expr.Input(value, type);
  }

  private static boolean isConditional(CallMeaning meaning) {
    return meaning instanceof CallMeaning.SimpleCase
        || (meaning instanceof CallMeaning.Function(String name)
            && (name.equals("case") || name.equals("coalesce")));
  }
}

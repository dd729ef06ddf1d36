package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.RasterCalls;
import org.geoquilt.expression.ZeroBasedArrays;
import org.geoquilt.expression.eval.Let;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.translator.ComparisonTranslator.Comparand;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.Collations;
import org.geoquilt.sql.tree.TypeName;

/**
 * Type checking and translation of expressions over one row.
 *
 * @param guard true for the rows whose value is wanted; a subquery must not fail for the others
 * @param guardIsWhole false if it lacks a condition that could not be asked twice
 */
record ExpressionTranslator(
    RelationTranslator relations, RowScope row, Expr guard, boolean guardIsWhole) {
  private static final Set<String> CONDITIONALS = Set.of("case", "coalesce", "and", "or");
  private static final Set<String> NULL_TESTS = Set.of("is_null", "is_not_null");
  private static final Set<Type> CAN_NAME = Set.of(Type.UNKNOWN, Type.TEXT, Type.OID);
  private static final Set<String> LISTS = Set.of("in", "array", "greatest", "least");

  ExpressionTranslator(RelationTranslator relations, RowScope row) {
    this(relations, row, Expr.TRUE, true);
  }

  private Bindings bindings() {
    return relations.bindings();
  }

  private ExpressionTranslator given(Expr condition) {
    return Determinism.canMove(condition)
        ? new ExpressionTranslator(
            relations, row, Expr.and(List.of(guard, condition)), guardIsWhole)
        : new ExpressionTranslator(relations, row, guard, false);
  }

  /** The condition of a FILTER, which both selects rows and guards their values. */
  Expr guardingCondition(RexNode node) {
    return row.shared(asCondition(translate(node), "FILTER"));
  }

  /** A value that is wanted only of the rows that pass a condition, and fails for no others. */
  Expr onlyIf(Expr condition, RexNode node) {
    return guarded(given(condition).translate(node), condition);
  }

  /** The value, for use where nothing around it keeps it from the rows that do not want it. */
  Expr guarded(Expr value) {
    return guard.equals(Expr.TRUE) ? value : guarded(value, guard);
  }

  /** A parameter must stay as it is until its use has given it a type. */
  private Expr guarded(Expr value, Expr condition) {
    return value.type() != Type.UNKNOWN && ExpressionExtractor.mayFail(row.plan(), value)
        ? Expressions.call("case", condition, value)
        : value;
  }

  Expr translate(RexNode node) {
    Expr value = valueOf(node);
    bindings().note(value);
    relations.collation().derive(node, value.type());
    relations.bounds().derive(relations.collation().operator(), node, value.type());
    return value;
  }

  /** The variant of a call's function for the collation of its operands, which have been typed. */
  String variant(String function, RexNode call, List<Expr> values) {
    return relations.collation().resolve(function, OpaqueCalls.operands(call), values);
  }

  private Expr valueOf(RexNode node) {
    if (node instanceof RexInputRef input) {
      return row.input(input.getIndex());
    }
    if (node instanceof RexLiteral) {
      // Calcite's own literals are the condition of a cross join, and columns that nothing reads.
      return Expr.TRUE;
    }
    Expr known = row.remembered(node);
    return known != null ? known : PlanLimits.checked(translateCall(node));
  }

  private Expr translateCall(RexNode node) {
    List<RexNode> operands = OpaqueCalls.operands(node);
    return switch (OpaqueCalls.meaning(node)) {
      case CallMeaning.Literal literal -> bindings().literal(literal);
      case CallMeaning.Parameter parameter ->
          bindings().parameter(parameter.number(), parameter.rank().getAsInt());
      case CallMeaning.Captured captured -> row.captured(captured.index());
      case CallMeaning.Function(String name) when CONDITIONALS.contains(name) ->
          Expressions.call(name, withNamesLookedUp(name, branches(node)));
      case CallMeaning.Function function -> function(function.name(), node);
      case CallMeaning.Cast cast -> cast(operands.getFirst(), cast);
      case CallMeaning.Between between -> between(between, operands);
      case CallMeaning.SimpleCase _ -> ComparisonTranslator.simpleCase(branches(node));
      case CallMeaning.ArrayComparison how -> withArray(how, node);
      case CallMeaning.Windowed window ->
          new WindowTranslator(row, relations.discreet())
              .add(window, windowOperands(window.function(), operands));
      case CallMeaning.Subquery _ -> new SubqueryTranslator(this).value(node);
      case CallMeaning.Using using -> using(using, translate(operands));
      case CallMeaning.Merged merged ->
          Expressions.coerce(
              translate(operands.getFirst()), bindings().usingTypes().get(merged.number()));
      case CallMeaning.DistinctOn _ -> translate(operands.getFirst());
      case CallMeaning.Row fields -> record(fields, translate(operands));
      case CallMeaning.Aggregation _,
          CallMeaning.ValuesColumn _,
          CallMeaning.Closure _,
          CallMeaning.Lateral _,
          CallMeaning.OuterAggregate _,
          CallMeaning.HoistedAggregate _,
          CallMeaning.WithUse _ ->
          throw new IllegalStateException("not a value: " + node);
      case null -> throw SqlException.unsupported("the expression " + node);
    };
  }

  List<Expr> translate(List<RexNode> nodes) {
    List<Expr> values = new ArrayList<>(nodes.size());
    nodes.forEach(node -> values.add(translate(node)));
    return values;
  }

  /** The lower bound may give a parameter the type that the upper one needs. */
  private Expr between(CallMeaning.Between how, List<RexNode> operands) {
    Comparand value = comparand(operands.get(0));
    Comparand low = comparand(operands.get(1));
    if (low.value().type() == Type.UNKNOWN) {
      bindings().note(value.compare(">=", low));
    }
    return ComparisonTranslator.between(how, value, low, comparand(operands.get(2)));
  }

  /** The operands of CASE, COALESCE, AND or OR, each guarded by the tests that lead to it. */
  private List<Expr> branches(RexNode conditional) {
    List<RexNode> operands = OpaqueCalls.operands(conditional);
    if (!OpaqueCalls.hasSubquery(conditional)) {
      return translate(operands);
    }
    boolean simple = OpaqueCalls.meaning(conditional) instanceof CallMeaning.SimpleCase;
    List<Expr> values = translate(operands.subList(0, simple ? 1 : 0));
    ExpressionTranslator undecided = this;
    while (values.size() < operands.size()) {
      Expr value = undecided.translate(operands.get(values.size()));
      values.add(value);
      if (OpaqueCalls.isFunction(conditional, "coalesce")) {
        undecided = undecided.given(Expressions.call("is_null", value));
      } else if (OpaqueCalls.isFunction(conditional, "and")) {
        undecided = undecided.given(Expressions.call("is_not_false", value));
      } else if (OpaqueCalls.isFunction(conditional, "or")) {
        undecided = undecided.given(Expressions.call("is_not_true", value));
      } else if (values.size() < operands.size()) {
        Expr test =
            simple
                ? Expressions.call("=", RowScope.typed(values.getFirst()), value)
                : asCondition(value, "CASE/WHEN");
        values.add(undecided.given(test).translate(operands.get(values.size())));
        undecided = undecided.given(Expressions.call("is_not_true", test));
      }
    }
    return values;
  }

  /**
   * A window function sees all rows, whatever is around it, but for those that its FILTER drops.
   */
  private List<Expr> windowOperands(CallMeaning.Aggregation function, List<RexNode> operands) {
    ExpressionTranslator all = new ExpressionTranslator(relations, row);
    for (RexNode key : operands.subList(function.operandCount(), operands.size())) {
      // Another window may have the same key, and must sort by the same draws.
      if (OpaqueCalls.count(
              key, meaning -> meaning instanceof CallMeaning.Function call && call.isVolatile())
          > 0) {
        row.remember(key, row.computed(all.translate(key)));
      }
    }
    if (!function.filtered()) {
      return all.translate(operands);
    }
    int count = function.argumentCount();
    Expr filter = all.guardingCondition(operands.get(count));
    List<Expr> values = new ArrayList<>();
    operands.subList(0, count).forEach(argument -> values.add(all.onlyIf(filter, argument)));
    values.add(filter);
    return PlanBuilder.concat(values, all.translate(operands.subList(count + 1, operands.size())));
  }

  Comparand comparand(RexNode node) {
    boolean constructed = isConstructedRow(node);
    return new Comparand(
        translate(constructed ? OpaqueCalls.operands(node) : List.of(node)), constructed);
  }

  Expr condition(RexNode node, String clause) {
    if (OpaqueCalls.count(node, CallMeaning.Windowed.class::isInstance) > 0) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clause);
    }
    if (OpaqueCalls.count(node, SetFunctionTranslator::isOne) > 0) {
      throw SqlException.unsupported("a set-returning function in " + clause);
    }
    return RasterCalls.searchable(asCondition(translate(node), clause));
  }

  static Expr asCondition(Expr value, String clause) {
    if (value.type() != Type.BOOLEAN && value.type() != Type.UNKNOWN) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of " + clause + " must be type boolean, not type " + value.type().sqlName());
    }
    return Expressions.coerce(value, Type.BOOLEAN);
  }

  private static Expr record(CallMeaning.Row how, List<Expr> fields) {
    List<Expr> values =
        fields.subList(0, how.names().size()).stream().map(RowScope::typed).toList();
    Expr record = Expressions.record(how.names(), values);
    return how.mayBeAbsent()
        ? Expressions.call("case", Expressions.call("is_not_null", fields.getLast()), record)
        : record;
  }

  private Expr using(CallMeaning.Using using, List<Expr> sides) {
    List<Type> types = sides.stream().map(Expr::type).toList();
    bindings().usingTypes().put(using.number(), Expressions.commonType("JOIN/USING", types));
    return Expressions.call("=", sides);
  }

  private Expr withArray(CallMeaning.ArrayComparison how, RexNode node) {
    List<Expr> sides = translate(OpaqueCalls.operands(node));
    return ComparisonTranslator.withArray(
        new CallMeaning.ArrayComparison(variant(how.operator(), node, sides), how.all()),
        sides,
        bindings());
  }

  private Expr function(String name, RexNode node) {
    List<RexNode> operands = OpaqueCalls.operands(node);
    if (NULL_TESTS.contains(name) && operands.size() == 1) {
      return nullTest(name, operands.getFirst());
    }
    if (ComparisonTranslator.takesRows(name)
        && !operands.isEmpty()
        && isConstructedRow(operands.getFirst())) {
      if (OpaqueCalls.meaning(operands.getLast()) instanceof CallMeaning.Subquery) {
        throw SqlException.unsupported("comparing a row with a scalar subquery");
      }
      return ComparisonTranslator.ofRows(name, operands.stream().map(this::comparand).toList());
    }
    if (name.equals(CallMeaning.FURTHER_SUBSCRIPT)) {
      return jsonSubscript(node);
    }
    if (name.equals(Collations.BY_DEFAULT) || name.equals(Collations.BY_C)) {
      return translate(operands.getFirst());
    }
    List<Expr> arguments =
        LISTS.contains(name)
            ? withNamesLookedUp(name, translate(operands))
            : comparable(name, translate(operands));
    if (SetFunctionTranslator.isOne(new CallMeaning.Function(name))) {
      throw SqlException.unsupported("a set-returning function in this place");
    }
    if (RecordFields.dependsOnFunction(name)) {
      return call(
          RecordFields.accessor(name, RecordOrigin.of(row.plan(), arguments.getFirst())),
          arguments);
    }
    return bindings()
        .call(name, arguments)
        .map(this::withDrawsPerOuterRow)
        .orElseGet(
            () -> perOuterRow(call(variant(name, node, arguments), node, arguments), arguments));
  }

  private Expr jsonSubscript(RexNode node) {
    List<RexNode> operands = OpaqueCalls.operands(node);
    Expr value =
        OpaqueCalls.isFunction(node, CallMeaning.FURTHER_SUBSCRIPT)
            ? jsonSubscript(operands.getFirst())
            : translate(operands.getFirst());
    if (value.type() != Type.JSONB || OpaqueCalls.isFunction(node, "slice")) {
      throw SqlException.unsupported("a subscript of several dimensions");
    }
    return call("subscript", List.of(value, translate(operands.getLast())));
  }

  /** The call's operands tell whether its array starts at 0. */
  Expr call(String name, RexNode node, List<Expr> arguments) {
    return ZeroBasedArrays.usesPositions(name)
            && !arguments.isEmpty()
            && relations
                .bounds()
                .of(relations.collation().operator(), OpaqueCalls.operands(node).getFirst())
                .startsAtZero()
        ? ZeroBasedArrays.call(name, arguments)
        : call(name, arguments);
  }

  /** A row is NULL if all its fields are, and NOT NULL if none is. */
  private Expr nullTest(String name, RexNode operand) {
    if (OpaqueCalls.meaning(operand) instanceof CallMeaning.Row how) {
      List<Expr> fields = translate(OpaqueCalls.operands(operand).subList(0, how.names().size()));
      return ComparisonTranslator.all(
          fields.stream().map(field -> Expressions.call(name, field)).toList());
    }
    Expr value = translate(operand);
    if (value.type() != Type.RECORD) {
      return Expressions.call(name, value);
    }
    return name.equals("is_null")
        ? Expressions.call("is_not_false", Expressions.call(RecordFields.ALL_NULL, value))
        : Expressions.call("is_false", Expressions.call(RecordFields.ANY_NULL, value));
  }

  /**
   * What takes the type of a {@code regclass} or its like is the session's to look up. Beside an
   * {@code oid}, the first of the two decides, and in a CASE the last result is the first.
   */
  private List<Expr> withNamesLookedUp(String form, List<Expr> values) {
    Type first =
        (form.equals("case") ? values.reversed() : values)
            .stream()
                .map(Expr::type)
                .filter(type -> type.isNamedOid() || type == Type.OID)
                .findFirst()
                .orElse(Type.OID);
    return first == Type.OID
        ? values
        : values.stream()
            .map(
                value ->
                    value.type().isInteger() || CAN_NAME.contains(value.type())
                        ? bindings().coerce(value, first)
                        : value)
            .toList();
  }

  /**
   * A table keeps a {@code regclass} as its name. So a column of text that is equated with an OID,
   * which PostgreSQL would reject, is looked up.
   */
  List<Expr> comparable(String operator, List<Expr> sides) {
    Optional<Type> alias =
        sides.stream()
            .map(Expr::type)
            .filter(type -> type.isNamedOid() || type == Type.OID)
            .map(type -> type == Type.OID ? Type.REGCLASS : type)
            .findAny();
    if (alias.isEmpty() || !(operator.equals("=") || operator.equals("<>"))) {
      return sides;
    }
    return sides.stream()
        .map(
            side ->
                side.type() == Type.TEXT && !(side instanceof Expr.Constant)
                    ? bindings().coerce(side, alias.get())
                    : side)
        .toList();
  }

  /**
   * A correlated subquery runs anew for each outer row. So a volatile call in it is made to read
   * that row, and unnesting keeps it with all else that does.
   */
  private Expr perOuterRow(Expr call, List<Expr> arguments) {
    if (!arguments.stream().allMatch(Determinism::canMove)
        || Determinism.canMove(call)
        || row.correlation().isEmpty()) {
      return call;
    }
    return Expressions.call(
        "case", Expressions.call("is_null", row.correlation().get()), call, call);
  }

  /** Does the same for the volatile calls in the body of an inlined function. */
  private Expr withDrawsPerOuterRow(Expr body) {
    if (!(body instanceof Expr.Call(String function, List<Expr> parts, Type type))
        || row.correlation().isEmpty()
        || Determinism.canMove(body)
        || (!parts.isEmpty() && body.equals(perOuterRow(parts.getLast(), List.of())))) {
      return body;
    } else if (function.equals(Let.NAME) || parts.stream().allMatch(Determinism::canMove)) {
      return perOuterRow(body, List.of());
    }
    return new Expr.Call(function, parts.stream().map(this::withDrawsPerOuterRow).toList(), type);
  }

  private static Expr call(String name, List<Expr> arguments) {
    if (name.startsWith(RecordFields.accessor("")) && !Expressions.exists(name)) {
      throw SqlException.unsupported("selecting the field " + name.substring(1) + " of a record");
    }
    Optional<Type> conversion = TypeName.convertedToBy(name);
    if (conversion.isPresent() && arguments.size() == 1 && !Expressions.exists(name)) {
      return Expressions.cast(arguments.getFirst(), conversion.get());
    }
    return Expressions.call(name, arguments);
  }

  /** The cast of an array constructor applies to each element, so that there may be none. */
  private Expr cast(RexNode operand, CallMeaning.Cast cast) {
    Type element = cast.type().element();
    if (element == null || !OpaqueCalls.isFunction(operand, "array")) {
      return Expressions.cast(translate(operand), cast.type(), cast.modifiers());
    }
    TypeModifierText.parse(element, cast.modifiers());
    List<Expr> elements =
        translate(OpaqueCalls.operands(operand)).stream()
            .map(
                e ->
                    element.isNamedOid()
                        ? bindings().coerce(e, element)
                        : Expressions.cast(e, element, cast.modifiers()))
            .toList();
    relations.collation().derive(operand, cast.type());
    return elements.isEmpty()
        ? new Expr.Constant(List.of(), cast.type())
        : Expressions.call("array", elements);
  }

  private static boolean isConstructedRow(RexNode node) {
    return OpaqueCalls.meaning(node) instanceof CallMeaning.Row row && row.constructed();
  }
}

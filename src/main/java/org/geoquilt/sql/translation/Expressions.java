package org.geoquilt.sql.translation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.expression.RecordType;
import org.geoquilt.plan.Sizes;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.syntax.TypeName;

/** Translates expressions over one row. */
record Expressions(Bindings bindings, Row row) {
  Expr translate(RexNode node) {
    if (node instanceof RexInputRef input) {
      return row.input(input.getIndex());
    }
    if (node instanceof RexLiteral) {
      // Calcite's own literals are the condition of a cross join, and columns that nothing reads.
      return Expr.TRUE;
    }
    Expr known = row.remembered(node);
    return known != null ? known : Sizes.checked(translateCall(node));
  }

  private Expr translateCall(RexNode node) {
    List<RexNode> operands = Calls.operands(node);
    return switch (Calls.meaning(node)) {
      case Meaning.Literal literal -> literal.value();
      case Meaning.Parameter parameter -> bindings.parameter(parameter.number());
      case Meaning.Captured captured -> row.captured(captured.index());
      case Meaning.Function function -> function(function.name(), operands);
      case Meaning.Cast cast -> cast(operands.getFirst(), cast);
      case Meaning.Between between -> Comparisons.between(between, translate(operands));
      case Meaning.SimpleCase _ -> Comparisons.simpleCase(translate(operands));
      case Meaning.ArrayComparison how -> Comparisons.withArray(how, translate(operands));
      case Meaning.Windowed window -> new Windows(row).add(window, translate(operands));
      case Meaning.Subquery _ -> new Subqueries(this).value(node);
      case Meaning.Using using -> using(using, translate(operands));
      case Meaning.Merged merged ->
          Functions.coerce(
              translate(operands.getFirst()), bindings.usingTypes().get(merged.number()));
      case Meaning.DistinctOn _ -> translate(operands.getFirst());
      case Meaning.Row fields -> record(fields, translate(operands));
      case Meaning.Aggregation _,
          Meaning.ValuesColumn _,
          Meaning.Closure _,
          Meaning.Lateral _,
          Meaning.WithUse _ ->
          throw new IllegalStateException("not a value: " + node);
      case null -> throw SqlException.unsupported("the expression " + node);
    };
  }

  List<Expr> translate(List<RexNode> nodes) {
    List<Expr> values = new ArrayList<>(nodes.size());
    nodes.forEach(node -> values.add(translate(node)));
    return values;
  }

  /** The values of a row, or the one value of anything else. */
  List<Expr> fields(RexNode node) {
    return translate(isRow(node) ? Calls.operands(node) : List.of(node));
  }

  Expr condition(RexNode node, String clause) {
    if (Calls.count(node, Meaning.Windowed.class::isInstance) > 0) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clause);
    }
    if (Calls.count(node, SetFunctions::isOne) > 0) {
      throw SqlException.unsupported("a set-returning function in " + clause);
    }
    return asCondition(translate(node), clause);
  }

  static Expr asCondition(Expr value, String clause) {
    if (value.type() != Type.BOOLEAN && value.type() != Type.UNKNOWN) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of " + clause + " must be type boolean, not type " + value.type().sqlName());
    }
    return Functions.coerce(value, Type.BOOLEAN);
  }

  private static Expr record(Meaning.Row how, List<Expr> fields) {
    Expr record = Functions.record(how.names(), fields.stream().map(Row::typed).toList());
    Expr absent = Comparisons.ofRows("is_null", List.of(fields));
    return how.mayBeAbsent()
        ? Functions.call("case", Functions.call("not", absent), record)
        : record;
  }

  private Expr using(Meaning.Using using, List<Expr> sides) {
    List<Type> types = sides.stream().map(Expr::type).toList();
    bindings.usingTypes().put(using.number(), Functions.commonType("JOIN/USING", types));
    return Functions.call("=", sides);
  }

  private Expr function(String name, List<RexNode> operands) {
    if (Comparisons.takesRows(name) && !operands.isEmpty() && isRow(operands.getFirst())) {
      if (Calls.meaning(operands.getLast()) instanceof Meaning.Subquery) {
        throw SqlException.unsupported("comparing a row with a scalar subquery");
      }
      return Comparisons.ofRows(name, operands.stream().map(this::fields).toList());
    }
    List<Expr> arguments = translate(operands);
    if (SetFunctions.isOne(new Meaning.Function(name))) {
      throw SqlException.unsupported("a set-returning function in this place");
    }
    return bindings.call(name, arguments).orElseGet(() -> call(name, arguments));
  }

  private static Expr call(String name, List<Expr> arguments) {
    if (name.startsWith(RecordType.accessor("")) && !Functions.exists(name)) {
      throw SqlException.unsupported("selecting the field " + name.substring(1) + " of a record");
    }
    Optional<Type> conversion = TypeName.convertedToBy(name);
    if (conversion.isPresent() && arguments.size() == 1 && !Functions.exists(name)) {
      return Functions.cast(arguments.getFirst(), conversion.get());
    }
    return Functions.call(name, arguments);
  }

  /** The cast of an array constructor applies to each element, so that there may be none. */
  private Expr cast(RexNode operand, Meaning.Cast cast) {
    Type element = cast.type().element();
    if (element == null || !Calls.isFunction(operand, "array")) {
      return Functions.cast(translate(operand), cast.type(), cast.modifiers());
    }
    List<Expr> elements =
        translate(Calls.operands(operand)).stream().map(e -> Functions.cast(e, element)).toList();
    return elements.isEmpty()
        ? new Expr.Constant(List.of(), cast.type())
        : Functions.call("array", elements);
  }

  private static boolean isRow(RexNode node) {
    return Calls.meaning(node) instanceof Meaning.Row;
  }
}

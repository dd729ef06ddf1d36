package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Desugaring of the forms that SQL defines by simple comparisons: BETWEEN, IN, CASE, ANY, ALL and
 * the comparison of rows.
 */
final class ComparisonTranslator {
  private ComparisonTranslator() {}

  /**
   * The fields of a row constructor, or else one value. Only two constructors are compared field by
   * field. Other rows, such as those of a table, are compared as records, in which NULLs are equal.
   */
  record Comparand(List<Expr> fields, boolean constructed) {
    Expr value() {
      return constructed
          ? Expressions.record(
              CallMeaning.Row.anonymous(fields.size()).names(),
              fields.stream().map(RowScope::typed).toList())
          : fields.getFirst();
    }

    Expr compare(String operator, Comparand other) {
      return constructed && other.constructed
          ? ComparisonTranslator.compare(operator, fields, other.fields)
          : Expressions.call(operator, value(), other.value());
    }
  }

  static Expr between(CallMeaning.Between how, Comparand value, Comparand low, Comparand high) {
    Expr ascending = within(value, low, high);
    return how.symmetric()
        ? Expressions.call("or", ascending, within(value, high, low))
        : ascending;
  }

  private static Expr within(Comparand value, Comparand low, Comparand high) {
    return all(List.of(value.compare(">=", low), value.compare("<=", high)));
  }

  static Expr simpleCase(List<Expr> operands) {
    return Expressions.let(
        RowScope.typed(operands.getFirst()),
        value -> searchedCase(value, operands.subList(1, operands.size())));
  }

  private static Expr searchedCase(Expr value, List<Expr> parts) {
    List<Expr> branches = new ArrayList<>(parts);
    for (int when = 0; when + 1 < branches.size(); when += 2) {
      branches.set(when, Expressions.call("=", value, branches.get(when)));
    }
    return Expressions.call("case", branches);
  }

  static Expr withArray(CallMeaning.ArrayComparison how, List<Expr> operands, Bindings bindings) {
    Expr value = operands.get(0);
    Expr array = operands.get(1);
    if (array.type() == Type.UNKNOWN) {
      boolean ofPatterns = value.type().isString() && how.operator().contains("~");
      array =
          Expressions.coerce(
              array, (ofPatterns ? Type.TEXT : RowScope.typed(value).type()).array());
      // Beside a NULL the comparison is folded away, and a parameter must still get this type.
      bindings.note(array);
    }
    if (array.type().element() == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "op ANY/ALL (array) requires array on right side");
    }
    if (how.operator().equals(how.all() ? "<>" : "=")) {
      Expr member = membership(value, array);
      return how.all() ? Expressions.call("not", member) : member;
    }
    List<Expr> elements = elements(array);
    return Expressions.let(
        value,
        once -> {
          List<Expr> terms =
              elements.stream().map(each -> Expressions.call(how.operator(), once, each)).toList();
          return how.all() ? all(terms) : any(terms);
        });
  }

  private static Expr membership(Expr value, Expr array) {
    List<Type> sides = List.of(value.type(), array.type().element());
    boolean padded =
        sides.contains(Type.BPCHAR)
            && List.of(Type.BPCHAR, Type.VARCHAR, Type.UNKNOWN).containsAll(sides);
    Type type = (padded ? Type.BPCHAR : Expressions.comparedAs(sides.get(0), sides.get(1))).array();
    return Expressions.call(
        "in_array", Expressions.coerce(value, type.element()), Expressions.coerce(array, type));
  }

  private static List<Expr> elements(Expr array) {
    Type type = array.type().element();
    return switch (array) {
      case Expr.Constant(List<?> values, _) ->
          values.stream().<Expr>map(value -> new Expr.Constant(value, type)).toList();
      case Expr.Constant _ -> List.of(new Expr.Constant(null, type));
      case Expr.Call call when call.function().equals("array") -> call.arguments();
      case Expr.Call call when Placeholders.occurIn(call) ->
          List.of(Expressions.call("subscript", call, new Expr.Constant(1L, Type.INTEGER)));
      default -> throw SqlException.unsupported("this operator with ANY or ALL of such an array");
    };
  }

  /** Whether the function works on rows field by field. */
  static boolean takesRows(String function) {
    return function.matches("=|<>|[<>]=?|in|is_(not_)?distinct_from");
  }

  /** A function whose first operand is a row constructor. */
  static Expr ofRows(String function, List<Comparand> rows) {
    Comparand first = rows.getFirst();
    if (function.equals("in")) {
      return any(rows.stream().skip(1).map(row -> first.compare("=", row)).toList());
    } else if (rows.size() != 2) {
      throw SqlException.unsupported("a row as a value");
    }
    return first.compare(function, rows.getLast());
  }

  /** Compares two rows field by field. */
  static Expr compare(String operator, List<Expr> left, List<Expr> right) {
    if (left.size() != right.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    if (left.size() == 1) {
      return Expressions.call(operator, left.getFirst(), right.getFirst());
    }
    return switch (operator) {
      case "=", "is_not_distinct_from" -> all(pairwise(operator, left, right));
      case "<>", "is_distinct_from" -> any(pairwise(operator, left, right));
      case "<", "<=", ">", ">=" -> lexicographic(operator, left, right);
      default -> throw SqlException.unsupported("a row as a value");
    };
  }

  /** The first pair that is not equal decides, and gives NULL if it holds a NULL. */
  private static Expr lexicographic(String operator, List<Expr> left, List<Expr> right) {
    List<Expr> equal = pairwise("=", left, right);
    if (!equal.subList(0, left.size() - 1).stream().allMatch(Determinism::canMove)) {
      throw SqlException.unsupported("comparing rows by a function like random()");
    }
    List<Expr> verdicts = pairwise(operator, left, right);
    List<Expr> branches = new ArrayList<>();
    for (int i = 0; i < left.size() - 1; i++) {
      branches.add(Expressions.call("is_not_true", equal.get(i)));
      branches.add(verdicts.get(i));
    }
    branches.add(verdicts.getLast());
    return Expressions.call("case", branches);
  }

  private static List<Expr> pairwise(String operator, List<Expr> left, List<Expr> right) {
    return IntStream.range(0, left.size())
        .mapToObj(i -> Expressions.call(operator, left.get(i), right.get(i)))
        .toList();
  }

  static Expr all(List<Expr> terms) {
    return terms.size() < 2 ? Expr.and(terms) : Expressions.call("and", terms);
  }

  private static Expr any(List<Expr> terms) {
    return switch (terms.size()) {
      case 0 -> new Expr.Constant(0L, Type.BOOLEAN);
      case 1 -> terms.getFirst();
      default -> Expressions.call("or", terms);
    };
  }
}

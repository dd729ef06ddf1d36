package org.geoquilt.sql.tree;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.WindowCall;

/** What an {@link OpaqueOperator} stands for, and so what its operands are. */
public sealed interface CallMeaning {
  /** The function that numbers the values of the set-returning functions beside it. */
  String ORDINALITY = "with ordinality";

  /** Names a subscript that follows another, which only jsonb can have. */
  String FURTHER_SUBSCRIPT = "further subscript";

  /** A constant. It is compared by identity, and {@link Literals} makes one for each value. */
  final class Literal implements CallMeaning {
    private final Expr.Constant value;
    private boolean fixed;

    Literal(Expr.Constant value) {
      this.value = value;
    }

    /** For the parser and the analyser, whose result then holds for this value alone. */
    public Expr.Constant value() {
      fix();
      return value;
    }

    /** For the translator, given the values of the statement at hand. */
    public Expr.Constant valueAmong(Map<Literal, Expr.Constant> replacements) {
      return replacements.getOrDefault(this, value);
    }

    void fix() {
      fixed = true;
    }

    boolean mayBecome(Expr.Constant other) {
      return !fixed || value.equals(other);
    }
  }

  record Parameter(int number, IntSupplier rank) implements CallMeaning {}

  /** A function, operator or special form, by the name that the expression layer knows. */
  record Function(String name) implements CallMeaning {
    public boolean isVolatile() {
      return Expressions.isVolatile(new Expr.Call(name, List.of(), Type.UNKNOWN));
    }
  }

  /**
   * A conversion.
   *
   * @param ownKey in grouping sets, it is another key than its operand even if it changes nothing
   */
  record Cast(Type type, List<String> modifiers, boolean ownKey) implements CallMeaning {}

  /** A value, then the two bounds. */
  record Between(boolean symmetric) implements CallMeaning {}

  /** A value, then WHEN and THEN in turns, then perhaps ELSE. */
  record SimpleCase() implements CallMeaning {}

  /**
   * Several values in brackets, or the columns of a relation.
   *
   * @param mayBeAbsent whether an outer join may have put NULLs in its place; a last operand is
   *     then NULL only if it has
   * @param constructed false for the columns of a relation
   */
  record Row(List<String> names, boolean mayBeAbsent, boolean constructed) implements CallMeaning {
    public static Row anonymous(int width) {
      return new Row(IntStream.rangeClosed(1, width).mapToObj(i -> "f" + i).toList(), false, true);
    }
  }

  /** A value, then an array: {@code x < ANY (array)}. */
  record ArrayComparison(String operator, boolean all) implements CallMeaning {}

  /** The arguments, then the FILTER if there is one, then the keys of the ordering. */
  record Aggregation(
      String name, int argumentCount, boolean distinct, boolean filtered, List<Direction> order)
      implements CallMeaning {
    public int operandCount() {
      return argumentCount + (filtered ? 1 : 0) + order.size();
    }

    /** Whether the second argument is a percentile's, which is one value for the whole group. */
    public boolean takesFraction() {
      return name.startsWith("percentile_") && argumentCount == 2;
    }
  }

  /** The function's operands, then the keys of the partition, then those of the ordering. */
  record Windowed(Aggregation function, int partitionCount, List<Direction> order, Frame frame)
      implements CallMeaning {}

  /**
   * For ANY and ALL the value to compare, then the query. The others have no operator.
   *
   * @param hasWith whether the query has a WITH of its own, which its algebra no longer shows
   */
  record Subquery(Use use, String operator, boolean hasWith) implements CallMeaning {}

  /**
   * Inside a subquery, an aggregate that belongs to a query around it, numbered within the
   * statement.
   */
  record OuterAggregate(int number) implements CallMeaning {}

  /**
   * That aggregate, in the query that it belongs to; then the use of the subquery that reads it.
   */
  record HoistedAggregate(int number) implements CallMeaning {}

  /** The equality of one column of USING, numbered within the statement. */
  record Using(int number) implements CallMeaning {}

  /**
   * The side of that equality which stands for both. It takes the type that they have in common.
   */
  record Merged(int number) implements CallMeaning {}

  /** One column of VALUES: an operand for each row. */
  record ValuesColumn() implements CallMeaning {}

  /** A key of DISTINCT ON. These come last in ORDER BY. */
  record DistinctOn() implements CallMeaning {}

  /**
   * What a subquery or the right side of a lateral join becomes in algebra. The operands are the
   * columns of the enclosing query that it reads.
   */
  record Closure(RelNode query) implements CallMeaning {}

  /**
   * The condition of a filter that passes every row, and marks one use of a WITH query.
   *
   * @param usedAgain known once the whole statement has been converted
   * @param drawnOnce whether it calls a function like random(), and reads no enclosing query
   */
  record WithUse(BooleanSupplier usedAgain, boolean drawnOnce) implements CallMeaning {}

  /** Inside a {@link Closure}, one of its operands. */
  record Captured(int index) implements CallMeaning {}

  /** The condition of a lateral join. Its operands: ON, then the closure of the right side. */
  record Lateral() implements CallMeaning {}

  /** What is asked of a subquery. */
  enum Use {
    EXISTS,
    SCALAR,
    ARRAY,
    ANY,
    ALL
  }

  /** How one key is ordered. */
  record Direction(boolean descending, boolean nullsFirst) {
    public SortKey on(int column) {
      return new SortKey(column, descending, nullsFirst);
    }
  }

  /** The rows that a window function sees. */
  record Frame(WindowCall.Unit unit, Bound start, Bound end) {}

  /** An end of a frame: sign -1 is PRECEDING, 0 CURRENT ROW. No offset is UNBOUNDED. */
  record Bound(int sign, Expr.Constant offset) {}
}

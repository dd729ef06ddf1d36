package org.geoquilt.sql.syntax;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.WindowCall;

/** What an {@link Opaque} operator stands for, and so what its operands are. */
public sealed interface Meaning {
  /** The function that numbers the values of the set-returning functions beside it. */
  String ORDINALITY = "with ordinality";

  record Literal(Expr.Constant value) implements Meaning {}

  record Parameter(int number) implements Meaning {}

  /** A function, operator or special form, by the name that the expression layer knows. */
  record Function(String name) implements Meaning {
    public boolean isVolatile() {
      return Functions.isVolatile(new Expr.Call(name, List.of(), Type.UNKNOWN));
    }
  }

  record Cast(Type type, List<String> modifiers) implements Meaning {}

  /** A value, then the two bounds. */
  record Between(boolean symmetric) implements Meaning {}

  /** A value, then WHEN and THEN in turns, then perhaps ELSE. */
  record SimpleCase() implements Meaning {}

  /**
   * Several values in brackets, or the columns of a relation.
   *
   * @param mayBeAbsent whether an outer join may have put NULLs in its place; a last operand is
   *     then NULL only if it has
   */
  record Row(List<String> names, boolean mayBeAbsent) implements Meaning {
    public static Row anonymous(int width) {
      return new Row(IntStream.rangeClosed(1, width).mapToObj(i -> "f" + i).toList(), false);
    }
  }

  /** A value, then an array: {@code x < ANY (array)}. */
  record ArrayComparison(String operator, boolean all) implements Meaning {}

  /** The arguments, then the FILTER if there is one, then the keys of the ordering. */
  record Aggregation(
      String name, int argumentCount, boolean distinct, boolean filtered, List<Direction> order)
      implements Meaning {
    public int operandCount() {
      return argumentCount + (filtered ? 1 : 0) + order.size();
    }
  }

  /** The function's operands, then the keys of the partition, then those of the ordering. */
  record Windowed(Aggregation function, int partitionCount, List<Direction> order, Frame frame)
      implements Meaning {}

  /** For ANY and ALL the value to compare, then the query. The others have no operator. */
  record Subquery(Use use, String operator) implements Meaning {}

  /**
   * Inside a subquery, an aggregate that belongs to a query around it, numbered within the
   * statement.
   */
  record OuterAggregate(int number) implements Meaning {}

  /**
   * That aggregate, in the query that it belongs to; then the use of the subquery that reads it.
   */
  record HoistedAggregate(int number) implements Meaning {}

  /** The equality of one column of USING, numbered within the statement. */
  record Using(int number) implements Meaning {}

  /**
   * The side of that equality which stands for both. It takes the type that they have in common.
   */
  record Merged(int number) implements Meaning {}

  /** One column of VALUES: an operand for each row. */
  record ValuesColumn() implements Meaning {}

  /** A key of DISTINCT ON. These come last in ORDER BY. */
  record DistinctOn() implements Meaning {}

  /**
   * What a subquery or the right side of a lateral join becomes in algebra. The operands are the
   * columns of the enclosing query that it reads.
   */
  record Closure(RelNode query) implements Meaning {}

  /**
   * The condition of a filter that passes every row, and marks one use of a WITH query.
   *
   * @param usedAgain known once the whole statement has been converted
   */
  record WithUse(BooleanSupplier usedAgain) implements Meaning {}

  /** Inside a {@link Closure}, one of its operands. */
  record Captured(int index) implements Meaning {}

  /** The condition of a lateral join. Its operands: ON, then the closure of the right side. */
  record Lateral() implements Meaning {}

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

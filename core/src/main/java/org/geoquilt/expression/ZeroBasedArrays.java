package org.geoquilt.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;

/**
 * Calls on an {@code int2vector} or {@code oidvector}. It is given to the functions of an ordinary
 * array, and the positions that they take and return are shifted.
 */
public final class ZeroBasedArrays {
  private static final Set<String> TAKE_POSITIONS = Set.of("subscript", "slice");
  private static final Set<String> RETURN_POSITIONS =
      Set.of("array_lower", "array_upper", "array_position");
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "!=", "<", "<=", ">", ">=");
  private static final Set<String> PRINT = Set.of("concat", "concat_ws", "format", "pg_typeof");
  private static final Expr ONE = new Expr.Constant(1L, Type.INTEGER);

  private ZeroBasedArrays() {}

  /** The call is made by a function that knows only arrays which start at 1. */
  static Expr call(String name, List<Expr> given, BiFunction<String, List<Expr>, Expr> ordinary) {
    return given.stream().noneMatch(ZeroBasedArrays::isOne) || PRINT.contains(name)
        ? ordinary.apply(name, given)
        : shifted(name, given, ordinary);
  }

  /** Whether it takes or returns a position in its first argument. */
  public static boolean usesPositions(String name) {
    return TAKE_POSITIONS.contains(name) || RETURN_POSITIONS.contains(name);
  }

  /** For a use that would need the lower bound in the array's value. */
  public static SqlException refusal() {
    return SqlException.unsupported(
        "this use of an array that starts at 0",
        "Take a slice, such as indkey[0:], which starts at 1.");
  }

  /** Such a call on an array that starts at 0, whether or not its expression shows that. */
  public static Expr call(String name, List<Expr> given) {
    return shifted(name, given, Expressions::resolved);
  }

  private static Expr shifted(
      String name, List<Expr> given, BiFunction<String, List<Expr>, Expr> ordinary) {
    Optional<Type> compared =
        given.stream()
            .map(Expr::type)
            .filter(Type::isVector)
            .findAny()
            .filter(_ -> COMPARISONS.contains(name));
    List<Expr> arguments = new ArrayList<>();
    for (Expr argument : given) {
      Type type = argument.type() == Type.UNKNOWN ? compared.orElse(Type.UNKNOWN) : argument.type();
      if (type.isVector()) {
        arguments.add(Expressions.coerce(Expressions.coerce(argument, type), type.lasting()));
      } else if (TAKE_POSITIONS.contains(name) && !arguments.isEmpty()) {
        // A slice without an end has the greatest integer there.
        Expr last = new Expr.Constant(Integer.MAX_VALUE - 1L, Type.INTEGER);
        arguments.add(
            Expressions.call(
                "case",
                Expressions.call(">", argument, last),
                last,
                Expressions.call("+", argument, ONE)));
      } else {
        arguments.add(argument);
      }
    }
    Expr value = ordinary.apply(name, arguments);
    return RETURN_POSITIONS.contains(name) ? Expressions.call("-", value, ONE) : value;
  }

  /** A cast to another type of array keeps the bounds. */
  private static boolean isOne(Expr value) {
    return value.type().isVector()
        || (value.type().element() != null
            && value instanceof Expr.Call cast
            && cast.function().equals("cast")
            && isOne(cast.arguments().getFirst()));
  }
}

package org.geoquilt.expression;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.TEXT_ARRAY;
import static org.geoquilt.data.type.Type.UNKNOWN;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.eval.Let;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.Overload;
import org.geoquilt.expression.function.OverloadResolver;
import org.geoquilt.expression.function.raster.RasterAccessors;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.runtime.Checkpoint;

/**
 * Type resolution and constant folding: builds typed calls and casts by PostgreSQL's rules. It
 * defines no function; {@link BuiltinFunctions} says where those are.
 */
public final class Expressions {
  /** The functions that give a result whatever their arguments' values are. */
  private static final Set<String> TOTAL =
      Set.of(
          "and",
          "or",
          "not",
          "is_null",
          "is_not_null",
          "is_not_distinct_from",
          "case",
          "coalesce",
          "greatest",
          "least",
          "in",
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "random",
          RasterAccessors.HULL);

  private Expressions() {}

  public static Expr call(String name, Expr... arguments) {
    return call(name, List.of(arguments));
  }

  /** A function, operator or special form, by the name that {@link Expr.Call} describes. */
  public static Expr call(String name, List<Expr> given) {
    List<Expr> arguments = BlankPadding.arguments(name, given);
    Expr ofRasters = RasterCalls.build(name, arguments);
    if (ofRasters != null) {
      return ofRasters;
    }
    return SpecialForms.has(name)
        ? SpecialForms.build(name, arguments)
        : ZeroBasedArrays.call(name, arguments, Expressions::resolved);
  }

  static Expr resolved(String name, List<Expr> arguments) {
    Overload overload = BuiltinFunctions.REGISTRY.resolve(name, typesOf(arguments));
    List<Expr> coerced = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      coerced.add(coerce(arguments.get(i), overload.parameters().get(i)));
    }
    if (overload.nature() == Overload.Nature.STRICT
        && coerced.stream().anyMatch(Expressions::isNull)) {
      return new Expr.Constant(null, overload.result());
    }
    return fold(InZone.of(new Expr.Call(name, coerced, overload.result())));
  }

  /** Builds the table of functions now, so that no query waits for it. */
  public static void warmUp() {
    call("=", Expr.TRUE, Expr.TRUE);
  }

  /** A row as a value. */
  public static Expr record(List<String> names, List<Expr> fields) {
    List<Expr> arguments = new ArrayList<>(fields);
    arguments.addFirst(new Expr.Constant(names, TEXT_ARRAY));
    return fold(new Expr.Call("record", arguments, Type.RECORD));
  }

  public static boolean exists(String name) {
    return SpecialForms.has(name) || BuiltinFunctions.REGISTRY.has(name);
  }

  /** Whether the same row may give another value next time. */
  public static boolean isVolatile(Expr expr) {
    return BuiltinFunctions.REGISTRY.isVolatile(expr);
  }

  /** An expression that mentions an operand any number of times, but evaluates it as if once. */
  public static Expr let(Expr operand, UnaryOperator<Expr> body) {
    return isVolatile(operand) ? Let.of(operand, body) : body.apply(operand);
  }

  /** False only if no row can make it raise an error. */
  public static boolean mayFail(Expr expr) {
    if (!(expr instanceof Expr.Call call)) {
      return false;
    }
    boolean widens =
        call.function().equals("cast")
            && Casts.allows(call.arguments().getFirst().type(), call.type(), Casts.Context.IMPLICIT)
            && call.arguments().getFirst().type().isInteger()
            && (call.type().isInteger()
                || call.type() == NUMERIC
                || call.type().storage() == Type.Storage.DOUBLE);
    return !(widens || TOTAL.contains(call.function()))
        || call.arguments().stream().anyMatch(Expressions::mayFail);
  }

  /** A numeric literal: an integer or a bigint if it fits one, and otherwise a numeric. */
  public static Expr number(String literal) {
    BigDecimal value = (BigDecimal) TextFormat.parse(NUMERIC, literal);
    boolean whole = literal.chars().allMatch(c -> c == '-' || Character.isDigit(c));
    if (!whole || value.unscaledValue().bitLength() >= Long.SIZE) {
      return new Expr.Constant(value, NUMERIC);
    }
    return new Expr.Constant(
        value.longValue(), Numerics.fits(INTEGER, value.longValue()) ? INTEGER : BIGINT);
  }

  /** {@code CAST(expr AS type)}. */
  public static Expr cast(Expr expr, Type type) {
    return convert(expr, type, Casts.Context.EXPLICIT)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.CANNOT_COERCE,
                    "cannot cast type " + expr.type().sqlName() + " to " + type.sqlName()));
  }

  /** {@code CAST(expr AS type(modifiers))}, which cuts a string that is too long. */
  public static Expr cast(Expr expr, Type type, List<String> modifiers) {
    Expr converted = cast(expr, type);
    if (TypeModifierText.parse(type, modifiers) instanceof TypeModifiers.Padded) {
      return fit(cast(cast(converted, Type.VARCHAR, modifiers), type), modifiers);
    }
    if (TypeModifierText.parse(type, modifiers) instanceof TypeModifiers.Length(int characters)) {
      return cast(call("left", converted, new Expr.Constant((long) characters, INTEGER)), type);
    }
    return fit(converted, modifiers);
  }

  /** The conversion that PostgreSQL makes unasked, as for an argument or a condition. */
  public static Expr coerce(Expr expr, Type type) {
    return convert(expr, type, Casts.Context.IMPLICIT)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "argument must be type "
                        + type.sqlName()
                        + ", not type "
                        + expr.type().sqlName()));
  }

  /** The conversion for storing a value in a column. It does not check NOT NULL. */
  public static Expr assign(Expr expr, Column column) {
    Expr converted =
        convert(expr, column.type(), Casts.Context.ASSIGNMENT)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "column \"%s\" is of type %s but expression is of type %s"
                            .formatted(
                                column.name(), column.type().sqlName(), expr.type().sqlName()),
                        "You will need to rewrite or cast the expression.",
                        null));
    return fit(converted, column.modifiers());
  }

  /**
   * The type that holds all of these.
   *
   * @param construct what needs it, such as UNION or CASE, for the error message
   */
  public static Type commonType(String construct, List<Type> types) {
    return OverloadResolver.commonType(construct, types);
  }

  /**
   * The type in which {@code =} compares two others. It can be wider than their common type: a real
   * and a numeric are compared in double precision.
   */
  public static Type comparedAs(Type left, Type right) {
    return commonType(
        "=", BuiltinFunctions.REGISTRY.resolve("=", List.of(left, right)).parameters());
  }

  private static Optional<Expr> convert(Expr expr, Type type, Casts.Context context) {
    if (expr.type() == type) {
      return Optional.of(expr);
    }
    if (!Casts.allows(expr.type(), type, context)) {
      return Optional.empty();
    }
    if (expr.type() == Type.RASTER && type == Type.GEOMETRY) {
      return Optional.of(RasterCalls.hull(expr));
    }
    if (expr instanceof Expr.Constant(Object value, Type from) && from == UNKNOWN) {
      Object read =
          value == null
              ? null
              : SessionZone.readLiteral(
                  (String) value, type, () -> Casts.convert(value, from, type));
      return Optional.of(new Expr.Constant(read, type));
    }
    return Optional.of(fold(InZone.of(new Expr.Call("cast", List.of(expr), type))));
  }

  private static Expr fit(Expr expr, List<String> modifiers) {
    if (TypeModifierText.parse(expr.type(), modifiers) instanceof TypeModifiers.None) {
      return expr;
    }
    Expr words = new Expr.Constant(List.copyOf(modifiers), TEXT_ARRAY);
    return fold(new Expr.Call("fit", List.of(expr, words), expr.type()));
  }

  /** A call that fails stays a call: it may lie in a branch that no row takes. */
  static Expr fold(Expr.Call call) {
    if (!call.arguments().stream().allMatch(Expr.Constant.class::isInstance) || isVolatile(call)) {
      return call;
    }
    Checkpoint.pass();
    try {
      Vector value = ExpressionCompiler.compile(call).evaluate(new Batch(1, List.of()));
      return new Expr.Constant(value.get(0), call.type());
    } catch (SqlException e) {
      return call;
    }
  }

  static List<Type> typesOf(List<Expr> expressions) {
    return expressions.stream().map(Expr::type).toList();
  }

  private static boolean isNull(Expr expr) {
    return expr instanceof Expr.Constant constant && constant.value() == null;
  }
}

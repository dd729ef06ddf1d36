package org.geoquilt.peers;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.locationtech.jts.geom.Geometry;

/**
 * One call of the sweep: a function, operator or aggregate, and constant arguments.
 *
 * @param sql the call as an expression
 */
record SweepCall(String name, List<Literal> arguments, String sql) {
  SweepCall(String name, List<Literal> arguments) {
    this(name, arguments, sql(name, arguments));
  }

  /** A constant as PostGIS is sent it, and its value here. */
  record Literal(String sql, Expr.Constant constant) {
    static Literal of(Type type, String text) {
      return new Literal(
          "'" + text + "'::" + (text.startsWith("SPHEROID") ? "spheroid" : type.sqlName()),
          (Expr.Constant) Expressions.cast(new Expr.Constant(text, Type.UNKNOWN), type));
    }

    static Literal array(Literal... shapes) {
      return new Literal(
          Stream.of(shapes).map(Literal::sql).collect(Collectors.joining(", ", "ARRAY[", "]")),
          new Expr.Constant(
              Stream.of(shapes).map(shape -> shape.constant.value()).toList(),
              Type.GEOMETRY_ARRAY));
    }
  }

  /** Without the mark of a set-returning function. */
  String function() {
    return name.replace("[]", "");
  }

  /** The shapes among the arguments, those in arrays and in well-known text included. */
  List<Geometry> shapes() {
    return arguments.stream()
        .map(argument -> argument.constant.value())
        .map(
            value ->
                value instanceof String text && text.startsWith("SRID=")
                    ? TextFormat.parse(Type.GEOMETRY, text)
                    : value)
        .flatMap(value -> value instanceof List<?> array ? array.stream() : Stream.of(value))
        .filter(Geometry.class::isInstance)
        .map(Geometry.class::cast)
        .toList();
  }

  boolean any(Predicate<Geometry> property) {
    return shapes().stream().anyMatch(property);
  }

  /** The same call, with each shape changed. */
  SweepCall with(UnaryOperator<Geometry> change) {
    return new SweepCall(
        name,
        arguments.stream()
            .map(
                each ->
                    each.constant.value() instanceof Geometry shape
                        ? Literal.of(
                            each.constant.type(),
                            TextFormat.print(Type.GEOMETRY, change.apply(shape)))
                        : each)
            .toList());
  }

  /** Another function, of the same shapes as geographies. */
  SweepCall asGeography(String function) {
    return new SweepCall(
        function,
        shapes().stream()
            .map(shape -> Literal.of(Type.GEOGRAPHY, TextFormat.print(Type.GEOMETRY, shape)))
            .toList());
  }

  boolean isOnGeography() {
    return arguments.stream().anyMatch(argument -> argument.constant.type() == Type.GEOGRAPHY);
  }

  double number(int argument) {
    return ((Number) arguments.get(argument).constant.value()).doubleValue();
  }

  /** The rows of a set-returning function come as an array, as they do from the library. */
  private static String sql(String name, List<Literal> arguments) {
    if (!Character.isLetter(name.charAt(0))) {
      return arguments.getFirst().sql + " " + name + " " + arguments.getLast().sql;
    }
    String list = arguments.stream().map(Literal::sql).collect(Collectors.joining(", ", "(", ")"));
    return name.endsWith("[]") ? "ARRAY(SELECT " + name.replace("[]", list) + ")" : name + list;
  }

  /**
   * Geoquilt's answer. A library's exception counts as XX000, even if it is passed on under another
   * code.
   */
  Answer evaluate() {
    try {
      Expr call = Expressions.call(name, arguments.stream().<Expr>map(Literal::constant).toList());
      Object value = ExpressionCompiler.compile(call).evaluate(new Batch(1, List.of())).get(0);
      return new Answer(null, "", value == null ? "NULL" : TextFormat.print(call.type(), value));
    } catch (SqlException e) {
      boolean raw =
          e.getCause() != null
              && e.getMessage().contains(String.valueOf(e.getCause().getMessage()));
      return new Answer(raw ? "XX000" : e.state().code(), "", e.getMessage());
    } catch (RuntimeException e) {
      return new Answer("XX000", "", e.toString());
    }
  }
}

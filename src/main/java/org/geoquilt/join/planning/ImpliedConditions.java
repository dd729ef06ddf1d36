package org.geoquilt.join.planning;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.Column;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;

/** Gives a join whose condition cannot be searched by a weaker one that can. */
record ImpliedConditions(Estimates estimates) {
  /** More than a sum of reals is rounded by. */
  private static final Expr ROUNDING = new Expr.Constant(1.0001, Type.DOUBLE);

  Plan rewrite(Plan plan) {
    Plan rewritten = plan.mapInputs(this::rewrite);
    if (!(rewritten instanceof Join join)) {
      return rewritten;
    }
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : join.condition().conjuncts()) {
      if (condition instanceof Expr.Call(String function, List<Expr> shapes, _)
          && function.equals("st_equals")) {
        conditions.addAll(ofEquals(join, shapes));
      } else if (condition instanceof Expr.Call call && call.function().equals("st_dwithin")) {
        conditions.addAll(withDistanceInTwo(call, join.left().types().size()));
      } else if (SpatialCondition.of(condition).isEmpty()) {
        conditions.addAll(searchable(condition));
      }
      conditions.add(condition);
    }
    return new Join(join.kind(), join.left(), join.right(), Expr.and(conditions));
  }

  /** Spatial conditions that hold whenever the condition does. */
  private static List<Expr> searchable(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return List.of();
    }
    return switch (function) {
      case "and" -> arguments.stream().flatMap(term -> searchable(term).stream()).toList();
      case "or" ->
          arguments.stream()
              .map(ImpliedConditions::searchable)
              .reduce((some, others) -> some.stream().filter(others::contains).toList())
              .orElseThrow();
      case "&&" ->
          arguments.getFirst().type() == Type.GEOGRAPHY
              ? ofGeocentricBoxes(arguments)
              : onPlane("&&", arguments);
      case "~", "@", "~=" -> onPlane("&&", arguments);
      case "st_relate" ->
          demandsContact(arguments) ? onPlane("st_intersects", arguments) : List.of();
      default ->
          SpatialCondition.IMPLY_CONTACT.contains(function)
              ? onPlane("st_intersects", arguments)
              : List.of();
    };
  }

  /** With its shapes in one order, however they were written. */
  private static List<Expr> onPlane(String function, List<Expr> arguments) {
    List<Expr> shapes =
        arguments.stream()
            .filter(shape -> shape.type() == Type.GEOMETRY && !Functions.isVolatile(shape))
            .sorted(Comparator.comparingInt(shape -> shape.inputs().length()))
            .toList();
    return shapes.size() == 2 ? List.of(Functions.call(function, shapes)) : List.of();
  }

  /**
   * For a distance like {@code (a.radius + b.radius) * 2}, a little more as a sum of one double
   * from each side of the join.
   */
  private static List<Expr> withDistanceInTwo(Expr.Call within, int width) {
    List<Expr> arguments = new ArrayList<>(within.arguments());
    List<Expr> terms = terms(arguments.get(2));
    boolean oneEach =
        terms.size() == 2
            && terms.stream()
                .noneMatch(term -> term.inputs().isEmpty() || Functions.isVolatile(term))
            && terms.stream().anyMatch(term -> term.inputs().length() <= width)
            && terms.stream().anyMatch(term -> term.inputs().nextSetBit(0) >= width);
    if (!oneEach || ((Expr.Call) arguments.get(2)).function().equals("+")) {
      return List.of();
    }
    List<Expr> generous =
        terms.stream()
            .map(term -> Functions.call("*", Functions.call("abs", term), ROUNDING))
            .toList();
    arguments.set(2, Functions.call("+", generous));
    return List.of(Functions.call(within.function(), arguments));
  }

  /** Doubles that add up to a number, but for rounding. */
  private static List<Expr> terms(Expr number) {
    if (number instanceof Expr.Call(String function, List<Expr> operands, Type type)) {
      if (function.equals("+")) {
        return operands.stream().map(term -> Functions.cast(term, Type.DOUBLE)).toList();
      } else if (function.equals("cast") && (type == Type.DOUBLE || type == Type.NUMERIC)) {
        return terms(operands.getFirst());
      } else if (function.equals("*")
          && operands.stream().anyMatch(Expr.Constant.class::isInstance)) {
        int constant = operands.getFirst() instanceof Expr.Constant ? 0 : 1;
        Expr factor = Functions.cast(operands.get(constant), Type.DOUBLE);
        return terms(operands.get(1 - constant)).stream()
            .map(term -> Functions.call("*", term, factor))
            .toList();
      }
    }
    return List.of(Functions.cast(number, Type.DOUBLE));
  }

  private static List<Expr> ofGeocentricBoxes(List<Expr> shapes) {
    List<Expr> reaches =
        shapes.stream().map(shape -> Functions.call("geocentric_reach", shape)).toList();
    return shapes.stream()
            .anyMatch(shape -> shape.inputs().isEmpty() || Functions.isVolatile(shape))
        ? List.of()
        : List.of(
            Functions.call(
                "st_dwithin", shapes.getFirst(), shapes.getLast(), Functions.call("+", reaches)));
  }

  /** Whether a DE-9IM pattern wants an interior or a boundary to meet another. */
  private static boolean demandsContact(List<Expr> arguments) {
    return arguments.getLast() instanceof Expr.Constant(String pattern, _)
        && pattern.length() == 9
        && IntStream.of(0, 1, 3, 4).anyMatch(cell -> "Tt012".indexOf(pattern.charAt(cell)) >= 0);
  }

  /**
   * Equal shapes touch, unless both are empty. So when one side has no empty geometry the join is
   * spatial, and otherwise it is by the corners of their boxes.
   */
  private List<Expr> ofEquals(Join join, List<Expr> shapes) {
    if (shapes.stream()
        .anyMatch(
            shape -> shape instanceof Expr.Input input && isNeverEmpty(join, input.index()))) {
      return List.of(Functions.call("st_intersects", shapes));
    }
    return List.of(sameEdge("st_xmin", shapes), sameEdge("st_ymin", shapes));
  }

  private static Expr sameEdge(String edge, List<Expr> shapes) {
    Expr zero = new Expr.Constant(0.0, Type.DOUBLE);
    return Functions.call(
        "=",
        shapes.stream()
            .map(shape -> Functions.call("coalesce", Functions.call(edge, shape), zero))
            .toList());
  }

  /** For a join, the column is one that its condition reads. */
  private boolean isNeverEmpty(Plan plan, int column) {
    return switch (plan) {
      case Scan scan -> {
        Table table = estimates.table(scan);
        yield scan.columns().get(column) == Column.tiledAmong(table.columns())
            && !table.geometry().hasEmpties();
      }
      case Filter filter -> isNeverEmpty(filter.input(), column);
      case Project project ->
          project.expressions().get(column) instanceof Expr.Input input
              && isNeverEmpty(project.input(), input.index());
      case Join join -> {
        int width = join.left().types().size();
        yield column < width
            ? isNeverEmpty(join.left(), column)
            : isNeverEmpty(join.right(), column - width);
      }
      default -> false;
    };
  }
}

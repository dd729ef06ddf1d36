package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Union;

/**
 * Predicate inference: gives a join whose condition cannot be searched by a weaker one that can.
 */
public record ImpliedConditions(CardinalityEstimator estimates) {
  /** More than a sum of reals is rounded by. */
  private static final Expr ROUNDING = new Expr.Constant(1.0001, Type.DOUBLE);

  public Plan rewrite(Plan plan) {
    Plan rewritten = plan.mapInputs(this::rewrite);
    if (!(rewritten instanceof Join join)) {
      return rewritten;
    }
    List<Expr> conditions = new ArrayList<>();
    List<Plan> branches = new ArrayList<>();
    for (Expr condition : join.condition().conjuncts()) {
      if (!Determinism.canMove(condition)) {
        conditions.add(condition);
        continue;
      }
      List<Expr> withinSrids = withinEachSrid(join, condition);
      if (!withinSrids.isEmpty()) {
        conditions.addAll(withinSrids);
        continue;
      }
      if (condition instanceof Expr.Call(String function, List<Expr> shapes, _)
          && (function.equals("st_equals") || function.equals("~="))) {
        boolean ofBoxes = function.equals("~=");
        // Equal shapes meet, and so do equal boxes, unless both are empty.
        if (eitherIsNeverEmpty(join, shapes)) {
          conditions.add(Expressions.call(ofBoxes ? "&&" : "st_intersects", shapes));
        } else {
          conditions.add(sameBox(shapes));
          branches.addAll(ofBoxes ? List.of() : sridGuard(join, shapes));
        }
      } else if (condition instanceof Expr.Call call && call.function().equals("st_dwithin")) {
        conditions.addAll(withDistanceInTwo(call, join.left().types().size()));
      } else if (SpatialCondition.of(condition).isEmpty()) {
        conditions.addAll(searchable(join, condition));
      }
      conditions.add(condition);
    }
    branches.add(new Join(join.kind(), join.left(), join.right(), Expr.and(conditions)));
    return branches.size() == 1 ? branches.getFirst() : new Union(branches);
  }

  /**
   * What replaces a predicate in a join that itself demands equal SRIDs of its shapes: a search by
   * boxes, which overlooks SRIDs, and the predicate for the pairs that agree. Otherwise nothing.
   */
  private List<Expr> withinEachSrid(Join join, Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return List.of();
    }
    List<Expr> shapes = arguments.stream().filter(each -> each.type() == Type.GEOMETRY).toList();
    List<Expr> srids = shapes.stream().map(shape -> Expressions.call("st_srid", shape)).toList();
    if (shapes.size() != 2
        || Stream.of(srids, srids.reversed())
            .noneMatch(both -> join.condition().conjuncts().contains(Expressions.call("=", both)))
        || haveOneSrid(join, shapes)) {
      return List.of();
    }
    Expr search;
    if (function.equals("st_equals")) {
      search = sameBox(shapes);
    } else if (SpatialCondition.IMPLY_INTERSECTION.contains(function)) {
      search = Expressions.call("&&", shapes);
    } else if (function.equals("st_dwithin") && arguments.get(2).inputs().isEmpty()) {
      Expr reach = Expressions.call("*", arguments.get(2), ROUNDING);
      Expr widened = Expressions.call("st_expand", shapes.getFirst(), reach);
      search = Expressions.call("&&", widened, shapes.getLast());
    } else {
      return List.of();
    }
    return List.of(search, Expressions.call("case", Expressions.call("=", srids), condition));
  }

  /** Whether the catalog knows that. */
  private boolean haveOneSrid(Join join, List<Expr> shapes) {
    return summary(join, shapes.getFirst())
        .flatMap(one -> summary(join, shapes.getLast()).map(one::merge))
        .filter(both -> both.srids().size() <= 1)
        .isPresent();
  }

  /** Spatial conditions that hold whenever the condition does. */
  private List<Expr> searchable(Join join, Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return List.of();
    }
    return switch (function) {
      case "and" -> arguments.stream().flatMap(term -> searchable(join, term).stream()).toList();
      case "or" ->
          arguments.stream()
              .map(term -> searchable(join, term))
              .reduce((some, others) -> some.stream().filter(others::contains).toList())
              .orElseThrow();
      case "&&" ->
          arguments.getFirst().type() == Type.GEOGRAPHY
              ? ofGeocentricBoxes(arguments)
              : onPlane("&&", arguments);
      case "~", "@" -> onPlane("&&", arguments);
      case "~=" -> eitherIsNeverEmpty(join, arguments) ? onPlane("&&", arguments) : List.of();
      case "st_relate" ->
          demandsIntersection(arguments) ? onPlane("st_intersects", arguments) : List.of();
      default ->
          SpatialCondition.IMPLY_INTERSECTION.contains(function)
              ? onPlane("st_intersects", arguments)
              : List.of();
    };
  }

  /** With its shapes in one order, however they were written. */
  private static List<Expr> onPlane(String function, List<Expr> arguments) {
    List<Expr> shapes =
        arguments.stream()
            .filter(shape -> shape.type() == Type.GEOMETRY)
            .sorted(Comparator.comparingInt(shape -> shape.inputs().length()))
            .toList();
    return shapes.size() == 2 ? List.of(Expressions.call(function, shapes)) : List.of();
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
            && terms.stream().noneMatch(term -> term.inputs().isEmpty())
            && terms.stream().anyMatch(term -> term.inputs().length() <= width)
            && terms.stream().anyMatch(term -> term.inputs().nextSetBit(0) >= width);
    if (!oneEach || ((Expr.Call) arguments.get(2)).function().equals("+")) {
      return List.of();
    }
    List<Expr> generous =
        terms.stream()
            .map(term -> Expressions.call("*", Expressions.call("abs", term), ROUNDING))
            .toList();
    arguments.set(2, Expressions.call("+", generous));
    return List.of(Expressions.call(within.function(), arguments));
  }

  /** Doubles that add up to a number, but for rounding. */
  private static List<Expr> terms(Expr number) {
    if (number instanceof Expr.Call(String function, List<Expr> operands, Type type)) {
      if (function.equals("+")) {
        return operands.stream().map(term -> Expressions.cast(term, Type.DOUBLE)).toList();
      } else if (function.equals("cast") && (type == Type.DOUBLE || type == Type.NUMERIC)) {
        return terms(operands.getFirst());
      } else if (function.equals("*")
          && operands.stream().anyMatch(Expr.Constant.class::isInstance)) {
        int constant = operands.getFirst() instanceof Expr.Constant ? 0 : 1;
        Expr factor = Expressions.cast(operands.get(constant), Type.DOUBLE);
        return terms(operands.get(1 - constant)).stream()
            .map(term -> Expressions.call("*", term, factor))
            .toList();
      }
    }
    return List.of(Expressions.cast(number, Type.DOUBLE));
  }

  private static List<Expr> ofGeocentricBoxes(List<Expr> shapes) {
    List<Expr> reaches =
        shapes.stream().map(shape -> Expressions.call("geocentric_reach", shape)).toList();
    return shapes.stream().anyMatch(shape -> shape.inputs().isEmpty())
        ? List.of()
        : List.of(
            Expressions.call(
                "st_dwithin", shapes.getFirst(), shapes.getLast(), Expressions.call("+", reaches)));
  }

  /** Whether a DE-9IM pattern wants an interior or a boundary to meet another. */
  private static boolean demandsIntersection(List<Expr> arguments) {
    return arguments.getLast() instanceof Expr.Constant(String pattern, _)
        && pattern.length() == 9
        && IntStream.of(0, 1, 3, 4).anyMatch(cell -> "Tt012".indexOf(pattern.charAt(cell)) >= 0);
  }

  private static Expr sameBox(List<Expr> shapes) {
    return Expressions.call(
        "=", shapes.stream().map(shape -> Expressions.call("box_key", shape)).toList());
  }

  /**
   * A relation with the join's columns and no rows, which fails if the shapes of the two sides have
   * different SRIDs, since a hash join would never compare them. None if the catalog rules that
   * out.
   */
  private List<Plan> sridGuard(Join join, List<Expr> shapes) {
    int width = join.left().types().size();
    List<Expr> sides =
        shapes.stream().sorted(Comparator.comparingInt(shape -> shape.inputs().length())).toList();
    Expr left = sides.getFirst();
    Expr right = sides.getLast();
    if (haveOneSrid(join, shapes)
        || left.inputs().length() > width
        || right.inputs().nextSetBit(0) < width) {
      return List.of();
    }
    Plan clashes =
        new Join(
            JoinKind.INNER,
            PlanBuilder.distinctSrids(join.left(), left),
            PlanBuilder.distinctSrids(join.right(), right.renumber(column -> column - width)),
            Expressions.call(
                "fail_on_mixed_srids",
                PlanBuilder.columns(List.of(Type.INTEGER, Type.INTEGER), 0)));
    return List.of(
        new Project(
            clashes,
            join.types().stream().<Expr>map(type -> new Expr.Constant(null, type)).toList()));
  }

  private boolean eitherIsNeverEmpty(Join join, List<Expr> shapes) {
    return shapes.stream()
        .flatMap(shape -> summary(join, shape).stream())
        .anyMatch(summary -> !summary.hasEmpties());
  }

  /** Of a table's tiled column, if the shape is one. For a join, the shape is of its condition. */
  Optional<GeometrySummary> summary(Plan plan, Expr shape) {
    if (!(shape instanceof Expr.Input(int column, Type type))) {
      return Optional.empty();
    }
    return switch (plan) {
      case Scan scan ->
          Optional.of(estimates.table(scan))
              .filter(table -> scan.columns().get(column) == Column.tiledAmong(table.columns()))
              .map(Table::geometry);
      case Filter filter -> summary(filter.input(), shape);
      case Project project -> summary(project.input(), project.expressions().get(column));
      case Join join -> {
        int width = join.left().types().size();
        yield column < width
            ? summary(join.left(), shape)
            : summary(join.right(), new Expr.Input(column - width, type));
      }
      default -> Optional.empty();
    };
  }
}

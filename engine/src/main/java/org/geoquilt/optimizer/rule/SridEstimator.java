package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;
import org.locationtech.jts.geom.Geometry;

/**
 * Estimates which SRIDs the shapes of a plan may have, from the catalog, the columns' types and the
 * functions' arguments. It only chooses between two plans with the same rows.
 */
record SridEstimator(CardinalityEstimator estimates) {
  /** Stands for SRIDs that nothing tells. */
  private static final Set<Integer> ANY = Set.of(-1, -2);

  /** Whether these shapes of a join's condition may have more than one between them. */
  boolean mayDiffer(Join join, List<Expr> shapes) {
    List<Set<Integer>> columns = ofInputs(join);
    return union(shapes.stream().map(shape -> of(shape, columns))).size() > 1;
  }

  /** Whether some join in the plan has a condition on shapes that may have more than one. */
  boolean mayCompareSeveral(Plan plan) {
    return (plan instanceof Join join && mayDifferIn(join, join.condition()))
        || plan.inputs().stream().anyMatch(this::mayCompareSeveral);
  }

  /** Whether the shapes in a term of a join's condition may have more than one between them. */
  boolean mayDifferIn(Join join, Expr term) {
    List<Expr> shapes = shapesIn(term).toList();
    return !shapes.isEmpty() && mayDiffer(join, shapes);
  }

  private static Stream<Expr> shapesIn(Expr expression) {
    return expression.type().isSpatial()
        ? Stream.of(expression)
        : expression instanceof Expr.Call call
            ? call.arguments().stream().flatMap(SridEstimator::shapesIn)
            : Stream.empty();
  }

  private List<Set<Integer>> ofInputs(Plan plan) {
    return plan.inputs().stream().flatMap(input -> of(input).stream()).toList();
  }

  /** For each column. */
  private List<Set<Integer>> of(Plan plan) {
    List<Set<Integer>> given = ofInputs(plan);
    List<Set<Integer>> columns = new ArrayList<>(given);
    int width = plan.types().size();
    switch (plan) {
      case Scan scan -> scan.columns().forEach(column -> columns.add(stored(scan, column)));
      case Values values ->
          IntStream.range(0, width).forEach(column -> columns.add(listed(values, column)));
      case Project project -> {
        return project.expressions().stream().map(each -> of(each, given)).toList();
      }
      case Aggregate aggregate -> {
        return Stream.concat(
                aggregate.keys().stream().map(given::get),
                aggregate.calls().stream().map(call -> of(call, given)))
            .toList();
      }
      case Window window -> window.calls().forEach(call -> columns.add(of(call.function(), given)));
      case Generate generate -> {
        columns.add(union(generate.arguments().stream().map(given::get)));
        columns.add(Set.of());
      }
      case Union _, IterativeDeepening _ -> {
        for (int column = width; column < given.size(); column++) {
          columns.set(
              column % width, union(Stream.of(columns.get(column % width), given.get(column))));
        }
      }
      default -> {}
    }
    return IntStream.range(0, width)
        .mapToObj(column -> column < columns.size() ? columns.get(column) : ANY)
        .toList();
  }

  private Set<Integer> stored(Scan scan, int position) {
    Table table = estimates.table(scan);
    if (position == Scan.HULL
        || (position >= 0 && position == Column.tiledAmong(table.columns()))) {
      return table.geometry().srids();
    } else if (position == Scan.ROW_ID || !holdsShapes(table.columns().get(position).type())) {
      return Set.of();
    }
    return TypeModifierText.parse(table.columns().get(position))
                instanceof TypeModifiers.Shape shape
            && shape.srid() > 0
        ? Set.of(shape.srid())
        : ANY;
  }

  private static Set<Integer> listed(Values values, int column) {
    Type type = values.types().get(column);
    if (!holdsShapes(type) || values.rows().size() == 0) {
      return Set.of();
    }
    return type.isSpatial() ? SridCheck.sridsOf(values.rows().column(column)) : ANY;
  }

  private static Set<Integer> of(AggregateCall call, List<Set<Integer>> columns) {
    return union(call.arguments().stream().map(columns::get));
  }

  private static Set<Integer> of(Expr expression, List<Set<Integer>> columns) {
    if (!holdsShapes(expression.type())) {
      return Set.of();
    }
    Set<Integer> srids =
        switch (expression) {
          case Expr.Input input -> columns.get(input.index());
          case Expr.Constant(Geometry shape, _) ->
              shape.isEmpty() ? Set.of() : Set.of(shape.getSRID());
          case Expr.Constant constant -> constant.value() == null ? Set.of() : ANY;
          case Expr.Call call -> ofCall(call, columns);
        };
    return expression.type() == Type.GEOGRAPHY
        ? union(srids.stream().map(srid -> Set.of(Geometries.geographySrid(srid))))
        : srids;
  }

  /** A function keeps the SRID of its shapes, is told one last, or reads it from its text. */
  private static Set<Integer> ofCall(Expr.Call call, List<Set<Integer>> columns) {
    List<Expr> arguments = call.arguments();
    boolean changes =
        Set.of("st_setsrid", "st_transform", TransformFunctions.WITH_ADDED_SYSTEMS)
            .contains(call.function());
    if (!changes && arguments.stream().anyMatch(argument -> holdsShapes(argument.type()))) {
      return union(arguments.stream().map(argument -> of(argument, columns)));
    } else if (arguments.isEmpty()) {
      return Set.of();
    } else if (arguments.getLast() instanceof Expr.Constant(Long srid, _)) {
      return Set.of(srid.intValue());
    }
    Type last = arguments.getLast().type();
    return last == Type.DOUBLE || last == Type.BOX2D ? Set.of(0) : ANY;
  }

  private static boolean holdsShapes(Type type) {
    return type.hasPlace() || (type.element() != null && type.element().isSpatial());
  }

  private static Set<Integer> union(Stream<Set<Integer>> sets) {
    return sets.flatMap(Set::stream).collect(Collectors.toSet());
  }
}

package org.geoquilt.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * A partial aggregation of a star of spatial joins that needs no joined rows (after Moerkotte and
 * Neumann, "Accelerating Queries with Group-By and Join by Groupjoin", 2011). Its groups are made
 * of the points alone. Its conditions compare a point's value with a shape's, and its aggregates
 * read either value, their sum or their difference. This is a view of a plan, and not a step in
 * one.
 *
 * @param geometry the scan's column with which every edge probes
 * @param keys expressions of the scan's columns
 */
public record GroupJoin(
    Scan scan, int geometry, List<Arm> arms, List<Expr> keys, List<Measure> measures) {
  private static final Set<String> FUNCTIONS = Set.of("count", "sum", "avg", "min", "max");
  private static final Map<String, String> MIRRORED =
      Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=", "=", "=");

  /** One edge of the star, with the values that are read of its side's outputs. */
  public record Arm(JoinEdge edge, List<Expr> values, List<Bound> bounds) {
    private int add(Expr value) {
      if (!values.contains(value)) {
        values.add(value);
      }
      return values.indexOf(value);
    }
  }

  /** A value of the point is an upper or a lower bound for one of the arm's values. */
  public record Bound(int value, Expr point, boolean isUpper, boolean isInclusive) {}

  /** One of an arm's values, by the positions of both. */
  public record ShapeValue(int arm, int value) {}

  /**
   * An aggregate. For {@code count(*)}, the last three components are null.
   *
   * @param point the term that reads the scan's columns, or null
   * @param shape the term that reads a side, or null
   * @param operation if there are both terms, their sum or difference, with the point's as column 0
   */
  public record Measure(AggregateCall call, Expr point, ShapeValue shape, Expr.Call operation) {
    /** Returns 1 or -1 for column 0 or 1 of the operation. */
    public int sign(int column) {
      return operation != null
              && operation.function().equals("-")
              && operation.arguments().getLast().inputs().get(column)
          ? -1
          : 1;
    }
  }

  /** Returns nothing unless the plan aggregates a projection of a filter of such a star. */
  public static Optional<GroupJoin> of(PartialAggregate plan) {
    List<JoinEdge> edges = new ArrayList<>();
    Plan below = joinsBelow(plan);
    while (below instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      edges.addFirst(edge);
      below = input;
    }
    return below instanceof Scan scan
            && !edges.isEmpty()
            && edges.getFirst().probe().geometry() instanceof Expr.Input(int geometry, _)
        ? new Matcher(scan, geometry).match(plan, edges)
        : Optional.empty();
  }

  /** Returns the plan's input, less one projection and one filter. */
  private static Plan joinsBelow(PartialAggregate plan) {
    Plan rows = belowProjection(plan);
    return rows instanceof Filter filter ? filter.input() : rows;
  }

  private static Plan belowProjection(PartialAggregate plan) {
    return plan.input() instanceof Project project ? project.input() : plan.input();
  }

  /** Its methods return false, or null, for anything that a group join cannot compute. */
  private static final class Matcher {
    private final Scan scan;
    private final int geometry;
    private final List<Arm> arms = new ArrayList<>();

    /** Where each arm's outputs start among the joined columns. */
    private final List<Integer> starts = new ArrayList<>();

    private int width;

    Matcher(Scan scan, int geometry) {
      this.scan = scan;
      this.geometry = geometry;
      width = scan.types().size();
    }

    Optional<GroupJoin> match(PartialAggregate plan, List<JoinEdge> edges) {
      for (JoinEdge edge : edges) {
        if (!addArm(edge)) {
          return Optional.empty();
        }
      }
      if (belowProjection(plan) instanceof Filter filter
          && !addBounds(filter.condition(), this::isInner)) {
        return Optional.empty();
      }
      List<Expr> columns =
          plan.input() instanceof Project project
              ? project.expressions()
              : PlanBuilder.columns(plan.input());
      List<Expr> keys = plan.keys().stream().map(columns::get).toList();
      List<Measure> measures = plan.calls().stream().map(call -> measure(call, columns)).toList();
      return measures.stream().allMatch(Objects::nonNull)
              && keys.stream()
                  .allMatch(key -> readsOnlyPoints(key) && PreAggregate.canBeKey(key.type()))
          ? Optional.of(new GroupJoin(scan, geometry, arms, keys, measures))
          : Optional.empty();
    }

    private boolean isInner(int arm) {
      return arms.get(arm).edge.kind() == JoinKind.INNER;
    }

    private boolean addArm(JoinEdge edge) {
      int arm = arms.size();
      arms.add(new Arm(edge, new ArrayList<>(), new ArrayList<>()));
      starts.add(width);
      width += edge.addedTypes().size();
      return edge.probesWith(geometry)
          && edge.findsIndexedMatchesAtPoints()
          && !edge.atReferencePoint()
          && ((JoinSide.IndexedSide) edge.side()).edges().isEmpty()
          && edge.side().outputs().stream().allMatch(Determinism::canMove)
          && addBounds(edge.residual(), isInner(arm) ? this::isInner : other -> other == arm);
    }

    private boolean addBounds(Expr condition, IntPredicate mayBound) {
      for (Expr term : condition.conjuncts()) {
        if (!(term instanceof Expr.Call(String operator, List<Expr> operands, _))
            || !MIRRORED.containsKey(operator)
            || !areOnOneScale(operands.getFirst().type(), operands.getLast().type())) {
          return false;
        }
        int pointAt = isNumberOfPoint(operands.getFirst()) ? 0 : 1;
        Expr point = operands.get(pointAt);
        ShapeValue shape = shapeValue(operands.get(1 - pointAt), mayBound);
        if (shape == null || !isNumberOfPoint(point)) {
          return false;
        }
        String shapeFirst = pointAt == 0 ? MIRRORED.get(operator) : operator;
        for (boolean isUpper : List.of(true, false)) {
          if (!shapeFirst.startsWith(isUpper ? ">" : "<")) {
            arms.get(shape.arm)
                .bounds
                .add(new Bound(shape.value, point, isUpper, operator.endsWith("=")));
          }
        }
      }
      return true;
    }

    private static boolean areOnOneScale(Type first, Type second) {
      return first == second || (first.isInteger() && second.isInteger());
    }

    private Measure measure(AggregateCall call, List<Expr> columns) {
      if (!FUNCTIONS.contains(call.function())
          || call.distinct()
          || call.filter() >= 0
          || !call.order().isEmpty()
          || call.arguments().size() > 1) {
        return null;
      } else if (call.arguments().isEmpty()) {
        return new Measure(call, null, null, null);
      }
      Expr argument = columns.get(call.arguments().getFirst());
      if (isNumberOfPoint(argument)) {
        return new Measure(call, argument, null, null);
      }
      ShapeValue shape = shapeValue(argument, this::isInner);
      return shape != null ? new Measure(call, null, shape, null) : measureOfBoth(call, argument);
    }

    private Measure measureOfBoth(AggregateCall call, Expr argument) {
      if (!(argument instanceof Expr.Call(String operator, List<Expr> terms, Type type))
          || !(operator.equals("+") || operator.equals("-"))
          || terms.size() != 2
          || type.storage() != Type.Storage.LONG) {
        return null;
      }
      int pointAt = isNumberOfPoint(terms.getFirst()) ? 0 : 1;
      ShapeValue shape = shapeValue(terms.get(1 - pointAt), this::isInner);
      List<Expr> operands =
          List.of(
              new Expr.Input(pointAt, terms.getFirst().type()),
              new Expr.Input(1 - pointAt, terms.getLast().type()));
      return shape == null || !isNumberOfPoint(terms.get(pointAt))
          ? null
          : new Measure(call, terms.get(pointAt), shape, new Expr.Call(operator, operands, type));
    }

    private boolean isNumberOfPoint(Expr value) {
      return value.type().storage() == Type.Storage.LONG && readsOnlyPoints(value);
    }

    private boolean readsOnlyPoints(Expr value) {
      return value.inputs().length() <= scan.types().size() && Determinism.canMove(value);
    }

    private ShapeValue shapeValue(Expr value, IntPredicate mayRead) {
      BitSet read = value.inputs();
      for (int arm = 0; arm < arms.size(); arm++) {
        int start = starts.get(arm);
        if (mayRead.test(arm)
            && read.nextSetBit(0) >= start
            && read.length() <= start + arms.get(arm).edge.side().outputs().size()
            && value.type().storage() == Type.Storage.LONG
            && Determinism.canMove(value)) {
          return new ShapeValue(arm, arms.get(arm).add(value.renumber(column -> column - start)));
        }
      }
      return null;
    }
  }
}

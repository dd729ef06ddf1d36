package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.expression.DeferredErrors;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/**
 * Eager aggregation: adds points up before they are joined, where a grouping cannot tell apart
 * those that are joined to the same values (after Yan and Larson, "Eager Aggregation and Lazy
 * Aggregation", 1995). The joins then see one row for each place in which there are points, instead
 * of one for each point.
 */
public final class EagerAggregation {
  /** The keys of the points may have so many combinations. With more, few points share a class. */
  private static final int MOST_KEYS = 1 << 14;

  /** A set of so many values is a bitmap of 8 KiB if they are dense. */
  private static final int MOST_DISTINCT_VALUES = 1 << 16;

  private final CardinalityEstimator estimates;
  private final Scan scan;
  private final int geometry;
  private final List<JoinEdge> edges;
  private final Expr condition;

  /** What the grouping reads, in terms of the joins' columns. */
  private final List<Expr> columns;

  /** The scan's columns that are read above the joins, and so divide the points' classes. */
  private final BitSet keys = new BitSet();

  private EagerAggregation(
      CardinalityEstimator estimates,
      Scan scan,
      int geometry,
      List<JoinEdge> edges,
      Expr condition,
      List<Expr> columns) {
    this.estimates = estimates;
    this.scan = scan;
    this.geometry = geometry;
    this.edges = edges;
    this.condition = condition;
    this.columns = columns;
  }

  public static Plan rewrite(Plan plan, CardinalityEstimator estimates) {
    Plan below = plan.mapInputs(input -> rewrite(input, estimates));
    if (!(below instanceof Aggregate grouping)) {
      return below;
    }
    List<Plan> branches = branches(grouping.input());
    return over(branches.getFirst(), estimates)
        .flatMap(joins -> joins.preAggregate(grouping, branches.subList(1, branches.size())))
        .orElse(below);
  }

  /** An outer join has become a union, whose first branch has the pairs. */
  private static List<Plan> branches(Plan rows) {
    ProjectionChain read = ProjectionChain.of(rows);
    return read.input() instanceof Union(List<Plan> inputs)
        ? inputs.stream().map(input -> PlanBuilder.project(input, read.columns())).toList()
        : List.of(rows);
  }

  /** Nothing unless the plan is a projection of a filter of edges from a table of points. */
  private static Optional<EagerAggregation> over(Plan rows, CardinalityEstimator estimates) {
    ProjectionChain read = ProjectionChain.of(rows);
    Plan plan = read.input();
    Expr condition = Expr.TRUE;
    if (plan instanceof Filter filter) {
      condition = filter.condition();
      plan = filter.input();
    }
    List<JoinEdge> edges = new ArrayList<>();
    while (plan instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      edges.addFirst(edge);
      plan = input;
    }
    if (edges.isEmpty() || !(plan instanceof Scan scan)) {
      return Optional.empty();
    }
    Table table = estimates.table(scan);

    int tiled = scan.columns().indexOf(Column.tiledAmong(table.columns()));
    // Whether another column has points is found for each chunk of its secondary index.
    int geometry =
        edges.getFirst().probe().geometry() instanceof Expr.Input(int column, _) ? column : tiled;
    return geometry >= 0 && (geometry != tiled || table.geometry().isMostlyPoints())
        ? Optional.of(
            new EagerAggregation(estimates, scan, geometry, edges, condition, read.columns()))
        : Optional.empty();
  }

  private Optional<Plan> preAggregate(Aggregate grouping, List<Plan> otherBranches) {
    PreAggregatedCalls calls = new PreAggregatedCalls(grouping.input().types(), new Reads());
    findKeys(grouping, calls);
    if (!keysAreFew()
        || edges.stream().noneMatch(JoinEdge::findsIndexedMatchesAtPoints)
        || !edges.stream().allMatch(this::treatsPointsAlike)
        || !isSameInClass(condition)
        || !grouping.keys().stream().map(columns::get).allMatch(this::isSameInClass)) {
      return Optional.empty();
    }
    List<Optional<AggregateCall>> late = grouping.calls().stream().map(calls::late).toList();
    if (late.contains(Optional.empty())) {
      return Optional.empty();
    }
    List<Plan> branches =
        new ArrayList<>(
            List.of(joined(calls.over(scan, geometry, keys.stream().boxed().toList(), columns))));
    for (Plan other : otherBranches) {
      Optional<List<Expr>> states = calls.statesOfOne(ProjectionChain.of(other).columns());
      if (states.isEmpty()) {
        return Optional.empty();
      }
      branches.add(
          new Project(other, PlanBuilder.concat(PlanBuilder.columns(other), states.get())));
    }
    Plan rows = branches.size() == 1 ? branches.getFirst() : new Union(branches);
    return Optional.of(
        new Aggregate(rows, grouping.keys(), late.stream().map(Optional::orElseThrow).toList()));
  }

  private void findKeys(Aggregate grouping, PreAggregatedCalls calls) {
    keys.or(condition.inputs());
    edges.forEach(edge -> keys.or(edge.residual().inputs()));
    grouping.keys().forEach(key -> keys.or(columns.get(key).inputs()));
    for (AggregateCall call : grouping.calls()) {
      if (!calls.canBeEarly(call)) {
        call.columns().forEach(column -> keys.or(columns.get(column).inputs()));
      }
    }
    keys.clear(scan.types().size(), Math.max(scan.types().size(), keys.length()));
  }

  private boolean keysAreFew() {
    return keys.stream().allMatch(key -> PreAggregate.canBeKey(scan.types().get(key)))
        && haveFewValues(keys, MOST_KEYS);
  }

  /** Whether the statistics allow that these columns of the scan have only so many combinations. */
  private boolean haveFewValues(BitSet some, int combinations) {
    long each = (long) Math.pow(combinations, 1.0 / Math.max(1, some.cardinality()));
    return some.stream()
        .noneMatch(
            column ->
                scan.columns().get(column) == Scan.ROW_ID
                    || scan.types().get(column).isSpatial()
                    || estimates.hasMoreValues(scan, column, each));
  }

  private boolean treatsPointsAlike(JoinEdge edge) {
    JoinOperand probe = edge.probe();
    return isSameInClass(edge.residual())
        && !edge.atReferencePoint()
        && (edge.probesWith(geometry)
            ? edge.findsIndexedMatchesAtPoints() || isWindow(edge)
            : isSameInClass(probe.geometry()))
        && (probe.distance() == null || isSameInClass(probe.distance()));
  }

  /** Whether the edge keeps the points in one shape, which a scan can select exactly. */
  private static boolean isWindow(JoinEdge edge) {
    return edge.needsMatch()
        && edge.probe().distance() == null
        && edge.side() instanceof JoinSide.BroadcastSide side
        && ProjectionChain.of(side.rows()).input() instanceof Values values
        && values.rows().size() == 1;
  }

  private boolean isSameInClass(Expr expression) {
    BitSet read = expression.inputs().get(0, scan.types().size());
    read.andNot(keys);
    return read.isEmpty() && Determinism.canMove(expression);
  }

  private final class Reads implements PreAggregatedCalls.Columns {
    @Override
    public boolean readsPoints(int column) {
      return !columns.get(column).inputs().get(0, scan.types().size()).isEmpty();
    }

    @Override
    public boolean readsOnlyPoints(int column) {
      Expr expression = columns.get(column);
      return expression.inputs().length() <= scan.types().size() && Determinism.canMove(expression);
    }

    @Override
    public boolean isSameInClass(int column) {
      return EagerAggregation.this.isSameInClass(columns.get(column));
    }

    @Override
    public boolean hasFewValues(int column) {
      return readsOnlyPoints(column)
          && haveFewValues(columns.get(column).inputs(), MOST_DISTINCT_VALUES);
    }
  }

  /** The grouping's columns, with the rows' states after them. */
  private Plan joined(PreAggregate points) {
    int width = scan.types().size();
    int added = points.types().size() - width;
    IntUnaryOperator moved = column -> column < width ? column : column + added;
    Plan joined =
        PlanBuilder.spatialJoins(points, edges.stream().map(edge -> edge.renumber(moved)).toList());
    List<Expr> own = PlanBuilder.columns(points);
    List<Expr> row = new ArrayList<>();
    for (Expr column : columns) {
      row.add(
          isSameInClass(column) ? column.renumber(moved) : new Expr.Constant(null, column.type()));
    }
    row.addAll(own.subList(width, width + points.stateTypes().size()));
    if (points.mayFail()) {
      row.set(columns.size(), DeferredErrors.unless(own.getLast(), own.get(width)));
    }
    return new Project(PlanBuilder.filter(joined, List.of(condition.renumber(moved))), row);
  }
}

package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.analyzer.GroupingSets;
import org.geoquilt.sql.decorrelation.Correlation;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.decorrelation.UnrepeatableOuterException;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.TableName;

/**
 * Bottom-up translation of the relational operators of one query or subquery into a typed plan.
 *
 * @param captured how to refer to the values that it reads from the enclosing query
 * @param repeatable whether the plan may run twice and must give the same rows, so that no LIMIT
 *     may take whichever rows arrive first
 * @param discreet whether the logical order must tell no place; see {@link GroupOrder}
 */
public record RelationTranslator(
    Bindings bindings,
    List<Expr> captured,
    boolean repeatable,
    boolean discreet,
    NameCollation collation,
    ArrayBounds bounds) {
  /** For a whole statement. Which rows a change picks, and what it assigns, must tell no place. */
  public RelationTranslator(Bindings bindings) {
    this(
        bindings,
        List.of(),
        false,
        bindings.recheckMarks().isPresent(),
        new NameCollation(bindings),
        new ArrayBounds(bindings));
  }

  /** A query's rows, in the order that it promises, with no column of unknown type. */
  public Plan result(RelNode node) {
    Plan rows = typed(node, promise(node) == OrderPromise.NEEDS_SORT).sorted();
    if (bindings.mustHideOrderOf(rows)) {
      return RowScope.typed(discreetly().untyped(node, true));
    }
    // A LIMIT still takes any rows, and groups need no first rows, so only the result is sorted.
    return bindings.sendsRows() && PlaceExposure.orderTellsPlaces(rows, bindings)
        ? RowScope.typed(untyped(node, true))
        : rows;
  }

  /** If the result is a Project, its literals may still be of unknown type. */
  public Plan untyped(RelNode node) {
    return untyped(node, false);
  }

  private Plan untyped(RelNode node, boolean sorted) {
    if (node instanceof LogicalProject project
        && project.getInput() instanceof LogicalSort sort
        && project.getProjects().stream().allMatch(RexInputRef.class::isInstance)) {
      // Such a projection drops the sort keys that are not in the select list.
      Project top = asProject(untyped(sort, sorted));
      return PlanBuilder.project(
          top.input(),
          project.getProjects().stream()
              .map(item -> top.expressions().get(((RexInputRef) item).getIndex()))
              .toList());
    }
    return sorted ? SortTranslator.inLogicalOrder(this, node) : translate(node, false).plan();
  }

  /** A plan with each value converted, given the position of its column. INSERT needs this. */
  public Plan converted(RelNode node, BiFunction<Integer, Expr, Expr> conversion) {
    Plan rows = convertedRows(node, conversion, false);
    if (bindings.mustHideOrderOf(rows)) {
      rows = discreetly().convertedRows(node, conversion, true);
    }
    List<Type> types = rows.types();
    for (int column = 0; column < node.getRowType().getFieldCount(); column++) {
      bounds.checkStored(node, column, types.get(column));
    }
    return rows;
  }

  /**
   * The same, with only the logically first of the rows that have one value in the first column.
   */
  public Plan firstOfEach(RelNode node, BiFunction<Integer, Expr, Expr> conversion) {
    OrderedPlan rows = translate(node, true);
    Plan converted =
        convert(
            rows.plan(), (at, value) -> at < rows.width() ? conversion.apply(at, value) : value);
    return PlanBuilder.project(
        PlanBuilder.onePerKey(converted, 0, rows.order()), rows.with(converted).columns());
  }

  /** Converts the values of a VALUES whose rows need no translation. */
  public static Plan converted(List<List<Expr>> rows, BiFunction<Integer, Expr, Expr> conversion) {
    return new ValuesTranslator(
            rows.stream().map(row -> new Project(Values.ONE_EMPTY_ROW, row)).toList())
        .converted(conversion);
  }

  private Plan convertedRows(
      RelNode node, BiFunction<Integer, Expr, Expr> conversion, boolean sorted) {
    return ValuesTranslator.isOne(node)
        ? values((LogicalProject) node).converted(conversion)
        : convert(untyped(node, sorted), conversion);
  }

  /** Whether a column of a {@link #result} has the collation "C", if its type has any. */
  public boolean isCollated(RelNode node, int column) {
    return collation.isName(node, column);
  }

  /** Refuses a column of a {@link #result} that a client would be shown wrongly. */
  public void requirePrintable(RelNode node, int column) {
    bounds.checkPrinted(node, column);
  }

  /** Whether its select list has a function that repeats or drops rows, such as unnest. */
  public static boolean selectsSets(RelNode node) {
    return node instanceof LogicalProject project
        && !OpaqueCalls.find(project.getProjects(), SetFunctionTranslator::isOne).isEmpty();
  }

  /** Whether its select list has a window function. */
  public static boolean selectsWindows(RelNode node) {
    return node instanceof LogicalProject project
        && !OpaqueCalls.find(project.getProjects(), CallMeaning.Windowed.class::isInstance)
            .isEmpty();
  }

  /** Whether its select list is computed from groups. */
  public static boolean selectsAggregates(RelNode node) {
    return (node instanceof LogicalProject project ? project.getInput() : node)
        instanceof GroupingSets;
  }

  static Plan convert(Plan plan, BiFunction<Integer, Expr, Expr> conversion) {
    Project top = asProject(plan);
    List<Expr> values = top.expressions();
    return PlanBuilder.project(
        top.input(),
        PlanBuilder.positions(0, values.size()).stream()
            .map(i -> conversion.apply(i, values.get(i)))
            .toList());
  }

  private static Project asProject(Plan plan) {
    return plan instanceof Project project ? project : new Project(plan, PlanBuilder.columns(plan));
  }

  OrderPromise promise(RelNode node) {
    return OrderPromise.of(node, bindings);
  }

  /** For a subquery, which refers in this way to the values that it reads. */
  RelationTranslator capturing(List<Expr> references) {
    return new RelationTranslator(bindings, references, repeatable, discreet, collation, bounds);
  }

  /** The same, given those values as this operator has them. */
  RelationTranslator capturing(List<Expr> references, List<RexNode> values) {
    return new RelationTranslator(
        bindings,
        references,
        repeatable,
        discreet,
        collation.capturing(values),
        bounds.capturing(collation.operator(), values));
  }

  /** For the expressions of this operator. */
  RelationTranslator at(RelNode node) {
    return new RelationTranslator(
        bindings, captured, repeatable, discreet, collation.at(node), bounds);
  }

  /** For a view's query, which has no name of this statement in scope, and may be read again. */
  RelationTranslator inView(Bindings view) {
    return new RelationTranslator(
        view, List.of(), true, discreet, collation.inView(view), bounds.inView(view));
  }

  /** Values of this query's row, for a subquery to read. */
  Correlation correlation(List<Expr> values) {
    return new Correlation(values, repeatable);
  }

  RelationTranslator repeatableIf(boolean runsTwice) {
    return new RelationTranslator(
        bindings, captured, repeatable || runsTwice, discreet, collation, bounds);
  }

  /** For a query in which nothing may pick or number rows by their places. */
  RelationTranslator discreetly() {
    return new RelationTranslator(bindings, captured, true, true, collation, bounds);
  }

  OrderedPlan typed(RelNode node, boolean ordered) {
    return translate(node, ordered).typed();
  }

  /** The relation; and its logical order, if {@code ordered} asks for it. */
  OrderedPlan translate(RelNode node, boolean ordered) {
    OrderedPlan rows;
    try {
      rows = at(node).operator(node, ordered);
    } catch (UnrepeatableOuterException _) {
      rows = at(node).repeatableIf(true).operator(node, ordered);
    }
    bounds.checkRows(node, rows);
    return rows;
  }

  private OrderedPlan operator(RelNode node, boolean ordered) {
    return switch (node) {
      case TableScan scan -> table(scan, ordered);
      case LogicalValues _ -> OrderedPlan.unordered(Values.ONE_EMPTY_ROW);
      case LogicalProject project when ValuesTranslator.isOne(project) ->
          values(project).withCommonTypes(ordered);
      case LogicalProject project -> SelectList.over(this, project, ordered).translate();
      case LogicalFilter mark
          when OpaqueCalls.meaning(mark.getCondition()) instanceof CallMeaning.WithUse use ->
          withQuery(mark.getInput(), use, ordered);
      case LogicalFilter filter ->
          where(filter.getInput(), OpaqueCalls.conjuncts(filter.getCondition()), ordered);
      case LogicalJoin join ->
          new JoinTranslator(this, new VolatileTerms(bindings).fromOn(join)).translate(ordered);
      case GroupingSets groups -> AggregateTranslator.translate(this, groups, ordered);
      case LogicalSort sort -> new SortTranslator(this, sort).translate(ordered);
      case SetOp sets -> SetOperationTranslator.translate(this, sets, ordered);
      default -> throw SqlException.unsupported("the operator " + node.getRelTypeName());
    };
  }

  /** With no outer values in sight, a volatile call is not tied to the row of a subquery's user. */
  private OrderedPlan withQuery(RelNode query, CallMeaning.WithUse use, boolean ordered) {
    boolean usedAgain = use.usedAgain().getAsBoolean();
    OrderedPlan rows =
        capturing(use.drawnOnce() ? List.of() : captured)
            .repeatableIf(usedAgain || bindings.iterates())
            .typed(query, ordered);
    Plan plan = PlanLimits.checked(rows.plan());
    if (usedAgain && !Determinism.isDeterministic(plan) && !isIdempotent(plan)) {
      throw SqlException.unsupported(
          "using twice a WITH query that calls a function like random()");
    }
    return rows.with(plan);
  }

  private boolean isIdempotent(Plan plan) {
    return ExpressionExtractor.expressions(plan)
        .flatMap(ExpressionExtractor::parts)
        .allMatch(
            part ->
                !(part instanceof Expr.Call call)
                    || !new CallMeaning.Function(call.function()).isVolatile()
                    || bindings.isIdempotent(call));
  }

  /** A lateral relation may fail for a row that WHERE drops, so it is never given one. */
  private OrderedPlan where(RelNode from, List<RexNode> terms, boolean ordered) {
    List<RexNode> remaining = new ArrayList<>(terms);
    VolatileTerms samples = new VolatileTerms(bindings);
    RelNode sampled = samples.fromWhere(from, remaining);
    OrderedPlan input =
        typed(
            sampled instanceof LogicalJoin join
                ? JoinTranslator.filteringLeft(join, remaining)
                : sampled,
            ordered);
    bindings.recheckMarks().ifPresent(marks -> marks.noteWhere(terms, input.plan()));
    Plan rows = samples.fromMergedQuery(from, input.plan(), remaining, this::filter);
    return OrderedPlan.project(
        filter(rows, PlanBuilder.columns(rows), remaining), input.columns(), input.order());
  }

  private Plan filter(Plan rows, List<Expr> columns, List<RexNode> terms) {
    RowScope row = new RowScope(rows, columns, captured, List.of());
    new SubqueryTranslator(new ExpressionTranslator(this, row)).filter(terms, "WHERE");
    return row.plan();
  }

  private OrderedPlan table(TableScan scan, boolean ordered) {
    TableName table = nameOf(scan);
    Optional<ViewQuery> view = bindings.view(table);
    if (view.isPresent()) {
      return view.get().asTable(this, ordered, bindings.enterView(table, scan));
    }
    Plan rows = bindings.permittedRows(table, scan);
    int width = PlanBuilder.width(rows);
    return new OrderedPlan(
        rows, width, SortKey.ascending(ordered ? List.of(width - 1) : List.of()));
  }

  static TableName nameOf(TableScan scan) {
    return TableName.ofKey(scan.getTable().getQualifiedName().getLast());
  }

  private ValuesTranslator values(LogicalProject project) {
    if (!(project.getInput() instanceof LogicalValues)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in VALUES");
    }
    return ValuesTranslator.of(project.getProjects(), at(project));
  }

  public static boolean isSetFunction(String name) {
    return SetFunctionTranslator.isOne(new CallMeaning.Function(name));
  }
}

package org.geoquilt.sql.translator;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.apache.calcite.plan.RelOptUtil.InputFinder;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Translates DISTINCT ON, ORDER BY, OFFSET and LIMIT.
 *
 * <p>Which rows a limit keeps is settled here, before any rule can copy the plan: the ties of ORDER
 * BY are always broken by the input's logical order. So a top-N or a search for the nearest rows
 * keeps the same rows in every copy, whatever columns that copy is left with. Only a LIMIT without
 * ORDER BY or OFFSET, in a plan that runs once, takes the rows that arrive first.
 */
record SortTranslator(RelationTranslator relations, LogicalSort node) {
  /**
   * The rows that a limit keeps come to one node, so more of them meet their subqueries before it.
   */
  private static final long MOST_ROWS_LIMITED_FIRST = 20_000;

  /** Such rows also lose their join indexes, so only a few go first whatever their table's size. */
  private static final long FEW_ROWS = 100;

  /** A row that has left its worker costs a join up to so many stored ones. */
  private static final long COST_OF_A_MOVED_ROW = 25;

  /** Returns a query's rows as if it ended in an ORDER BY of its {@link DiscreetOrder}. */
  static Plan inLogicalOrder(RelationTranslator relations, RelNode query) {
    OrderedPlan untyped = relations.translate(query, true);
    OrderedPlan rows = untyped.typed();
    List<SortKey> order = DiscreetOrder.of(rows, query, relations.bindings());
    boolean isSorted =
        order.isEmpty()
            || (order.equals(rows.order())
                && query instanceof LogicalSort sort
                && !sort.getCollation().getFieldCollations().isEmpty());
    return PlanBuilder.project(
        isSorted
            ? rows.plan()
            : sorted(SelectList.callsSequences(query), rows.plan(), order, Long.MAX_VALUE),
        withLiterals(untyped, rows.columns(), List.of()));
  }

  OrderedPlan translate(boolean ordered) {
    long offset = amount(node.offset, "OFFSET", 0);
    long count = amount(node.fetch, "LIMIT", Long.MAX_VALUE);
    boolean limited = offset > 0 || count < Long.MAX_VALUE;
    boolean picksInOrder = limited && mustPickInOrder();
    boolean needsOrder =
        ordered || picksInOrder || (limited && (relations.repeatable() || mayHaveTies()));
    long wanted = LongMath.saturatedAdd(offset, count);
    OrderedPlan untyped;
    if (!distinctOn().isEmpty()) {
      untyped = distinct();
    } else if (postponesSubqueries(wanted)) {
      untyped = limitedFirst(wanted, needsOrder);
    } else {
      untyped = relations.translate(node.getInput(), needsOrder);
    }
    if (limited
        && !picksInOrder
        && relations.discreet()
        && relations.bindings().mayFollowPlaces(untyped.plan())) {
      return new SortTranslator(relations.discreetly(), node).translate(ordered);
    }
    OrderedPlan input = untyped.typed();
    List<SortKey> order =
        SortKey.firstOfEach(
            PlanBuilder.concat(orderingKeys(input), needsOrder ? input.order() : List.of()));
    boolean sorts = !order.isEmpty() && (!keys().isEmpty() || picksInOrder);
    boolean listComesLast =
        SelectList.callsSequences(node.getInput())
            || (keys().isEmpty() && relations.captured().isEmpty());
    Plan plan = sorts ? sorted(listComesLast, input.plan(), order, wanted) : input.plan();
    if (limited && offset == 0 && plan instanceof Project && Determinism.callsSequences(plan)) {
      // In a correlated subquery a limit becomes a filter, whose dropped rows must draw nothing.
      plan = plan.mapInputs(rows -> new Limit(rows, 0, count));
    } else if (limited) {
      plan = new Limit(plan, offset, count);
    } else if (node.offset != null && relations.captured().isEmpty()) {
      plan = new Fence(plan);
    }
    return OrderedPlan.project(
        plan, withLiterals(untyped, input.columns(), keys()), ordered ? order : List.of());
  }

  /**
   * PostgreSQL calls the sequence functions of a select list after the sort, unless they are keys.
   * Without ORDER BY, it computes none of the list for rows beyond the limit.
   */
  private static Plan sorted(boolean listComesLast, Plan rows, List<SortKey> order, long limit) {
    if (!(rows instanceof Project(Plan source, List<Expr> items) && listComesLast)) {
      return new Sort(rows, order, limit);
    }
    List<Integer> keys = order.stream().map(SortKey::column).distinct().toList();
    Plan keyed = PlanBuilder.append(source, keys.stream().map(items::get).toList());
    IntUnaryOperator moved = column -> PlanBuilder.width(source) + keys.indexOf(column);
    List<Expr> later = new ArrayList<>(items);
    keys.forEach(key -> later.set(key, PlanBuilder.columns(keyed).get(moved.applyAsInt(key))));
    return new Project(
        new Sort(
            keyed,
            order.stream().map(key -> key.on(moved.applyAsInt(key.column()))).toList(),
            limit),
        later);
  }

  /** A literal that is no sort key is left without a type, for INSERT to give it its column's. */
  private static List<Expr> withLiterals(
      OrderedPlan untyped, List<Expr> columns, List<SortKey> keys) {
    List<Expr> values = new ArrayList<>(columns);
    if (untyped.plan() instanceof Project project) {
      for (int column = 0; column < values.size(); column++) {
        if (project.expressions().get(column) instanceof Expr.Constant literal
            && literal.type() == Type.UNKNOWN) {
          values.set(column, literal);
        }
      }
      keys.forEach(key -> values.set(key.column(), columns.get(key.column())));
    }
    return values;
  }

  /**
   * Whether a limit must go by its input's logical order. Otherwise it takes the rows that arrive
   * first, and so need not see the rest. An OFFSET asks for a page, which must fit the others.
   */
  private boolean mustPickInOrder() {
    boolean isCorrelated = !relations.captured().isEmpty();
    return switch (relations.promise(node.getInput())) {
      case NONE ->
          relations.repeatable() || (keys().isEmpty() && (isCorrelated || node.offset != null));
      case NEEDS_SORT -> true;
      // These arrive in their logical order, and a series may be too long to sort.
      case KEPT -> isCorrelated || (relations.repeatable() && relations.discreet());
    };
  }

  private boolean mayHaveTies() {
    return distinctOn().isEmpty() && !keys().isEmpty();
  }

  /** As in PostgreSQL, a subquery of the select list runs only for the rows that a limit keeps. */
  private boolean postponesSubqueries(long wanted) {
    if (wanted > MOST_ROWS_LIMITED_FIRST
        || !relations.captured().isEmpty()
        || !(node.getInput() instanceof LogicalProject list)
        || RelationTranslator.selectsSets(list)
        || SelectList.callsSequences(list)) {
      return false;
    }
    List<RexNode> later = new ArrayList<>(list.getProjects());
    later.removeAll(keys().stream().map(key -> list.getProjects().get(key.column())).toList());
    return later.stream()
        .anyMatch(item -> OpaqueCalls.hasSubquery(item) && !InputFinder.bits(item).isEmpty());
  }

  /** The select list of at least the first rows, which have lost their order on the way. */
  private OrderedPlan limitedFirst(long wanted, boolean ordered) {
    LogicalProject list = (LogicalProject) node.getInput();
    SelectList items = SelectList.over(relations.at(list), list, ordered);
    RowScope row = items.expressions().row();
    if (wanted > FEW_ROWS
        && wanted * COST_OF_A_MOVED_ROW > relations.bindings().largestTable(row.plan())) {
      return items.translate();
    }
    items.addWindows();
    List<SortKey> order =
        SortKey.firstOfEach(
            PlanBuilder.concat(keysAmong(items), ordered ? row.order() : List.of()));
    Plan rows = order.isEmpty() ? row.plan() : new Sort(row.plan(), order, wanted);
    row.advance(new Limit(rows, 0, wanted));
    return items.translate();
  }

  /** Computes the items that are sort keys, and returns the keys over the columns of the row. */
  private List<SortKey> keysAmong(SelectList items) {
    return keys().stream().map(key -> key.on(items.add(key.column()))).toList();
  }

  private OrderedPlan distinct() {
    if (!postponesSets()) {
      OrderedPlan input = relations.typed(node.getInput(), true);
      return input.with(firstOfEach(input.plan(), IntUnaryOperator.identity(), input.order()));
    }
    SelectList items = SelectList.over(relations, (LogicalProject) node.getInput(), true);
    items.addWindows();
    Map<Integer, Integer> columns = new HashMap<>();
    keys().forEach(key -> columns.computeIfAbsent(key.column(), items::add));
    RowScope row = items.expressions().row();
    row.advance(firstOfEach(row.plan(), columns::get, row.order()));
    return items.translate().typed();
  }

  /** Given an ORDER BY that needs none of them, PostgreSQL calls set-returning functions last. */
  private boolean postponesSets() {
    List<RexNode> items = ((LogicalProject) node.getInput()).getProjects();
    return RelationTranslator.selectsSets(node.getInput())
        && keys().size() > distinctOn().size()
        && keys().stream()
            .allMatch(
                key ->
                    OpaqueCalls.count(items.get(key.column()), SetFunctionTranslator::isOne) == 0);
  }

  /** The rows that DISTINCT ON keeps, given where each item of the select list is among them. */
  private Plan firstOfEach(Plan rows, IntUnaryOperator column, List<SortKey> tieBreaks) {
    List<SortKey> order =
        keys().stream().map(key -> key.on(column.applyAsInt(key.column()))).toList();
    Plan numbered =
        PlanBuilder.numbered(
            rows, distinctOn().stream().map(column::applyAsInt).toList(), order, tieBreaks);
    return new Filter(
        numbered, Expressions.call("=", PlanBuilder.lastColumn(numbered), PlanBuilder.bigint(1)));
  }

  private List<SortKey> keys() {
    return node.getCollation().getFieldCollations().stream().map(SortTranslator::key).toList();
  }

  /** DISTINCT ON sorts by its keys unasked. Those that come from a shape would tell places. */
  private List<SortKey> orderingKeys(OrderedPlan input) {
    if (!relations.discreet() || distinctOn().isEmpty()) {
      return keys();
    }
    List<Boolean> placed = GroupOrder.fromShapes(input.plan());
    return keys().stream()
        .filter(key -> !(isDistinctOn(key.column()) && placed.get(key.column())))
        .toList();
  }

  private List<Integer> distinctOn() {
    return keys().stream().map(SortKey::column).filter(this::isDistinctOn).toList();
  }

  private static SortKey key(RelFieldCollation field) {
    return new SortKey(
        field.getFieldIndex(),
        field.getDirection().isDescending(),
        field.nullDirection == RelFieldCollation.NullDirection.FIRST);
  }

  private boolean isDistinctOn(int column) {
    return node.getInput() instanceof LogicalProject project
        && OpaqueCalls.meaning(project.getProjects().get(column)) instanceof CallMeaning.DistinctOn;
  }

  private long amount(RexNode written, String clause, long otherwise) {
    if (written == null) {
      return otherwise;
    }
    Expr given =
        new ExpressionTranslator(
                relations, RowScope.over(Values.ONE_EMPTY_ROW, relations.captured()))
            .translate(written);
    Expr typed = Expressions.assign(given, new Column(clause, Type.BIGINT));
    Long amount = (Long) relations.bindings().valueOf(typed, clause);
    if (amount != null && amount < 0) {
      throw new SqlException(
          clause.equals("LIMIT") ? SqlState.INVALID_LIMIT : SqlState.INVALID_OFFSET,
          clause + " must not be negative");
    }
    return amount == null ? otherwise : amount;
  }
}

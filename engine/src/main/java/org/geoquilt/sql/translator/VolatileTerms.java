package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.RelOptUtil.InputFinder;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Places the conditions with a call like {@code random()} as PostgreSQL does: one that reads only
 * one side of a join is asked once for each row of that side. This precedes decorrelation, after
 * which the values of an enclosing query look like a side of a join.
 */
record VolatileTerms(Bindings bindings) {
  /** The calls that change the session have rules of their own. */
  private static final Set<String> DRAWING =
      Set.of("random", "gen_random_uuid", "st_generatepoints");

  /** Takes such terms out of a WHERE, and returns its FROM with them as filters within. */
  RelNode fromWhere(RelNode from, List<RexNode> terms) {
    if (from instanceof LogicalJoin join) {
      return intoSides(join, terms);
    }
    List<RexNode> moved =
        terms.stream()
            .filter(term -> showsJoin(from) && draws(term) && !InputFinder.bits(term).isEmpty())
            .toList();
    if (moved.isEmpty() || isMergedQuery(from)) {
      return from;
    }
    terms.removeAll(moved);
    RexNode all = JoinTranslator.conjunction(moved, from);
    RexNode below =
        from instanceof LogicalProject list ? RelOptUtil.pushPastProject(all, list) : all;
    return from.copy(from.getTraitSet(), List.of(JoinTranslator.filter(from.getInput(0), below)));
  }

  /** Filters a plan by terms of a WHERE, given the values of their columns. */
  interface Where {
    Plan filter(Plan rows, List<Expr> columns, List<RexNode> terms);
  }

  /** Takes such terms out of a WHERE over a merged query, and returns its plan with them within. */
  Plan fromMergedQuery(RelNode from, Plan plan, List<RexNode> terms, Where where) {
    Plan rows = plan;
    for (RexNode term : List.copyOf(terms)) {
      if (draws(term) && isMergedQuery(from)) {
        ImmutableBitSet read = InputFinder.bits(term);
        List<Expr> values = new ArrayList<>();
        for (Expr column : PlanBuilder.columns(rows)) {
          values.add(read.get(values.size()) ? column : new Expr.Constant(null, column.type()));
        }
        Optional<Plan> sampled =
            new SamplePushdown((side, columns) -> where.filter(side, columns, List.of(term)))
                .intoASide(rows, values);
        if (sampled.isPresent()) {
          rows = sampled.get();
          terms.remove(term);
        }
      }
    }
    return rows;
  }

  /**
   * Returns whether it is a view, or a WITH query of one use, which PostgreSQL merges into its
   * user. Only its plan shows its joins, so {@link SamplePushdown} takes the terms on from there.
   */
  private boolean isMergedQuery(RelNode node) {
    return switch (node) {
      case TableScan scan -> bindings.view(RelationTranslator.nameOf(scan)).isPresent();
      case LogicalFilter mark ->
          OpaqueCalls.meaning(mark.getCondition()) instanceof CallMeaning.WithUse use
              && !use.usedAgain().getAsBoolean();
      default -> false;
    };
  }

  /** Whether it may be a join, or a derived table of one that PostgreSQL merges into its user. */
  private boolean showsJoin(RelNode node) {
    return switch (node) {
      case LogicalJoin _ -> true;
      case RelNode merged when isMergedQuery(merged) -> true;
      case LogicalProject list ->
          showsJoin(list.getInput())
              && !RelationTranslator.selectsSets(list)
              && !RelationTranslator.selectsWindows(list)
              && list.getProjects().stream().noneMatch(this::staysInItsList);
      case LogicalFilter filter ->
          !(OpaqueCalls.meaning(filter.getCondition()) instanceof CallMeaning.WithUse)
              && showsJoin(filter.getInput());
      default -> false;
    };
  }

  private boolean staysInItsList(RexNode item) {
    return draws(item)
        || OpaqueCalls.hasSubquery(item)
        || OpaqueCalls.count(
                item,
                call -> call instanceof CallMeaning.Function function && function.isVolatile())
            > 0;
  }

  private boolean draws(RexNode value) {
    return OpaqueCalls.count(
            value,
            call ->
                (call instanceof CallMeaning.Function(String name)
                        && bindings.leadsToAny(name, DRAWING))
                    || (call instanceof CallMeaning.Closure closure
                        && closure.query() instanceof LogicalProject list
                        && list.getProjects().stream().anyMatch(this::draws)))
        > 0;
  }

  private LogicalJoin intoSides(LogicalJoin join, List<RexNode> terms) {
    JoinRelType type = join.getJoinType();
    RelNode left = type.generatesNullsOnLeft() ? join.getLeft() : filtered(join, 0, terms);
    RelNode right = type.generatesNullsOnRight() ? join.getRight() : filtered(join, 1, terms);
    return with(join, left, right, join::getCondition);
  }

  /** Does the same for the join's ON, where a side's unmatched rows are dropped. */
  LogicalJoin fromOn(LogicalJoin join) {
    JoinRelType type = join.getJoinType();
    List<RexNode> terms = new ArrayList<>(OpaqueCalls.conjuncts(JoinTranslator.on(join)));
    RelNode left = type.generatesNullsOnRight() ? join.getLeft() : filtered(join, 0, terms);
    RelNode right = type.generatesNullsOnLeft() ? join.getRight() : filtered(join, 1, terms);
    return with(
        join,
        left,
        right,
        () -> JoinTranslator.withOn(join, JoinTranslator.conjunction(terms, join)));
  }

  private static LogicalJoin with(
      LogicalJoin join, RelNode left, RelNode right, Supplier<RexNode> on) {
    return join.getInputs().equals(List.of(left, right))
        ? join
        : join.copy(join.getTraitSet(), on.get(), left, right, join.getJoinType(), false);
  }

  private RelNode filtered(LogicalJoin join, int side, List<RexNode> terms) {
    RelNode rows = join.getInput(side);
    int first = side * join.getLeft().getRowType().getFieldCount();
    ImmutableBitSet columns =
        ImmutableBitSet.range(first, first + rows.getRowType().getFieldCount());
    List<RexNode> own = terms.stream().filter(term -> isVolatileOver(columns, term)).toList();
    if (own.isEmpty() || (side == 1 && JoinTranslator.isCorrelated(join))) {
      return rows;
    }
    terms.removeAll(own);
    return JoinTranslator.filter(
        rows, RexUtil.shift(JoinTranslator.conjunction(own, join), -first));
  }

  private boolean isVolatileOver(ImmutableBitSet columns, RexNode term) {
    return draws(term)
        && OpaqueCalls.count(term, CallMeaning.Merged.class::isInstance) == 0
        && !InputFinder.bits(term).isEmpty()
        && columns.contains(InputFinder.bits(term));
  }
}

package org.geoquilt.sql.translator;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.calcite.plan.RelOptUtil.InputFinder;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.decorrelation.Correlation;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.decorrelation.SubqueryDecorrelator;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Use;
import org.geoquilt.sql.tree.ColumnNames;

/**
 * Translates conditions and values that may hold subqueries, which become joins of the row's plan.
 */
record SubqueryTranslator(ExpressionTranslator expressions) {
  /**
   * ALL is the negation of ANY, with the opposite comparison.
   *
   * @param comparison null unless the use is ANY
   * @param order of the rows, if the use is ARRAY
   */
  private record Prepared(
      Use use,
      boolean negated,
      SubqueryDecorrelator subquery,
      Expr comparison,
      List<SortKey> order) {}

  /** Keeps the rows that pass a condition. Its plain terms go first, since they cost least. */
  void filter(List<RexNode> terms, String clause) {
    RowScope row = expressions.row();

    // As in PostgreSQL, a subquery that reads no row is run first. It may set what the others read.
    boolean readsSetting = terms.stream().anyMatch(term -> calls(term, "current_setting"));
    Predicate<RexNode> first =
        term -> readsSetting && OpaqueCalls.hasSubquery(term) && InputFinder.bits(term).isEmpty();
    terms.stream().filter(first).forEach(term -> row.advance(filtered(term, false, clause)));
    List<Expr> plain =
        terms.stream()
            .filter(term -> !OpaqueCalls.hasSubquery(term))
            .map(term -> expressions.condition(term, clause))
            .toList();
    row.advance(PlanBuilder.filter(row.plan(), Expr.and(plain)));
    for (RexNode term :
        terms.stream().filter(first.negate()).filter(OpaqueCalls::hasSubquery).toList()) {
      row.advance(filtered(term, false, clause));
      if (expressions.relations().captured().isEmpty()) {
        recheckMarks().ifPresent(marks -> marks.noteTerm(term, row.plan()));
      }
    }
  }

  private Optional<RecheckMarks> recheckMarks() {
    return expressions.relations().bindings().recheckMarks();
  }

  private Plan filtered(RexNode term, boolean negated, String clause) {
    if (OpaqueCalls.isFunction(term, "not")) {
      return filtered(OpaqueCalls.operands(term).getFirst(), !negated, clause);
    }
    if (OpaqueCalls.meaning(term) instanceof CallMeaning.Subquery(Use use, _, _)
        && use != Use.SCALAR
        && use != Use.ARRAY) {
      Prepared test = prepare(term, use != Use.EXISTS && negated != (use == Use.ALL));
      RelationTranslator relations = expressions.relations();
      relations.bounds().derive(relations.collation().operator(), term, Type.BOOLEAN);
      boolean wanted = negated == test.negated;
      if (use == Use.EXISTS) {
        return test.subquery.whereExists(wanted);
      }
      return wanted
          ? test.subquery.whereAny(test.comparison)
          : test.subquery.whereNone(test.comparison);
    }
    Expr condition = expressions.condition(term, clause);
    return PlanBuilder.filter(expressions.row().plan(), negatedIf(negated, condition));
  }

  Expr value(RexNode call) {
    Use use = ((CallMeaning.Subquery) OpaqueCalls.meaning(call)).use();
    Prepared prepared = prepare(call, use == Use.ANY || use == Use.ALL);
    SubqueryDecorrelator subquery = prepared.subquery;

    Expr value =
        expressions
            .row()
            .advance(
                switch (prepared.use) {
                  case EXISTS -> subquery.exists();
                  case SCALAR -> subquery.scalar();
                  case ARRAY -> subquery.array(prepared.order);
                  case ANY, ALL -> subquery.any(prepared.comparison);
                });
    return negatedIf(prepared.negated, value);
  }

  /** A comparison that must tell NULL from false may run the subquery twice. */
  private Prepared prepare(RexNode call, boolean runsTwice) {
    CallMeaning.Subquery how = (CallMeaning.Subquery) OpaqueCalls.meaning(call);
    RexNode closure = OpaqueCalls.operands(call).getLast();
    RowScope row = expressions.row();
    List<Expr> compared =
        how.operator() == null
            ? List.of()
            : expressions.comparand(OpaqueCalls.operands(call).getFirst()).fields().stream()
                .map(expressions::guarded)
                .map(row::shared)
                .toList();
    List<Expr> read = expressions.translate(OpaqueCalls.operands(closure));
    Correlation correlation =
        expressions.relations().correlation(PlanBuilder.concat(read, compared));
    RelNode query = ((CallMeaning.Closure) OpaqueCalls.meaning(closure)).query();
    OrderedPlan rows =
        expressions
            .relations()
            .capturing(
                correlation.references().subList(0, read.size()), OpaqueCalls.operands(closure))
            .repeatableIf(runsTwice && read.isEmpty())
            .typed(query, how.use() == Use.ARRAY);
    if ((how.use() == Use.SCALAR || how.use() == Use.ARRAY) && shownWidth(query) != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    if (how.operator() != null && shownWidth(query) == 0) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery has too few columns");
    }
    Plan inner = keepingEffects(PlanLimits.checked(rows.plan()), how.use(), query);
    if (read.isEmpty()) {
      recheckMarks().ifPresent(marks -> marks.noteUncorrelated(query, inner));
    }
    SubqueryDecorrelator subquery =
        new SubqueryDecorrelator(
            PlanLimits.checked(row.plan()),
            read.isEmpty() ? evaluatedOnce(inner, how.use()) : inner,
            correlation.guardedBy(expressions.guard(), inner));
    if (how.operator() == null) {
      return new Prepared(how.use(), false, subquery, null, rows.order());
    }
    // A value that reads no column stays as it is, so that a literal can take the column's type.
    List<Expr> sought =
        PlanBuilder.positions(0, compared.size()).stream()
            .map(
                i ->
                    ExpressionExtractor.parts(compared.get(i))
                            .anyMatch(Expr.Input.class::isInstance)
                        ? correlation.references().get(read.size() + i)
                        : compared.get(i))
            .toList();
    CallMeaning.Subquery collated =
        new CallMeaning.Subquery(
            how.use(), expressions.variant(how.operator(), call, sought), how.hasWith());
    return new Prepared(
        Use.ANY, how.use() == Use.ALL, subquery, comparison(collated, sought, inner), List.of());
  }

  /** Lets a statement with several plans give them all the same rows of this subquery. */
  @SuppressWarnings("ReferenceEquality")
  private Plan evaluatedOnce(Plan subquery, Use use) {
    if (Determinism.isRepeatable(subquery)) {
      return subquery;
    }
    // A scalar subquery has failed by its second row.
    Plan needed =
        switch (use) {
          case EXISTS -> new Limit(new Project(subquery, List.of(Expr.TRUE)), 0, 1);
          case SCALAR -> new Limit(subquery, 0, 2);
          case ANY, ALL, ARRAY -> subquery;
        };
    Plan rows = expressions.relations().bindings().initPlan(needed);
    return rows == needed ? subquery : rows;
  }

  /** A query of no columns has a hidden one. */
  static int shownWidth(RelNode query) {
    List<String> names = query.getRowType().getFieldNames();
    return names.contains(ColumnNames.PLACEHOLDER) ? 0 : names.size();
  }

  /**
   * A subquery is joined to all rows, so no guard could keep it from setting a parameter or a
   * sequence.
   */
  private Plan keepingEffects(Plan subquery, Use use, RelNode query) {
    if (ExpressionExtractor.expressions(subquery).noneMatch(SessionCallback::setsParameter)
        && Determinism.sequenceCalls(subquery)
            .noneMatch(call -> call.function().equals(SequenceCalls.SETVAL))) {
      return subquery;
    }
    Expr guard = expressions.guard();
    if (guard.conjuncts().stream().anyMatch(Expr.Constant.class::isInstance)) {
      return new Limit(subquery, 0, 0);
    }
    if (!guard.equals(Expr.TRUE) || !expressions.guardIsWhole()) {
      throw SqlException.unsupported("set_config or setval in a subquery that only some rows need");
    }
    // EXISTS leaves out its own select list in PostgreSQL too, but not those below it.
    boolean inOwnList =
        query instanceof LogicalProject list
            && list.getProjects().stream()
                .anyMatch(item -> calls(item, "set_config") || calls(item, SequenceCalls.SETVAL));
    return use == Use.EXISTS && !inOwnList ? new Fence(subquery) : subquery;
  }

  private static boolean calls(RexNode node, String function) {
    return OpaqueCalls.count(node, new CallMeaning.Function(function)::equals) > 0;
  }

  private Expr comparison(CallMeaning.Subquery how, List<Expr> sought, Plan inner) {
    List<Expr> offered = PlanBuilder.columns(inner);
    if (offered.size() != sought.size()) {
      String amount = offered.size() > sought.size() ? "many" : "few";
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery has too " + amount + " columns");
    }
    if (sought.size() == 1) {
      List<Expr> sides =
          expressions.comparable(how.operator(), PlanBuilder.concat(sought, offered));
      return comparison(how, sides.subList(0, 1), sides.subList(1, 2));
    }
    return comparison(how, sought, offered);
  }

  private static Expr comparison(CallMeaning.Subquery how, List<Expr> sought, List<Expr> offered) {
    boolean all = how.use() == Use.ALL;
    return all && how.operator().equals("<>")
        ? ComparisonTranslator.compare("=", sought, offered)
        : negatedIf(
            all,
            ExpressionTranslator.asCondition(
                ComparisonTranslator.compare(how.operator(), sought, offered), "ANY"));
  }

  private static Expr negatedIf(boolean negated, Expr condition) {
    return negated ? Expressions.call("not", condition) : condition;
  }
}

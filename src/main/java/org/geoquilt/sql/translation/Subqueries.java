package org.geoquilt.sql.translation;

import java.util.List;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Sizes;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.syntax.Meaning.Use;
import org.geoquilt.sql.unnesting.Captures;
import org.geoquilt.sql.unnesting.Plans;
import org.geoquilt.sql.unnesting.Subquery;

/** Conditions and values that may hold subqueries, which become joins of the row's plan. */
record Subqueries(Expressions expressions) {
  /**
   * ALL is the negation of ANY, with the opposite comparison.
   *
   * @param comparison null unless the use is ANY
   * @param order of the rows, if the use is ARRAY
   */
  private record Prepared(
      Use use, boolean negated, Subquery subquery, Expr comparison, List<SortKey> order) {}

  /** Keeps the rows that pass a condition. Its plain terms go first, since they cost least. */
  void filter(List<RexNode> terms, String clause) {
    Row row = expressions.row();

    List<Expr> plain =
        terms.stream()
            .filter(term -> !Calls.hasSubquery(term))
            .map(term -> expressions.condition(term, clause))
            .toList();
    row.advance(Plans.filter(row.plan(), Expr.and(plain)));
    for (RexNode term : terms.stream().filter(Calls::hasSubquery).toList()) {
      row.advance(filtered(term, false, clause));
    }
  }

  private Plan filtered(RexNode term, boolean negated, String clause) {
    if (Calls.isFunction(term, "not")) {
      return filtered(Calls.operands(term).getFirst(), !negated, clause);
    }
    if (Calls.meaning(term) instanceof Meaning.Subquery(Use use, _)
        && use != Use.SCALAR
        && use != Use.ARRAY) {
      Prepared test = prepare(term);
      boolean wanted = negated == test.negated;
      if (use == Use.EXISTS) {
        return test.subquery.whereExists(wanted);
      }
      return wanted
          ? test.subquery.whereAny(test.comparison)
          : test.subquery.whereNone(test.comparison);
    }
    Expr condition = expressions.condition(term, clause);
    return Plans.filter(expressions.row().plan(), negatedIf(negated, condition));
  }

  Expr value(RexNode call) {
    Prepared prepared = prepare(call);
    Subquery subquery = prepared.subquery;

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

  private Prepared prepare(RexNode call) {
    Meaning.Subquery how = (Meaning.Subquery) Calls.meaning(call);
    RexNode closure = Calls.operands(call).getLast();
    Row row = expressions.row();
    List<Expr> compared =
        how.operator() == null
            ? List.of()
            : expressions.fields(Calls.operands(call).getFirst()).stream()
                .map(expressions::guarded)
                .map(row::shared)
                .toList();
    List<Expr> read = expressions.translate(Calls.operands(closure));
    Captures captures = new Captures(Plans.concat(read, compared));
    OrderedPlan rows =
        expressions
            .relations()
            .capturing(captures.references().subList(0, read.size()))
            .typed(((Meaning.Closure) Calls.meaning(closure)).query(), how.use() == Use.ARRAY);
    if ((how.use() == Use.SCALAR || how.use() == Use.ARRAY) && rows.width() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    Plan inner = Sizes.checked(rows.plan());
    Subquery subquery =
        new Subquery(
            Sizes.checked(row.plan()), inner, captures.guardedBy(expressions.guard(), inner));
    if (how.operator() == null) {
      return new Prepared(how.use(), false, subquery, null, rows.order());
    }
    // A value that reads no column stays as it is, so that a literal can take the column's type.
    List<Expr> sought =
        Plans.range(0, compared.size()).stream()
            .map(
                i ->
                    Plans.parts(compared.get(i)).anyMatch(Expr.Input.class::isInstance)
                        ? captures.references().get(read.size() + i)
                        : compared.get(i))
            .toList();
    return new Prepared(
        Use.ANY, how.use() == Use.ALL, subquery, comparison(how, sought, inner), List.of());
  }

  private static Expr comparison(Meaning.Subquery how, List<Expr> sought, Plan inner) {
    List<Expr> offered = Plans.columns(inner);
    if (offered.size() != sought.size()) {
      String amount = offered.size() > sought.size() ? "many" : "few";
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery has too " + amount + " columns");
    }
    boolean all = how.use() == Use.ALL;
    return all && how.operator().equals("<>")
        ? Comparisons.compare("=", sought, offered)
        : negatedIf(
            all,
            Expressions.asCondition(Comparisons.compare(how.operator(), sought, offered), "ANY"));
  }

  private static Expr negatedIf(boolean negated, Expr condition) {
    return negated ? Functions.call("not", condition) : condition;
  }
}

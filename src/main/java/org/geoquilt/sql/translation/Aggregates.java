package org.geoquilt.sql.translation;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.util.ImmutableBitSet;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.syntax.Opaque;
import org.geoquilt.sql.unnesting.Captures;
import org.geoquilt.sql.unnesting.Ordered;
import org.geoquilt.sql.unnesting.Plans;

/** Translates GROUP BY and DISTINCT, and types the calls of aggregates. */
record Aggregates(Row row) {
  /** Over a sorted subquery, these see the rows in its order, and analysts rely on that. */
  static final List<String> ORDER_SENSITIVE =
      List.of("string_agg", "array_agg", "st_collect", "st_makeline");

  static Plan translate(org.apache.calcite.rel.core.Aggregate node, Plan input) {
    var written =
        node.getAggCallList().stream().filter(c -> c.getAggregation() instanceof Opaque).toList();
    boolean sensitive = written.stream().anyMatch(c -> ORDER_SENSITIVE.contains(meaning(c).name()));
    Ordered ordered = sensitive ? Ordered.of(input) : new Ordered(input, List.of());
    Row row = new Row(Row.typed(ordered.plan()), arguments(ordered.plan()), List.of());
    List<AggregateCall> calls = new ArrayList<>();
    for (var call : written) {
      refuseOuterAggregate(call.getArgList(), input);
      List<Expr> operands = call.getArgList().stream().map(row::input).toList();
      calls.add(new Aggregates(row).call(meaning(call), operands, ordered.keys()));
    }
    Plan rows = row.plan();
    List<Plan> sets =
        node.getGroupSets().stream()
            .map(keys -> groupedBy(keys, node, new Aggregate(rows, keys.asList(), calls)))
            .toList();
    return sets.size() == 1 ? sets.getFirst() : new Union(sets);
  }

  private static Meaning.Aggregation meaning(org.apache.calcite.rel.core.AggregateCall call) {
    return ((Opaque.Aggregator) call.getAggregation()).meaning();
  }

  /** The input's columns; but a literal as itself, so that the aggregate decides its type. */
  private static List<Expr> arguments(Plan input) {
    return Plans.columns(input).stream()
        .map(
            column ->
                column.type() == Type.UNKNOWN
                    ? ((Project) input).expressions().get(((Expr.Input) column).index())
                    : column)
        .toList();
  }

  /** In SQL such a call is an aggregate of the enclosing query. */
  private static void refuseOuterAggregate(List<Integer> operands, Plan input) {
    if (input instanceof Project project) {
      List<Expr> values = operands.stream().map(project.expressions()::get).toList();
      if (Captures.readsOnlyOuter(new Expr.Call("row", values, Type.UNKNOWN))) {
        throw SqlException.unsupported("an aggregate of only an enclosing query's columns");
      }
    }
  }

  /**
   * The columns of one grouping set. The keys that it lacks are NULL, and GROUPING() says which.
   */
  private static Plan groupedBy(
      ImmutableBitSet keys, org.apache.calcite.rel.core.Aggregate node, Aggregate groups) {
    Iterator<Expr> present = Plans.columns(groups).iterator();
    List<Expr> columns = new ArrayList<>();
    for (int key : node.getGroupSet()) {
      columns.add(
          keys.get(key)
              ? present.next()
              : new Expr.Constant(null, groups.input().types().get(key)));
    }
    for (var call : node.getAggCallList()) {
      columns.add(
          call.getAggregation() instanceof Opaque
              ? present.next()
              : absent(call.getArgList(), keys));
    }
    return Plans.project(groups, columns);
  }

  private static Expr absent(List<Integer> asked, ImmutableBitSet keys) {
    long bits = 0;
    for (int key : asked) {
      bits = 2 * bits + (keys.get(key) ? 0 : 1);
    }
    return new Expr.Constant(bits, Type.INTEGER);
  }

  AggregateCall call(Meaning.Aggregation how, List<Expr> operands, List<SortKey> inputOrder) {
    List<Expr> given = operands.subList(0, how.argumentCount());
    AggregateSignature signature =
        AggregateSignature.resolve(how.name(), given.stream().map(Expr::type).toList());
    List<Integer> arguments =
        IntStream.range(0, given.size())
            .mapToObj(i -> row.column(Functions.cast(given.get(i), signature.parameters().get(i))))
            .toList();
    int filter =
        how.filtered()
            ? row.column(Expressions.asCondition(operands.get(given.size()), "FILTER"))
            : -1;
    List<SortKey> order =
        how.order().isEmpty() && !how.distinct() && ORDER_SENSITIVE.contains(how.name())
            ? inputOrder
            : order(how.order(), operands);
    return new AggregateCall(
        how.name(), arguments, how.distinct(), filter, order, signature.result());
  }

  /** The keys are the last of the operands. */
  List<SortKey> order(List<Meaning.Direction> directions, List<Expr> operands) {
    int first = operands.size() - directions.size();
    return IntStream.range(0, directions.size())
        .mapToObj(i -> directions.get(i).on(row.column(operands.get(first + i))))
        .toList();
  }
}

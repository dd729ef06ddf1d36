package org.geoquilt.sql.translator;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.TableName;

/**
 * View expansion: a view's query, which is translated where it is used, with no name of that
 * statement in scope.
 *
 * @param names those of the query's columns
 * @param columns the view's, as they were when it was created
 */
public record ViewQuery(
    String name, RelNode root, List<String> names, Bindings bindings, List<Column> columns) {
  /** Its rows, in the order that it promises. */
  public Plan result(boolean stored) {
    RelationTranslator relations = new RelationTranslator(bindings);
    Plan rows = translated(() -> relations.result(root));
    Plan own = checked(OrderedPlan.unordered(rows), List.of()).plan();
    List<Integer> positions = positions();
    for (int i = 0; stored && i < columns.size(); i++) {
      relations.bounds().checkStored(root, positions.get(i), columns.get(i).type());
    }
    return own;
  }

  /** Its rows as a table's. In place of an id, each has a constant that shows that it is there. */
  OrderedPlan asTable(
      RelationTranslator user, boolean ordered, Supplier<Bindings.Barrier> barrier) {
    OrderedPlan rows = rows(user, ordered);
    return switch (barrier.get()) {
      case NONE -> rows;
      case ROWS -> rows.with(Fence.securityBarrier(rows.plan(), List.of()));
      case ROWS_AND_ORDER -> {
        // A LIMIT in the view must not take the rows that come first by place either.
        OrderedPlan keyed = rows(user.discreetly(), true);
        List<SortKey> order = DiscreetOrder.of(keyed, root, bindings);
        yield OrderedPlan.project(
            Fence.securityBarrier(keyed.plan(), order),
            keyed.columns(),
            ordered ? order : List.of());
      }
    };
  }

  private OrderedPlan rows(RelationTranslator user, boolean ordered) {
    return checked(
        translated(() -> user.inView(bindings).typed(root, ordered)),
        List.of(PlanBuilder.bigint(0)));
  }

  private <T> T translated(Supplier<T> translation) {
    try {
      return SessionZone.withUtcLiterals(translation);
    } catch (SqlException error) {
      if (!error.blamesStatement() || !bindings.takeAliasesAsText()) {
        throw error;
      }
      try {
        return SessionZone.withUtcLiterals(translation);
      } catch (SqlException again) {
        again.rethrowIfOfTheMoment();
        throw error;
      }
    }
  }

  private OrderedPlan checked(OrderedPlan rows, List<Expr> more) {
    List<Expr> typed =
        fitted(name, positions().stream().map(rows.columns()::get).toList(), columns);
    return OrderedPlan.project(
        PlanLimits.checked(rows.plan()), PlanBuilder.concat(typed, more), rows.order());
  }

  /**
   * Converts the values of a view's query to the types of the view's columns, or fails with 42804.
   */
  public static List<Expr> fitted(String name, List<Expr> values, List<Column> columns) {
    List<Type> types = columns.stream().map(Column::type).toList();
    if (!fits(values.stream().map(Expr::type).toList(), types)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the columns of view \"" + name + "\" have changed",
          "Drop it and create it again.",
          null);
    }
    return Streams.zip(values.stream(), types.stream(), Expressions::cast).toList();
  }

  /**
   * Returns the one relation that it reads, if it only filters that and computes values from single
   * rows. Such a view shows nothing new when some of those rows are left out.
   */
  public Optional<TableName> rowByRowSource() {
    RelNode node = root;
    while (isRowByRow(node)) {
      node = node.getInput(0);
    }
    return node instanceof TableScan scan
        ? Optional.of(RelationTranslator.nameOf(scan))
        : Optional.empty();
  }

  private static boolean isRowByRow(RelNode node) {
    return switch (node) {
      case LogicalProject list -> readOneRow(list.getProjects());
      case LogicalFilter filter -> readOneRow(List.of(filter.getCondition()));
      case LogicalSort sort -> sort.fetch == null && sort.offset == null;
      default -> false;
    };
  }

  private static boolean readOneRow(List<RexNode> values) {
    return OpaqueCalls.find(
            values,
            call ->
                call instanceof CallMeaning.Subquery
                    || call instanceof CallMeaning.Windowed
                    || call instanceof CallMeaning.DistinctOn)
        .isEmpty();
  }

  List<Integer> positions() {
    return positions(names, columns.stream().map(Column::name).toList());
  }

  /**
   * Which of a query's columns are a view's. They are all, unless it has more: a hidden one, or
   * those that a star over a system table has gained in a later release. Then names tell, if they
   * can.
   */
  public static List<Integer> positions(List<String> given, List<String> stored) {
    Set<String> wanted = Set.copyOf(stored);
    List<Integer> named =
        IntStream.range(0, given.size())
            .filter(i -> wanted.contains(given.get(i)))
            .boxed()
            .toList();
    return named.stream().map(given::get).toList().equals(stored)
        ? named
        : PlanBuilder.positions(0, given.size());
  }

  /**
   * Whether a query's columns can be assigned to a view's. They need not be the same, since an
   * earlier release may have given the query other types.
   */
  private static boolean fits(List<Type> given, List<Type> stored) {
    return given.size() == stored.size()
        && IntStream.range(0, given.size())
            .allMatch(i -> Casts.allows(given.get(i), stored.get(i), Casts.Context.ASSIGNMENT));
  }
}

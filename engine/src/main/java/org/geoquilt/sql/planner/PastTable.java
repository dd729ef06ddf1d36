package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;

/**
 * A table of an earlier version, with the rules by which today's rights apply to it.
 *
 * <p>A role from which a policy or a view hides something sees in the past only rows that it can
 * still see today. An UPDATE gives a row a new id, and keys can be changed or used again, so
 * nothing tells whether a row that is gone was hidden first. Such rows are therefore left out.
 * Where today's rights cannot say what a role may see, the query fails with 42501. See
 * docs/history.md.
 */
record PastTable(PastSnapshot past, Table then) {
  /** Returns nothing if the table is of the present. */
  static Optional<PastTable> of(Table table, NameEnvironment environment) {
    return PastSnapshot.isPast(table.id())
        ? environment.past().map(past -> new PastTable(past, table))
        : Optional.empty();
  }

  Optional<Table> today() {
    return past.present().namespace().table(then.oid());
  }

  /** Whether it has the same rows today, and the same name, by which a function's body finds it. */
  boolean isAsToday() {
    return (!then.storesRows() || !past.hasChanged(then))
        && today()
            .filter(table -> table.schema() == then.schema() && table.name().equals(then.name()))
            .isPresent();
  }

  /**
   * Fails with 42501 if the relation has since been dropped or replaced, unless the role owns it.
   */
  void checkStillExists(Authority reader) {
    if (reader.owns(then)) {
      return;
    } else if (today().isEmpty()) {
      throw denied("It has been dropped, so only its owner can read it.");
    } else if (!today()
        .get()
        .view()
        .map(TableRule.View::filled)
        .equals(then.view().map(TableRule.View::filled))) {
      throw denied("Its query has been replaced, so only its owner can read the earlier one.");
    }
  }

  /** Fails with 42501 if the relation has moved to a schema that the role cannot use. */
  void checkCanUseSchema(Authority reader) {
    today()
        .filter(table -> table.schema() != then.schema())
        .map(past.present().namespace()::schemaOf)
        .ifPresent(schema -> reader.checkHas(Privilege.USAGE, schema, Grant.WHOLE));
  }

  /**
   * Returns the ids of the columns that have since been dropped, unless the role owns the table.
   */
  List<Integer> hiddenColumns(Authority reader) {
    return today().filter(_ -> !reader.owns(then)).stream()
        .flatMap(table -> then.columnIds().ids().stream().filter(id -> table.column(id).isEmpty()))
        .toList();
  }

  /**
   * Returns the rows that it had then and still has, with the columns of that day and then the ids.
   * Fails with 42501 if the table has been rewritten, which may have changed any value.
   *
   * @param policies filters a scan that has today's columns and then the ids
   */
  Plan remainingRows(BiFunction<Plan, Table, Plan> policies, StatementRights rights) {
    Table today =
        today()
            .filter(table -> table.id() == then.log().storage())
            .filter(table -> table.columnIds().ids().containsAll(then.columnIds().ids()))
            .map(rights::current)
            .orElseThrow(
                () ->
                    denied("It has been rewritten since, so it might show what is hidden today."));
    Plan earlier = BoundTable.whole(then).scan(Scan.CONCEALED);
    if (mayHaveLostRows(today)) {
      rights.noteOmittedPastRows();
    } else if (today.columnIds().ids().equals(then.columnIds().ids())) {
      return policies.apply(earlier, today);
    }
    Plan visible = policies.apply(BoundTable.whole(today).scan(Scan.CONCEALED), today);
    Plan earlierIds = PlanBuilder.project(earlier, List.of(PlanBuilder.lastColumn(earlier)));
    List<Expr> columns = PlanBuilder.columns(visible);
    Expr earlierId = PlanBuilder.columns(earlierIds.types(), columns.size()).getFirst();
    Plan remaining =
        new Join(
            JoinKind.SEMI,
            visible,
            earlierIds,
            Expressions.call("=", columns.getLast(), earlierId));
    List<Expr> earlierColumns =
        then.columnIds().ids().stream()
            .map(today.columnIds().ids()::indexOf)
            .map(columns::get)
            .toList();
    return Fence.securityBarrier(
        PlanBuilder.project(
            remaining, PlanBuilder.concat(earlierColumns, List.of(columns.getLast()))),
        List.of());
  }

  /** The catalog counts a table's deletions, but does not know which came after this version. */
  private boolean mayHaveLostRows(Table today) {
    return past.hasChanged(then)
        && (today.deletions() > 0 || today.log().floor() != then.log().floor());
  }

  /**
   * Fails with 42501 for the earlier rows of a materialised view that may hide some of what it
   * reads.
   */
  void checkNotRefreshed(Authority reader) {
    Namespace namespace = past.present().namespace();
    if (then.kind() == RelationKind.MATERIALIZED_VIEW
        && past.hasChanged(then)
        && !reader.owns(then)
        && !then.dependencies().stream()
            .allMatch(
                oid ->
                    namespace
                        .table(oid)
                        .filter(source -> source.view().isEmpty())
                        .filter(source -> reader.canReadAll(source, namespace.schemaOf(source)))
                        .isPresent())) {
      throw denied(
          "It has been refreshed from tables that the role cannot read, so it might show what it hides today.");
    }
  }

  SqlException denied(String reason) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for %s as of version %d"
            .formatted(Authority.describe(then), past.version()),
        reason,
        null);
  }
}

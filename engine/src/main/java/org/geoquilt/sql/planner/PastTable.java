package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;

/**
 * A table of an earlier version, with the rules by which today's rights apply to it.
 *
 * <p>Only a role that could read all of a table then, and can today, reads its rows that are gone.
 * An UPDATE gives a row a new id, and keys can be changed or used again, so nothing tells whether
 * such a row was removed in order to hide it. For any other role, a query that would need one fails
 * with 42501, as it does wherever today's rights cannot say what a role may see. See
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
   * Whether the statement's role owns the table, or is known to have been able to read these
   * columns of each row then.
   */
  boolean wasReadable(StatementRights rights, Supplier<List<Integer>> columns) {
    Authority reader = rights.authorityAt(rights.role(), past.version());
    Table table = (Table) past.asItWas(then.oid());
    return rights.authority().owns(then)
        || (past.version() >= past.present().rightsSince()
            && SnapshotRights.canSelect(reader, table, columns)
            && reader.canUse((Schema) past.asItWas(then.schema()))
            && PolicyConditions.of(reader, table).passesAllOf(PolicyConditions.NONE));
  }

  /**
   * Returns the rows that it had then, with the columns of that day and then the ids. Fails with
   * 42501 if one that passes the policies is gone, or if the table has been rewritten, which may
   * have changed any value.
   *
   * @param policies filters a scan that has today's columns and then the ids
   * @param compared may leave out rows of today's table that cannot be among them
   */
  Plan unchangedRows(
      BiFunction<Plan, Table, Plan> policies,
      UnaryOperator<Table> compared,
      NameEnvironment environment) {
    Table today =
        today()
            .filter(table -> table.id() == then.log().storage())
            .filter(table -> table.columnIds().ids().containsAll(then.columnIds().ids()))
            .map(environment.rights()::current)
            .orElseThrow(
                () ->
                    denied("It has been rewritten since, so it might show what is hidden today."));
    Plan earlier = BoundTable.whole(then).scan(Scan.CONCEALED);
    boolean hasSameColumns = today.columnIds().ids().equals(then.columnIds().ids());
    Plan candidates = hasSameColumns ? policies.apply(earlier, today) : earlier;
    Plan present = BoundTable.whole(compared.apply(today)).scan(Scan.CONCEALED);
    if (mayHaveLostRows(today)) {
      Plan gone =
          PlanBuilder.project(joinById(JoinKind.ANTI, candidates, present), List.of(Expr.TRUE));
      try (BatchSource first = environment.run(new Limit(gone, 0, 1))) {
        if (first.withoutEmptyBatches().next() != null) {
          throw denied(
              "Rows have been updated or deleted since. Only a role that could read the whole table then, and can today, may see those.");
        }
      }
    }
    if (hasSameColumns) {
      return candidates;
    }
    Plan remaining = joinById(JoinKind.SEMI, policies.apply(present, today), earlier);
    List<Expr> columns = PlanBuilder.columns(remaining);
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

  static Plan joinById(JoinKind kind, Plan rows, Plan others) {
    Plan ids = PlanBuilder.project(others, List.of(PlanBuilder.lastColumn(others)));
    Expr otherId = PlanBuilder.columns(ids.types(), PlanBuilder.width(rows)).getFirst();
    return new Join(kind, rows, ids, Expressions.call("=", PlanBuilder.lastColumn(rows), otherId));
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

  /** Fails with 42501 if a function of that version has another body today. */
  static void checkNotReplaced(UserFunction function, PastSnapshot past) {
    if (!(past.present().namespace().relation(function.oid()).orElse(null)
            instanceof UserFunction today
        && today.definition().equals(function.definition())
        && today.sources().equals(function.sources()))) {
      throw denied(
          function,
          past,
          "It has been replaced, so a view that calls it might show what it hides today.");
    }
  }

  SqlException denied(String reason) {
    return denied(then, past, reason);
  }

  private static SqlException denied(Relation relation, PastSnapshot past, String reason) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for %s as of version %d"
            .formatted(Authority.describe(relation), past.version()),
        reason,
        null);
  }
}

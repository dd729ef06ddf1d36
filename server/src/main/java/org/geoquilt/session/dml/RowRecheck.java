package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.planner.VolatileReads;
import org.geoquilt.sql.statement.Statement;

/**
 * PostgreSQL's EvalPlanQual: an UPDATE or a DELETE that has waited tests again only the rows that
 * it had found, in their latest versions. Its subqueries and joins still read the tables as they
 * were when it began.
 *
 * @param changes as the statement first planned them
 * @param before all that the statement then saw, which must stay pinned
 */
record RowRecheck(RowChanges changes, Snapshot before) {
  /** Returns the statement's changes, without any of a row that has come since it began. */
  RowChanges narrowedTo(
      StatementLocks.Candidates rows, Statement.Change statement, NameResolver names) {
    RecheckPlanner planner = new RecheckPlanner(rows, before);
    Plan plan;
    if (!Determinism.isDeterministic(changes.selection())) {
      // A condition like random() < 0.5 must not thin out the rows that it has chosen already.
      plan = planner.withoutLaterRows(changes.plan(), changes.oldId(), changes.table());
    } else if (VolatileReads.readsLatestRows(statement.query(), names)) {
      plan = planner.onlyCandidates(changes.plan(), changes.oldId());
    } else {
      boolean hasUsing = statement instanceof Statement.Delete delete && delete.asJoin() != null;
      plan = planner.plan(changes.plan(), changes.oldId(), hasUsing);
    }
    return new RowChanges(
        changes.table(), changes.kind(), plan, changes.numbered(), changes.updatedColumns());
  }

  /**
   * Returns the snapshot for the narrowed changes: the latest, and without names the tables as they
   * were. There is none if one of those has been altered or truncated meanwhile.
   */
  Optional<Snapshot> snapshotWith(Snapshot latest) {
    List<Table> read =
        scannedTables(changes.plan()).distinct().flatMap(id -> before.table(id).stream()).toList();
    if (!read.stream()
        .allMatch(
            then -> latest.table(then.id()).filter(now -> continues(now, then)).isPresent())) {
      return Optional.empty();
    }
    Namespace all =
        latest.namespace().replace(List.of(), read.stream().map(RowRecheck::nameless).toList());
    return Optional.of(latest.withNamespace(all));
  }

  private static Stream<Long> scannedTables(Plan plan) {
    return plan instanceof Scan scan
        ? Stream.of(scan.table())
        : plan.inputs().stream().flatMap(RowRecheck::scannedTables);
  }

  private static boolean continues(Table now, Table then) {
    return now.log().floor() == then.log().floor()
        && now.identity().equals(then.identity())
        && now.columns().equals(then.columns())
        && now.rules().equals(then.rules());
  }

  private static Table nameless(Table table) {
    long id = table.id() | RecheckPlanner.BEFORE;
    return table
        .withId(id)
        .withRules(List.of())
        .withIdentity(table.identity().withOid(id).inSchema(id));
  }
}

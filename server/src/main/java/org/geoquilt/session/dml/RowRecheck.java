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

/**
 * PostgreSQL's EvalPlanQual: an UPDATE or a DELETE that has waited tests again only the rows that
 * it had found, in their latest versions. Its subqueries and joins still read the tables as they
 * were when it began.
 *
 * @param changes as the statement first planned them
 * @param before all that the statement then saw, which must stay pinned
 */
record RowRecheck(RowChanges changes, Snapshot before) {
  /** Returns the changes of only these rows, or nothing if the condition is volatile. */
  Optional<RowChanges> narrowedTo(StatementLocks.Candidates rows) {
    // A condition like random() < 0.5 must not be put to one row twice.
    return Determinism.isDeterministic(changes.selection())
        ? Optional.of(
            new RowChanges(
                changes.table(),
                changes.kind(),
                new RecheckPlanner(rows, before).plan(changes.plan(), changes.oldId()),
                changes.numbered(),
                changes.updatedColumns()))
        : Optional.empty();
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

package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.translator.RecheckMarks;

/**
 * Lets a statement that has waited for a lock read two snapshots in one plan: the latest, and under
 * other ids the tables as they were when it began.
 *
 * @param before all that the statement then saw, which must stay pinned
 */
record EarlierTables(Snapshot before) {
  /** Marks the id of a table as it was before. No id of a storage has this bit. */
  private static final long BEFORE = 1L << 60;

  /** Makes all the scans of a plan read the earlier snapshot. */
  Plan read(Plan plan) {
    return read(plan, Optional.empty());
  }

  /** Does the same, but not for the scans of volatile functions that are called again. */
  Plan read(Plan plan, Optional<RecheckMarks> marks) {
    return plan instanceof Scan scan
            && before.table(scan.table()).isPresent()
            && marks.filter(known -> known.readsLatestRows(scan)).isEmpty()
        ? new Scan(scan.table() | BEFORE, scan.name(), scan.columns(), scan.types(), scan.filter())
        : plan.mapInputs(input -> read(input, marks));
  }

  /**
   * Returns the latest snapshot, and without names the tables that these plans read as they were.
   * There is none if one of those has other columns by now, or has been truncated.
   */
  Optional<Snapshot> beside(Snapshot latest, Stream<Plan> plans) {
    List<Table> read = readBy(plans);
    if (!holdsForAll(read, latest, EarlierTables::continues)) {
      return Optional.empty();
    }
    Namespace all =
        latest.namespace().replace(List.of(), read.stream().map(EarlierTables::nameless).toList());
    return Optional.of(latest.withNamespace(all));
  }

  /** Whether the tables that these plans read still have the names, rights and rules they had. */
  boolean areDefinedAlikeIn(Snapshot latest, Stream<Plan> plans) {
    return holdsForAll(
        readBy(plans),
        latest,
        (now, then) -> now.identity().equals(then.identity()) && now.rules().equals(then.rules()));
  }

  private List<Table> readBy(Stream<Plan> plans) {
    return plans
        .flatMap(Scan::allIn)
        .map(Scan::table)
        .distinct()
        .flatMap(id -> before.table(id).stream())
        .toList();
  }

  private static boolean holdsForAll(
      List<Table> earlier, Snapshot latest, BiPredicate<Table, Table> test) {
    return earlier.stream()
        .allMatch(then -> latest.table(then.id()).filter(now -> test.test(now, then)).isPresent());
  }

  private static boolean continues(Table now, Table then) {
    return now.log().floor() == then.log().floor() && now.columns().equals(then.columns());
  }

  private static Table nameless(Table table) {
    long id = table.id() | BEFORE;
    return table
        .withId(id)
        .withRules(List.of())
        .withIdentity(table.identity().withOid(id).inSchema(id));
  }
}

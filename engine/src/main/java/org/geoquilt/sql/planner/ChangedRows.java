package org.geoquilt.sql.planner;

import java.util.Optional;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableDifference;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;

/**
 * What a call of {@code system.added} or {@code system.removed} reads. It is a table of the past in
 * all but its id, which names only some of the rows. So {@link PastTable} decides who may see them.
 */
record ChangedRows(TableDifference difference, TableDifference.Rows rows, TableVersions versions) {
  PastSnapshot version() {
    return rows.version();
  }

  Table table() {
    return rows.table().withId(versions.register(rows.rows()));
  }

  /** Leaves out the rows that a truncation has spared. */
  Plan withoutSpared(Plan all) {
    return rows.except()
        .map(spared -> PastTable.joinById(JoinKind.ANTI, all, scanOf(spared)))
        .orElse(all);
  }

  private Plan scanOf(Table table) {
    return BoundTable.whole(table.withId(versions.register(table))).scan(Scan.CONCEALED);
  }

  /** Returns a part of today's table that has all of these rows which are left. */
  Table remainingIn(Table today) {
    return Optional.of(today)
        .filter(_ -> rows.rows().log().delta().isPresent() && today.pending().isEmpty())
        .map(table -> table.withId(versions.register(difference.addedTo(table))))
        .orElse(today);
  }
}

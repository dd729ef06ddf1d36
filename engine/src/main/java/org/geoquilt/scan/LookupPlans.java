package org.geoquilt.scan;

import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.FewRows;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.TableWrite;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/**
 * Recognises the plans that only fetch rows by their ids, and so cost each worker next to nothing.
 */
public final class LookupPlans {
  /** A column with so many rows for a value, on average, holds categories, and not ids. */
  private static final int ROWS_OF_A_CATEGORY = 16;

  private LookupPlans() {}

  /** It is a guess: a column is taken to hold ids unless its statistics say otherwise. */
  public static boolean isLookup(Plan plan, Snapshot snapshot) {
    return readsOnlyByKey(plan, snapshot) && !ReferencedTables.of(plan).isEmpty();
  }

  private static boolean readsOnlyByKey(Plan plan, Snapshot snapshot) {
    return switch (plan) {
      case Scan scan ->
          scan.filter().conjuncts().stream()
              .flatMap(term -> KeyCondition.of(scan, term).stream())
              .anyMatch(key -> !holdsCategories(snapshot, scan.table(), key.column()));
      case Values _,
          Project _,
          Filter _,
          Limit _,
          Sort _,
          FewRows _,
          Union _,
          Join _,
          PartialAggregate _,
          Exchange.Write _,
          TableWrite _ ->
          plan.inputs().stream().allMatch(input -> readsOnlyByKey(input, snapshot));
      default -> false;
    };
  }

  private static boolean holdsCategories(Snapshot snapshot, long id, int column) {
    Table table = snapshot.table(id).orElseThrow();
    return table
        .statistics()
        .distribution(column, table.rows())
        .filter(values -> values.distinct() * ROWS_OF_A_CATEGORY <= table.statistics().rows())
        .isPresent();
  }
}

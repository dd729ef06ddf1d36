package org.geoquilt.scan;

import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.TableWrite;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/**
 * Recognises the plans that only fetch rows by their ids, and so cost each worker next to nothing.
 */
public final class LookupPlans {
  private LookupPlans() {}

  /** It is a guess, since the column that a {@link KeyCondition} tests may repeat its values. */
  public static boolean isLookup(Plan plan) {
    return !ReferencedTables.of(plan).isEmpty() && readsOnlyByKey(plan);
  }

  private static boolean readsOnlyByKey(Plan plan) {
    return switch (plan) {
      case Scan scan ->
          scan.filter().conjuncts().stream()
              .anyMatch(term -> KeyCondition.of(scan, term).isPresent());
      case Values _,
          Project _,
          Filter _,
          Limit _,
          Union _,
          Join _,
          PartialAggregate _,
          TableWrite _ ->
          plan.inputs().stream().allMatch(LookupPlans::readsOnlyByKey);
      default -> false;
    };
  }
}

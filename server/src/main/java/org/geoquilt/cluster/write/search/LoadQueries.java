package org.geoquilt.cluster.write.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.plan.Plan;

/** Runs the queries by which a load checks its keys and looks for conflicts. */
public interface LoadQueries {
  /** For a load that writes no keys, and that no other load conflicts with. */
  LoadQueries NONE =
      (_, _, purpose, _) -> {
        throw new IllegalStateException("this load cannot run a query: " + purpose);
      };

  /**
   * Runs a logical plan to its end.
   *
   * @param purpose what the list of running queries shows in place of SQL
   */
  void run(Plan plan, Snapshot snapshot, String purpose, Consumer<Batch> rows);

  /** Throws if the load's statement has been cancelled, as a query of it then would. */
  default void checkpoint() {}

  /** The first batch that has rows, of a plan that gives few. */
  default Optional<Batch> firstRows(Plan plan, Snapshot snapshot, String purpose) {
    List<Batch> batches = new ArrayList<>();
    run(plan, snapshot, purpose, batches::add);
    return batches.stream().filter(rows -> rows.size() > 0).findFirst();
  }
}

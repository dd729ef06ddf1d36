package org.geoquilt.session.dml;

import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.state.Cancellation;

/** The queries that a commit runs in its session's name. */
public record CommitQueries(
    QueryDriver driver, Cancellation cancellation, QueryRequest.Client client) {
  public Load.KeySearch keySearch() {
    return new DuplicateKeys(this);
  }

  Optional<Batch> firstRows(Plan plan, Snapshot snapshot, String text) {
    Optional<Batch> first = Optional.empty();
    try (Query query = driver.start(new QueryRequest(plan, snapshot, client, text))) {
      Runnable stopListening = cancellation.listen(query::cancel);
      try {
        for (Batch rows = query.next(); rows != null; rows = query.next()) {
          first = first.isEmpty() && rows.size() > 0 ? Optional.of(rows) : first;
        }
      } finally {
        stopListening.run();
      }
    }
    return first;
  }
}

package org.geoquilt.session.dml;

import java.util.function.Consumer;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.state.Cancellation;

/** The queries that a load runs in its session's name. */
public record CommitQueries(
    QueryDriver driver, Cancellation cancellation, QueryRequest.Client client)
    implements LoadQueries {
  @Override
  public void checkpoint() {
    cancellation.check();
  }

  @Override
  public void run(Plan plan, Snapshot snapshot, String purpose, Consumer<Batch> sink) {
    try (Query query = driver.start(new QueryRequest(plan, snapshot, client, "-- " + purpose))) {
      Runnable stopListening = cancellation.listen(query::cancel);
      try {
        for (Batch rows = query.next(); rows != null; rows = query.next()) {
          sink.accept(rows);
        }
      } finally {
        stopListening.run();
      }
    }
  }
}

package org.geoquilt.console;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryStatus;

/** Adds up what the queries of one run use, those behind its writes included. Thread-safe. */
final class RunUsage {
  private final List<Query> running = new ArrayList<>();
  private RunEvent.Work ofEnded = new RunEvent.Work(Map.of(), 0, 0, 0);
  private Query costliest;

  synchronized void add(Query query) {
    collectEnded();
    running.add(query);
  }

  /** The progress is that of the latest query. */
  synchronized RunEvent.Work total() {
    RunEvent.Work total = ofEnded;
    for (Query query : running) {
      total = plus(total, query);
    }
    return total;
  }

  /** Returns the query that used the most CPU time, of those that ended since the last call. */
  synchronized Optional<Query> takeCostliest() {
    collectEnded();
    Optional<Query> taken = Optional.ofNullable(costliest);
    costliest = null;
    return taken;
  }

  private void collectEnded() {
    for (Query query : List.copyOf(running)) {
      if (query.status().state().hasEnded()) {
        running.remove(query);
        ofEnded = plus(ofEnded, query);
        if (costliest == null || cpuMillis(query) > cpuMillis(costliest)) {
          costliest = query;
        }
      }
    }
  }

  private static double cpuMillis(Query query) {
    return query.status().cpuMillis() + query.status().gatewayCpuMillis();
  }

  private static RunEvent.Work plus(RunEvent.Work sum, Query query) {
    QueryStatus status = query.status();
    Map<String, Long> cpuNanos = new HashMap<>(sum.cpuNanos());
    query.workerCpuNanos().forEach((worker, nanos) -> cpuNanos.merge(worker, nanos, Long::sum));
    return new RunEvent.Work(
        cpuNanos,
        sum.exchangedBytes() + status.exchangedBytes(),
        sum.retries() + status.retries(),
        status.progress());
  }
}

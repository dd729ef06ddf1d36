package org.geoquilt.bench.mix;

import java.sql.SQLException;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The CPU time that each worker has spent on tasks, at one moment. Empty for PostGIS. */
record WorkerCpu(Map<String, Double> millis) {
  static WorkerCpu read(BenchServer server) throws SQLException {
    Map<String, Double> millis = new HashMap<>();
    try (BenchClient client = server.connect(0)) {
      for (List<String> row : client.rows("SELECT name, cpu_ms FROM system.workers")) {
        if (!row.get(1).isEmpty()) {
          millis.put(row.get(0), Double.parseDouble(row.get(1)));
        }
      }
    } catch (SQLException e) {
      if (!"42P01".equals(e.getSQLState())) {
        throw e;
      }
    }
    return new WorkerCpu(millis);
  }

  /** The cost of the queries answered since an earlier moment, and how evenly it fell. */
  String describeSince(WorkerCpu before, int queries) {
    DoubleSummaryStatistics spent =
        millis.entrySet().stream()
            .mapToDouble(now -> now.getValue() - before.millis.getOrDefault(now.getKey(), 0.0))
            .summaryStatistics();
    return String.format(
        Locale.ROOT,
        "workers' CPU %.1f ms a query, busiest %.2f of the mean",
        spent.getSum() / queries,
        spent.getMax() / spent.getAverage());
  }
}

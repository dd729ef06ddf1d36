package org.geoquilt.bench.hard;

import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.geoquilt.bench.mix.BenchClient;

/** What {@code system.queries} says of one query. */
record QueryCost(double millis, double cpuMillis, double busiestCpuMillis, long exchangedBytes) {
  /** Runs a query whose one row must be these numbers. */
  static QueryCost of(BenchClient client, String sql, long... expected) throws SQLException {
    String name = UUID.randomUUID().toString();
    client.execute("SET application_name = '" + name + "'");
    List<String> answer = client.rows(sql).getFirst();
    client.execute("RESET application_name");
    for (int column = 0; column < expected.length; column++) {
      if (!answer.get(column).equals(Long.toString(expected[column]))) {
        throw new IllegalStateException(
            "%s gave %s, but column %d is %d".formatted(sql, answer, column + 1, expected[column]));
      }
    }
    String report =
        """
        SELECT elapsed_ms, cpu_ms, busiest_worker_cpu_ms, exchanged_bytes
        FROM system.queries WHERE application_name = '%s' ORDER BY cpu_ms DESC""";
    List<String> row = client.rows(report.formatted(name)).getFirst();
    return new QueryCost(
        Double.parseDouble(row.get(0)),
        Double.parseDouble(row.get(1)),
        Double.parseDouble(row.get(2)),
        Long.parseLong(row.get(3)));
  }
}

package org.geoquilt.bench.questions;

import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.geoquilt.bench.mix.BenchClient;

/**
 * A question's answer, and what {@code system.queries} says of its statements.
 *
 * @param answer as {@code psql -At} prints it
 * @param cpuMillis of the workers and the gateway
 */
public record QuestionCost(
    String answer,
    double seconds,
    double cpuMillis,
    double busiestWorkerCpuMillis,
    double gatewayCpuMillis,
    long busiestNodeBytes,
    long peakMemoryBytes,
    long spilledBytes,
    long retries) {
  private static final String REPORT =
      """
      SELECT sum(cpu_ms + gateway_cpu_ms), sum(busiest_worker_cpu_ms), sum(gateway_cpu_ms),
        sum(busiest_node_bytes), max(peak_memory_bytes), sum(spilled_bytes), sum(retries)
      FROM system.queries WHERE application_name = '%s'""";

  /** Asks it once. */
  public static QuestionCost of(BenchClient client, Question question) throws SQLException {
    String name = UUID.randomUUID().toString();
    client.execute("SET application_name = '" + name + "'");
    long started = System.nanoTime();
    String answer = question.ask(client);
    double seconds = (System.nanoTime() - started) / 1e9;
    client.execute("RESET application_name");
    List<String> row = client.rows(REPORT.formatted(name)).getFirst();
    return new QuestionCost(
        answer,
        seconds,
        Double.parseDouble(row.get(0)),
        Double.parseDouble(row.get(1)),
        Double.parseDouble(row.get(2)),
        Long.parseLong(row.get(3)),
        Long.parseLong(row.get(4)),
        Long.parseLong(row.get(5)),
        Long.parseLong(row.get(6)));
  }
}

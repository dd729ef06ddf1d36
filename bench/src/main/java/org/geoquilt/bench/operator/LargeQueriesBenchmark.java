package org.geoquilt.bench.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.postgresql.copy.CopyOut;

/**
 * Runs queries far larger than any node's heap through JDBC, and checks each answer against a
 * formula. There are two groups for every five rows, and the rows of a group lie anywhere on the
 * map. The table stays for the next run.
 */
public final class LargeQueriesBenchmark {
  private static final int ROWS_PER_LOAD = 5_000_000;

  /** The slow reader takes this many rows, then sleeps for a tenth of a second. */
  private static final int ROWS_PER_SIP = 100_000;

  /** It also stalls once, for long enough that any unbounded buffer would fill the heap. */
  private static final Duration STALL = Duration.ofSeconds(30);

  private interface Query {
    String answer() throws SQLException, InterruptedException;
  }

  private final BenchClient client;
  private final long rows;
  private final long groups;
  private final String table;

  private LargeQueriesBenchmark(BenchClient client, long rows) {
    this.client = client;
    this.rows = rows;
    this.groups = rows / 5 * 2;
    this.table = "readings_" + rows;
  }

  public static void run(BenchServer server, long rows)
      throws SQLException, IOException, InterruptedException {
    try (BenchClient client = server.connect(0)) {
      LargeQueriesBenchmark benchmark = new LargeQueriesBenchmark(client, rows / 5 * 5);
      benchmark.load();
      benchmark.measureAll();
    }
  }

  /**
   * Loads whatever an earlier run has not. Row {@code id} belongs to device {@code id % groups}.
   */
  private void load() throws SQLException, IOException {
    client.execute(
        "CREATE TABLE IF NOT EXISTS %s (id bigint, device bigint, geom geometry(Point, 4326))"
            .formatted(table));
    long id = client.number("SELECT count(*) FROM " + table);
    SplittableRandom random = new SplittableRandom(id);
    while (id < rows) {
      String copy = "COPY " + table + " FROM STDIN CSV";
      try (Writer out = new BufferedWriter(new OutputStreamWriter(client.copyIn(copy), US_ASCII))) {
        for (long end = Math.min(rows, id + ROWS_PER_LOAD); id < end; id++) {
          out.write(id + "," + id % groups + ",SRID=4326;POINT(");
          out.write(random.nextInt(50_000) / 1e3 + " " + random.nextInt(50_000) / 1e3 + ")\n");
        }
      }
    }
  }

  private void measureAll() throws SQLException, InterruptedException {
    long sumOfIds = rows * (rows - 1) / 2;
    String byDevice =
        "SELECT device, count(*) AS n, max(id) AS last FROM " + table + " GROUP BY device";
    measure(
        "count the groups",
        "SELECT n, count(*) FROM (" + byDevice + ") g GROUP BY n ORDER BY n",
        "2|%d\n3|%d\n".formatted(groups / 2, groups / 2));
    measure(
        "top of the groups",
        byDevice + " ORDER BY n DESC, device DESC LIMIT 1",
        "%d|3|%d\n".formatted(groups / 2 - 1, rows - 1));
    measure(
        "equi-join with itself",
        "SELECT count(*), sum(a.id) FROM %s a JOIN %<s b ON a.device = b.id".formatted(table),
        rows + "|" + sumOfIds + "\n");
    measure(
        "export the groups",
        () -> export(byDevice, false),
        groups + "|" + groups * (groups - 1) / 2);
    measure(
        "export, read slowly", () -> export("SELECT * FROM " + table, true), rows + "|" + sumOfIds);
  }

  /** The number of rows, and the sum of their first column. */
  private String export(String query, boolean slowly) throws SQLException, InterruptedException {
    CopyOut copy = client.copyOut("COPY (" + query + ") TO STDOUT");
    long count = 0;
    long sum = 0;
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      String text = new String(row, US_ASCII);
      sum += Long.parseLong(text, 0, text.indexOf('\t'), 10);
      if (++count % ROWS_PER_SIP == 0 && slowly) {
        Thread.sleep(count == ROWS_PER_SIP ? STALL : Duration.ofMillis(100));
      }
    }
    return count + "|" + sum;
  }

  private void measure(String name, String sql, String expected)
      throws SQLException, InterruptedException {
    measure(name, () -> client.answer(sql), expected);
  }

  private void measure(String name, Query query, String expected)
      throws SQLException, InterruptedException {
    long cpuBefore = workerCpuMillis();
    long start = System.nanoTime();
    String answer = query.answer();
    double seconds = (System.nanoTime() - start) / 1e9;
    if (!answer.equals(expected)) {
      throw new IllegalStateException(name + " gave " + answer + " instead of " + expected);
    }
    double cpuSeconds = (workerCpuMillis() - cpuBefore) / 1e3;
    System.out.printf("%-24s right  %6.1f s  %6.1f s of workers' CPU%n", name, seconds, cpuSeconds);
  }

  private long workerCpuMillis() throws SQLException {
    return client.number("SELECT coalesce(sum(cpu_ms), 0)::bigint FROM system.workers");
  }
}

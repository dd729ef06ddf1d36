package org.geoquilt.bench.mix;

import com.google.common.hash.Hashing;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.QueryParameters;

/** Runs the queries one at a time. */
public record SoloRun(BenchServer server, PrintStream out) {
  /** Compares each answer with PostGIS's, and returns the queries that failed or were wrong. */
  public List<AtlasQuery> check(double scale) throws SQLException {
    List<AtlasQuery> failed = new ArrayList<>();
    try (BenchClient client = server.connect(0)) {
      for (AtlasQuery query : AtlasQuery.values()) {
        long started = System.nanoTime();
        String verdict = verdict(client, query, scale);
        out.printf("%-16s %8.3f s  %s%n", query.label(), Latencies.secondsSince(started), verdict);
        if (!verdict.equals("ok")) {
          failed.add(query);
        }
      }
    }
    out.printf("%d passed, %d failed%n", AtlasQuery.values().length - failed.size(), failed.size());
    return failed;
  }

  private static String verdict(BenchClient client, AtlasQuery query, double scale) {
    String expected =
        query
            .expected(scale)
            .orElseThrow(
                () -> new IllegalArgumentException("answers are known at 0.00025 and 0.0025 only"));
    try {
      return client.answer(query.sql(QueryParameters.CHECKED)).equals(expected) ? "ok" : "WRONG";
    } catch (SQLException e) {
      return "FAILED " + e.getMessage();
    }
  }

  /** Prints a digest of each whole answer, over the rows that were there before any mix. */
  public void digest(Atlas atlas) throws SQLException {
    LateLoads loads = new LateLoads(atlas);
    try (BenchClient client = server.connect(0)) {
      for (AtlasQuery query : AtlasQuery.values()) {
        String answer = client.answer(loads.beforeAny(query.sql(QueryParameters.CHECKED)));
        out.printf(
            "%-16s %8d rows  %s%n",
            query.label(),
            answer.lines().count(),
            Hashing.murmur3_128().hashString(answer, StandardCharsets.UTF_8));
      }
    }
  }

  /** Times each query, with other parameters in each run. */
  public void time(int runs) throws SQLException {
    double sumOfMedians = 0;
    try (BenchClient client = server.connect(0)) {
      for (AtlasQuery query : AtlasQuery.values()) {
        Latencies waits = new Latencies();
        double first = 0;
        for (int run = 0; run < runs; run++) {
          long started = System.nanoTime();
          client.rows(query.sql(QueryParameters.solo(run)));
          waits.add(Latencies.secondsSince(started));
          first = run == 0 ? waits.percentile(1) : first;
        }
        sumOfMedians += waits.percentile(0.5);
        out.printf(
            "%-16s first %8.3f  median %8.3f  worst %8.3f s%n",
            query.label(), first, waits.percentile(0.5), waits.percentile(1));
      }
    }
    out.printf("sum of medians %.3f s%n", sumOfMedians);
  }
}

package org.geoquilt.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;

/**
 * Asks questions one at a time, and prints a line for each. The digest of an answer must not change
 * with the number of workers, or with a fault.
 *
 * @param timeout of a statement; zero for none
 * @param check whether the tables are those for which PostGIS's answers are on file
 */
public record QuestionRun(BenchServer server, Duration timeout, boolean check, PrintStream out) {
  private static final double MIB = 1 << 20;

  /** Asks those of these names, or all if there are none. Returns whether none failed. */
  public boolean run(QuestionSet set, List<String> names) throws SQLException {
    out.printf(
        "%-26s %8s %9s %9s %9s %9s %9s %9s  %s%n",
        "question",
        "seconds",
        "CPU ms",
        "busiest",
        "gateway",
        "net MiB",
        "peak MiB",
        "spill MiB",
        "digest");
    boolean passed = true;
    for (Question question : set.questions()) {
      if (names.isEmpty() || names.contains(question.name())) {
        passed &= run(set, question);
      }
    }
    return passed;
  }

  private boolean run(QuestionSet set, Question question) throws SQLException {
    try (BenchClient client = server.connect(0)) {
      client.execute("SET statement_timeout = " + timeout.toMillis());
      try {
        QuestionCost cost = QuestionCost.of(client, question);
        boolean wrong = check && !set.isRight(question, cost.answer());
        print(question, cost, wrong ? " WRONG" : "");
        return !wrong;
      } catch (SQLException e) {
        out.printf(
            "%-26s FAILED %s%n", question.name(), e.getMessage().lines().toList().getFirst());
        return false;
      }
    }
  }

  private void print(Question question, QuestionCost cost, String verdict) {
    out.printf(
        "%-26s %8.2f %9.0f %9.0f %9.0f %9.2f %9.2f %9.1f  %s%s%n",
        question.name(),
        cost.seconds(),
        cost.cpuMillis(),
        cost.busiestWorkerCpuMillis(),
        cost.gatewayCpuMillis(),
        cost.busiestNodeBytes() / MIB,
        cost.peakMemoryBytes() / MIB,
        cost.spilledBytes() / MIB,
        Hashing.murmur3_32_fixed().hashString(cost.answer(), UTF_8),
        verdict);
  }
}

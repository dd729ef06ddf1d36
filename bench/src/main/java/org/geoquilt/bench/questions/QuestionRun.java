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
 */
public record QuestionRun(BenchServer server, Duration timeout, PrintStream out) {
  private static final double MIB = 1 << 20;
  private static final String WRONG = " WRONG";

  /** Says whether an answer is right. */
  public interface Judge {
    Judge NONE = (_, _) -> true;

    boolean accepts(Question question, String answer) throws SQLException;

    /** For scale 0.00025 and seed 1. */
    static Judge onFile(QuestionSet set) {
      return (question, answer) -> question.agrees(answer, set.answerOnFile(question));
    }

    /** Asks another server, which has the same tables. */
    static Judge by(BenchServer reference) {
      return (question, answer) -> {
        try (BenchClient client = reference.connect(0)) {
          return question.agrees(answer, question.ask(client));
        }
      };
    }
  }

  /** Returns whether none failed. */
  public boolean run(List<Question> questions, Judge judge) throws SQLException {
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
    for (Question question : questions) {
      passed &= run(question, judge);
    }
    return passed;
  }

  private boolean run(Question question, Judge judge) throws SQLException {
    try (BenchClient client = server.connect(0)) {
      client.execute("SET statement_timeout = " + timeout.toMillis());
      try {
        QuestionCost cost = QuestionCost.of(client, question);
        String verdict = verdict(question, cost.answer(), judge);
        print(question, cost, verdict);
        return !verdict.equals(WRONG);
      } catch (SQLException e) {
        out.printf(
            "%-26s FAILED %s%n", question.name(), e.getMessage().lines().toList().getFirst());
        return false;
      }
    }
  }

  private static String verdict(Question question, String answer, Judge judge) {
    try {
      return judge.accepts(question, answer) ? "" : WRONG;
    } catch (SQLException e) {
      return " unchecked: the reference failed with " + e.getSQLState();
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

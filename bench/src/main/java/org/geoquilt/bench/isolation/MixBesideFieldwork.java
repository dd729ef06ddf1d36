package org.geoquilt.bench.isolation;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.mix.Mix;
import org.geoquilt.bench.questions.Question;
import org.geoquilt.bench.questions.QuestionSet;

/**
 * What a few analysts who ask Fieldwork's questions without pause cost the others. The mix runs
 * alone, beside them, and alone again, with the same traffic. It passes if its p99 beside them is
 * within twice the better of the other two.
 *
 * @param traffic of the mix, whose analysts are those who ask no questions
 * @param ownLogins whether each analyst is a user, or all share the server's login
 */
public record MixBesideFieldwork(
    BenchServer server,
    Atlas atlas,
    Mix.Traffic traffic,
    int askers,
    boolean ownLogins,
    PrintStream out) {
  private static final double MOST_RATIO = 2;
  private static final Duration QUESTION_TIMEOUT = Duration.ofSeconds(90);

  /** Returns whether it passed, and no query of the mix failed. */
  public boolean run() throws SQLException, InterruptedException {
    try (Logins logins = new Logins(server)) {
      List<BenchServer> analysts = new ArrayList<>();
      for (int i = 0; i < traffic.analysts() + askers; i++) {
        analysts.add(
            ownLogins
                ? logins.create("analyst_" + i, i < traffic.analysts() ? "reader" : "loader")
                : server);
      }
      double before = p99("alone", analysts);
      Askers asking =
          new Askers(analysts.subList(traffic.analysts(), analysts.size()), traffic.seed());
      double beside;
      try (asking) {
        beside = p99("beside " + askers + " who ask Fieldwork's questions", analysts);
      }
      out.println("questions " + ImmutableSortedMultiset.copyOf(asking.outcomes));
      double after = p99("alone again", analysts);
      double ratio = beside / Math.min(before, after);
      out.printf(
          "p99 alone %.3f and %.3f s, beside Fieldwork %.3f s: %.2f times%n",
          before, after, beside, ratio);
      return ratio <= MOST_RATIO;
    }
  }

  /** Not a number if a query failed. */
  private double p99(String label, List<BenchServer> analysts)
      throws SQLException, InterruptedException {
    out.println("== " + label);
    Mix mix = new Mix(server, analysts::get, atlas, traffic, out);
    return mix.run() ? mix.p99() : Double.NaN;
  }

  /** Each goes through all the questions in an order of its own, until they are closed. */
  private static final class Askers implements AutoCloseable {
    private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
    private final Set<BenchClient> clients = ConcurrentHashMap.newKeySet();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean closed;

    Askers(List<BenchServer> logins, long seed) {
      for (int i = 0; i < logins.size(); i++) {
        int number = i;
        List<Question> order = new ArrayList<>(QuestionSet.FIELDWORK.questions());
        Collections.shuffle(order, new Random(seed * 1_000_003 + number));
        threads.add(
            Thread.ofPlatform()
                .daemon()
                .start(() -> keepAsking(logins.get(number), number, order)));
      }
    }

    private void keepAsking(BenchServer login, int number, List<Question> order) {
      for (int turn = 0; !closed; turn++) {
        Question question = order.get(turn % order.size());
        String outcome = question.name();
        try (BenchClient client = login.connect(number)) {
          ask(client, question, "tagged_" + number);
        } catch (SQLException failure) {
          outcome += closed ? " unfinished" : " FAILED " + failure.getSQLState();
        }
        outcomes.add(outcome);
      }
    }

    /** The table that a question saves is renamed, since several may ask it at once. */
    private void ask(BenchClient client, Question question, String table) throws SQLException {
      clients.add(client);
      try {
        client.execute("SET statement_timeout = " + QUESTION_TIMEOUT.toMillis());
        new Question(question.name(), question.script().replace("tagged", table)).ask(client);
      } finally {
        forget(client);
        if (question.script().contains("tagged")) {
          client.execute("DROP TABLE IF EXISTS " + table);
        }
      }
    }

    private synchronized void forget(BenchClient client) {
      clients.remove(client);
    }

    private synchronized void cancelAll() throws SQLException {
      for (BenchClient client : clients) {
        client.cancel();
      }
    }

    @Override
    public void close() throws SQLException {
      closed = true;
      for (Thread thread : threads) {
        while (thread.isAlive()) {
          cancelAll();
          Uninterruptibles.joinUninterruptibly(thread, Duration.ofMillis(200));
        }
      }
    }
  }
}

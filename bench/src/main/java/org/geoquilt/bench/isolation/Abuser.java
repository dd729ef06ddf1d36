package org.geoquilt.bench.isolation;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.mix.Latencies;

/** Keeps up an {@link Abuse} at the first gateway, until it is stopped by dropping its sockets. */
final class Abuser {
  private final List<BenchClient> clients = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
  private final Latencies answers = new Latencies();
  private volatile boolean stopped;

  /** Connects, and then starts all connections at once. */
  Abuser(BenchServer server, Abuse abuse) throws SQLException {
    for (int i = 0; i < abuse.connections(); i++) {
      clients.add(server.connect(0));
    }
    for (BenchClient client : clients) {
      threads.add(Thread.ofPlatform().daemon().start(() -> keepUp(client, abuse)));
    }
  }

  private void keepUp(BenchClient client, Abuse abuse) {
    String outcome;
    do {
      outcome = send(client, abuse);
      if (!stopped) {
        outcomes.add(outcome);
      }
    } while (!stopped && abuse.manner() == Abuse.Manner.REPEATING && !outcome.startsWith("08"));
  }

  private String send(BenchClient client, Abuse abuse) {
    long started = System.nanoTime();
    try {
      for (String statement : abuse.statements()) {
        if (abuse.manner() == Abuse.Manner.STALLING && statement.startsWith("COPY")) {
          client.copyOut(statement).readFromCopy();
        } else {
          client.execute(statement);
        }
      }
      answers.add(Latencies.secondsSince(started));
      return "ok";
    } catch (SQLException failure) {
      return Objects.toString(failure.getSQLState());
    }
  }

  /** Disconnects without a word. */
  void stop() throws SQLException, InterruptedException {
    stopped = true;
    for (BenchClient client : clients) {
      client.abort();
    }
    for (Thread thread : threads) {
      thread.join(Duration.ofSeconds(10));
    }
  }

  /** How its statements ended, and how soon the first of them was answered. */
  String describe() {
    String ends = ImmutableSortedMultiset.copyOf(outcomes).toString();
    return answers.count() == 0
        ? ends
        : "%s, answered in %.1f to %.1f s"
            .formatted(ends, answers.percentile(Double.MIN_VALUE), answers.percentile(1));
  }
}

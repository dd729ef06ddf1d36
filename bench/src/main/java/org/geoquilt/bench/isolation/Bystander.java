package org.geoquilt.bench.isolation;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.mix.Latencies;

/**
 * The noisy neighbour test: one user repeats a short join over all tiles, at the same gateway as
 * another user's {@link Abuse}. It passes if every join is right within two seconds, no node is
 * lost, and the cluster is free within a second of the abuser's leaving.
 */
public final class Bystander {
  private static final String JOIN =
      """
      SELECT r.category, count(*), sum(b.id) FROM reserves r
      JOIN burns b ON ST_Intersects(r.geom, b.geom) GROUP BY 1 ORDER BY 1""";

  private static final String NODES =
      "SELECT name, state FROM system.workers UNION ALL SELECT name, state FROM system.coordinators ORDER BY 1";

  private static final double MOST_WAIT_SECONDS = 2;
  private static final double MOST_STOP_SECONDS = 1;
  private static final int WARM_UP_JOINS = 100;
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** A task's CPU is counted only at its checkpoints, so a silent one must be waited for. */
  private static final Duration QUIET = Duration.ofSeconds(1);

  private static final Duration WATCH_LIMIT = Duration.ofMinutes(1);

  private final BenchServer server;
  private final Duration length;
  private final PrintStream out;

  /** With an administrator's login, and for how long each load is kept up. */
  public Bystander(BenchServer server, Duration length, PrintStream out) {
    this.server = server;
    this.length = length;
    this.out = out;
  }

  /** Runs the loads of these names, or all if there are none, and returns whether all passed. */
  public boolean run(List<String> names) throws IOException, SQLException, InterruptedException {
    boolean passed = true;
    try (Logins logins = new Logins(server);
        BenchClient watcher = server.connect(0);
        BenchClient client = logins.create("bystander", "reader").connect(0)) {
      BenchServer abuser = logins.create("abuser", "reader");
      for (int i = 0; i < WARM_UP_JOINS; i++) {
        client.answer(JOIN);
      }
      out.printf(
          "%-20s %6s %7s %7s %7s  %s%n",
          "beside", "joins", "p50 s", "worst s", "free s", "the abuser got");
      for (Abuse abuse : Abuse.all()) {
        if (names.isEmpty() || names.contains(abuse.name())) {
          passed &= endure(abuse, abuser, client, watcher);
        }
      }
    }
    return passed;
  }

  private boolean endure(Abuse abuse, BenchServer login, BenchClient client, BenchClient watcher)
      throws SQLException, InterruptedException {
    String expected = client.answer(JOIN);
    String nodes = watcher.answer(NODES);
    Latencies waits = new Latencies();
    String fault = "";
    Abuser abuser = new Abuser(login, abuse);
    for (long end = System.nanoTime() + length.toNanos(); System.nanoTime() - end < 0; ) {
      long started = System.nanoTime();
      try {
        fault = client.answer(JOIN).equals(expected) ? fault : " WRONG";
      } catch (SQLException failure) {
        fault = " FAILED " + failure.getMessage().lines().findFirst().orElse("");
      }
      waits.add(Latencies.secondsSince(started));
      Thread.sleep(PAUSE);
    }
    long stopped = System.nanoTime();
    abuser.stop();
    double free = (lastSeenBusy(watcher, stopped) - stopped) / 1e9;
    fault += waits.percentile(1) > MOST_WAIT_SECONDS ? " WAITED" : "";
    fault += free > MOST_STOP_SECONDS ? " STOPPED LATE" : "";
    fault += watcher.answer(NODES).equals(nodes) ? "" : " A NODE IS DOWN";
    out.printf(
        "%-20s %6d %7.3f %7.3f %7.2f  %s%s%n",
        abuse.name(),
        waits.count(),
        waits.percentile(0.5),
        waits.percentile(1),
        free,
        abuser.describe(),
        fault);
    return fault.isEmpty();
  }

  /**
   * The end of the last poll that found a query running or CPU spent: no earlier than the truth.
   */
  private static long lastSeenBusy(BenchClient watcher, long since)
      throws SQLException, InterruptedException {
    long busy = since;
    String spent = "";
    while (System.nanoTime() - busy < QUIET.toNanos() || spent.isEmpty()) {
      long running =
          watcher.number(
              "SELECT count(*) FROM system.queries WHERE state IN ('queued', 'running') AND sql NOT LIKE '%system.%'");
      String now = watcher.answer("SELECT cpu_ms FROM system.workers ORDER BY name");
      busy = now.equals(spent) && running == 0 ? busy : System.nanoTime();
      spent = now;
      if (busy - since > WATCH_LIMIT.toNanos()) {
        break;
      }
      Thread.sleep(PAUSE);
    }
    return busy;
  }
}

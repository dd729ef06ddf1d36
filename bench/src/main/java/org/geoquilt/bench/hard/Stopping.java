package org.geoquilt.bench.hard;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;

/** How long the workers go on spending CPU on a long join after its client has stopped it. */
public final class Stopping {
  private static final Duration HEAD_START = Duration.ofSeconds(2);

  /** A task's CPU is counted only when it pauses or ends, so a silent one must be waited for. */
  private static final Duration WATCH = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(25);

  private enum Way {
    CANCEL,
    DISCONNECT,
    TIMEOUT
  }

  private record LongJoin(String name, String from) {}

  private static final List<LongJoin> JOINS =
      List.of(
          new LongJoin(
              "chain",
              """
              chain_first a, chain_second b, chain_first c
              WHERE ST_Intersects(a.geom, b.geom) AND ST_Intersects(b.geom, c.geom)
                AND md5((a.id + c.id)::text) > b.id::text"""),
          new LongJoin(
              "distance", "chain_first a, chain_second b WHERE ST_DWithin(a.geom, b.geom, 5)"),
          new LongJoin(
              "overlay",
              """
              chain_first a, chain_second b WHERE ST_Intersects(a.geom, b.geom)
                AND ST_Area(ST_Buffer(ST_Intersection(a.geom, b.geom), 1, 64)) > 0"""),
          new LongJoin(
              "nearest",
              """
              chain_first a, LATERAL (SELECT id FROM chain_second b WHERE b.id = a.id
                ORDER BY a.geom <-> b.geom LIMIT 2) b"""),
          new LongJoin("all pairs", "chain_first a, chain_second b WHERE a.id * 0.5 > b.id"));

  private final BenchServer server;
  private final BenchClient watcher;

  private Stopping(BenchServer server, BenchClient watcher) {
    this.server = server;
    this.watcher = watcher;
  }

  /** Joins the tables of {@link BlowUp}. */
  public static void run(BenchServer server, int squares, PrintStream out)
      throws SQLException, IOException, InterruptedException {
    try (BenchClient watcher = server.connect(0);
        Fixture fixture = new Fixture(watcher)) {
      new BlowUp(watcher, squares).load(fixture);
      Stopping stopping = new Stopping(server, watcher);
      out.printf("ms until the workers are free, after %s%n", List.of(Way.values()));
      for (LongJoin join : JOINS) {
        out.printf("%-10s", join.name);
        for (Way way : Way.values()) {
          out.printf(" %6d", stopping.millisToStop("SELECT count(*) FROM " + join.from, way));
        }
        out.println();
      }
    }
  }

  private long millisToStop(String sql, Way way) throws SQLException, InterruptedException {
    try (BenchClient client = server.connect(0)) {
      if (way == Way.TIMEOUT) {
        client.execute("SET statement_timeout = " + HEAD_START.toMillis());
      }
      FutureTask<String> query = new FutureTask<>(() -> client.answer(sql));
      long stopped = System.nanoTime() + HEAD_START.toNanos();
      Thread.startVirtualThread(query);
      Thread.sleep(HEAD_START.minus(POLL));
      if (query.isDone()) {
        throw new IllegalStateException(
            "it ended too soon: %s: %s"
                .formatted(
                    sql, query.state() == Future.State.FAILED ? query.exceptionNow() : "finished"));
      }
      Thread.sleep(POLL);
      switch (way) {
        case CANCEL -> client.cancel();
        case DISCONNECT -> client.abort();
        case TIMEOUT -> {}
      }
      return Duration.ofNanos(lastSeenBusy() - stopped).toMillis();
    }
  }

  /** The end of the last poll that found more CPU spent, which is no earlier than the truth. */
  private long lastSeenBusy() throws SQLException, InterruptedException {
    long busy = System.nanoTime();
    String spent = "";
    while (System.nanoTime() - busy < WATCH.toNanos()) {
      String now = watcher.answer("SELECT cpu_ms FROM system.workers ORDER BY name");
      busy = now.equals(spent) ? busy : System.nanoTime();
      spent = now;
      Thread.sleep(POLL);
    }
    return busy;
  }
}

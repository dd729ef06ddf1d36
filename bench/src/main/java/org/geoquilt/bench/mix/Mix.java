package org.geoquilt.bench.mix;

import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.QueryParameters;
import org.geoquilt.client.ParallelClients;

/**
 * A closed-loop benchmark: one run of the main job: analysts with no think time, while new rows
 * arrive.
 */
public final class Mix {
  /**
   * The traffic.
   *
   * @param loadEvery the pause before each pair of late loads; zero for none
   * @param samples how many answers to keep for {@link #verify}
   */
  public record Traffic(
      int analysts, Duration length, Duration loadEvery, long seed, int samples) {}

  /** Analysts whose queries fail go home once so many have. */
  private static final int MAX_FAILURES = 100;

  private final BenchServer server;
  private final IntFunction<BenchServer> logins;
  private final Atlas atlas;
  private final Traffic traffic;
  private final PrintStream out;
  private final LateLoads loads;
  private final AnswerSamples samples;
  private final Map<AtlasQuery, Latencies> waits = new EnumMap<>(AtlasQuery.class);
  private final Latencies allWaits = new Latencies();
  private final Latencies loadWaits = new Latencies();
  private final Latencies loadTails = new Latencies();
  private final AtomicInteger loadsBegun = new AtomicInteger();
  private final AtomicInteger loadsAcknowledged = new AtomicInteger();
  private final AtomicInteger failures = new AtomicInteger();

  public Mix(BenchServer server, Atlas atlas, Traffic traffic, PrintStream out) {
    this(server, _ -> server, atlas, traffic, out);
  }

  /** With a login for each analyst, by number. */
  public Mix(
      BenchServer server,
      IntFunction<BenchServer> logins,
      Atlas atlas,
      Traffic traffic,
      PrintStream out) {
    this.server = server;
    this.logins = logins;
    this.atlas = atlas;
    this.traffic = traffic;
    this.out = out;
    this.loads = new LateLoads(atlas);
    this.samples = new AnswerSamples(traffic.samples);
    for (AtlasQuery query : AtlasQuery.values()) {
      waits.put(query, new Latencies());
    }
  }

  /** Runs it, prints the waits, and returns whether every query was answered. */
  public boolean run() throws SQLException, InterruptedException {
    try (BenchClient client = server.connect(0)) {
      if (client.number("SELECT count(*) FROM reserves") != atlas.ids(AtlasTable.RESERVES)) {
        throw new IllegalArgumentException(
            "the server holds an Atlas of another scale; give --scale");
      }
      loadsBegun.set(loads.made(client));
      loadsAcknowledged.set(loadsBegun.get());
    }
    WorkerCpu before = WorkerCpu.read(server);
    ClientPauses pauses = ClientPauses.read();
    long started = System.nanoTime();
    long deadline = started + traffic.length.toNanos();
    ParallelClients.run(
        traffic.analysts + 1,
        number -> {
          if (number < traffic.analysts) {
            keepAsking(number, deadline);
          } else if (traffic.loadEvery.isPositive()) {
            keepLoading(deadline);
          }
        });
    report(Latencies.secondsSince(started), before);
    out.println(ClientPauses.read().describeSince(pauses));
    return failures.get() == 0;
  }

  /** In seconds, once it has run. */
  public double p99() {
    return allWaits.percentile(0.99);
  }

  /** Whether a server with the same Atlas agrees with the sampled answers, on their snapshots. */
  public boolean verify(BenchServer reference) throws SQLException {
    return samples.verify(reference, loads, out);
  }

  /** An analyst whose query fails connects again, to another gateway if need be, and goes on. */
  private void keepAsking(int analyst, long deadline) throws SQLException {
    SplittableRandom random = new SplittableRandom(traffic.seed * 1_000_000 + analyst);
    while (System.nanoTime() - deadline < 0 && failures.get() < MAX_FAILURES) {
      BenchClient client = logins.apply(analyst).connect(analyst);
      try (client) {
        while (System.nanoTime() - deadline < 0) {
          ask(client, AtlasQuery.draw(random), QueryParameters.draw(random, atlas.scale()));
        }
      } catch (SQLException e) {
        failures.incrementAndGet();
        out.println("FAILED " + e.getSQLState() + " " + e.getMessage());
      }
    }
  }

  private void ask(BenchClient client, AtlasQuery query, QueryParameters parameters)
      throws SQLException {
    String sql = query.sql(parameters);
    int fewestLoads = loadsAcknowledged.get();
    long started = System.nanoTime();
    String answer = client.answer(sql);
    double wait = Latencies.secondsSince(started);
    waits.get(query).add(wait);
    allWaits.add(wait);
    samples.offer(new AnswerSamples.Sample(sql, answer, fewestLoads, loadsBegun.get()));
  }

  private void keepLoading(long deadline) throws SQLException, InterruptedException {
    while (System.nanoTime() + traffic.loadEvery.toNanos() - deadline < 0) {
      Thread.sleep(traffic.loadEvery);
      try (BenchClient client = server.connect(0)) {
        for (int table = 0; table < 2; table++) {
          long started = System.nanoTime();
          long sent = loads.makeNext(client, loadsBegun.getAndIncrement());
          loadsAcknowledged.incrementAndGet();
          loadWaits.add(Latencies.secondsSince(started));
          loadTails.add(Latencies.secondsSince(sent));
        }
      }
    }
  }

  private void report(double seconds, WorkerCpu before) throws SQLException {
    waits.forEach((query, its) -> out.println(its.line(query.label())));
    out.println(allWaits.line("all"));
    out.printf(
        "throughput %.2f queries/s, %d failed%n", allWaits.count() / seconds, failures.get());
    out.printf("loads %d, slowest %.1f s%n", loadWaits.count(), loadWaits.percentile(1));
    out.printf("longest wait after a load's last row %.1f s%n", loadTails.percentile(1));
    if (!before.millis().isEmpty()) {
      out.println(WorkerCpu.read(server).describeSince(before, allWaits.count()));
    }
  }
}

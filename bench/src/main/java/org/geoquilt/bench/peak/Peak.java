package org.geoquilt.bench.peak;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.bench.atlas.Atlas;

/** One run of Peak: it sends the traffic, prints the waits, and has the record judged. */
public final class Peak {
  /** Peak allows no longer wait, so the timed part ends this long after the last request is due. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private static final int CORRECTORS = 16;

  /** The cluster answers about one probe for so many other requests of its busiest kind. */
  private static final double REQUESTS_PER_PROBE = 100;

  private static final double SHORTEST_PROBE_PAUSE = 0.25;
  private static final double LONGEST_PROBE_PAUSE = 2;

  private final Gateways gateways;
  private final Atlas atlas;
  private final PeakTraffic traffic;
  private final ClientSetup setup;
  private final PrintStream out;
  private final double length;
  private final RunClock clock = new RunClock();
  private final WriteLog log = new WriteLog(clock);
  private final Findings findings;
  private final WaitTable waits;
  private final QueryRequests queries;
  private final List<RequestQueue> queues = new ArrayList<>();

  public Peak(Gateways gateways, Atlas atlas, PeakTraffic traffic, PrintStream out) {
    this(gateways, atlas, traffic, ClientSetup.ALONE, out);
  }

  /** One client's part of a run, whose machines send this traffic between them. */
  public Peak(
      Gateways gateways, Atlas atlas, PeakTraffic ofAll, ClientSetup setup, PrintStream out) {
    this.gateways = gateways;
    this.atlas = atlas;
    this.traffic = setup.shareOf(ofAll);
    this.setup = setup;
    this.out = out;
    length = RunClock.seconds(traffic.length());
    findings = new Findings(out);
    waits = new WaitTable(length, out);
    queries = new QueryRequests(atlas, traffic, log, clock);
  }

  /**
   * Runs it, once. Returns whether all that was checked is right; a missed target does not count.
   * Throws if the server does not let its rows be counted, before the run or after it.
   */
  public boolean run() throws InterruptedException {
    Census before = setup.fresh() || !setup.sendsWrites() ? Census.AS_LOADED : takeCensus();
    log.inherit(before.observation().writes());
    List<Observation> probes = sendTraffic(before);
    if (!setup.sendsWrites()) {
      out.println("SHARE " + waits.summary());
      return true;
    }
    Census after = takeCensus();
    String checks =
        new PeakJudge(atlas, log.attempts(), findings, out)
            .judge(before, probes, queries.samples(), after, setup.sampleDirectory());
    String scope = setup.machines() == 1 ? "PEAK " : "SHARE ";
    out.println(scope + waits.summary() + " " + checks + " " + findings.summary());
    return findings.isEmpty();
  }

  private Census takeCensus() throws InterruptedException {
    return Census.take(gateways, atlas, log.attempts().keySet(), clock, traffic.patience());
  }

  private List<Observation> sendTraffic(Census before) throws InterruptedException {
    try (ClientThreads clients = new ClientThreads(gateways);
        ClientThreads prober = new ClientThreads(gateways);
        VisibilityProbe probe = new VisibilityProbe(gateways, atlas, log, clock, probePause())) {
      addClients(clients, before);
      prober.add(_ -> probe.run());
      if (!clients.awaitConnections(traffic.patience())) {
        out.println("Some clients are still connecting.");
      }
      // Each connection prepares its first request now, and then waits for the clock.
      prober.start();
      clients.start();
      if (setup.startQuery().isPresent()) {
        out.println("Ready to start.");
        StartSignal.await(gateways, setup.startQuery().get());
      }
      timeRequests(clients);
      prober.awaitEnd(Duration.ZERO);
      return probe.observations();
    }
  }

  private void timeRequests(ClientThreads clients) throws InterruptedException {
    try (ClientHealth health = ClientHealth.start(clock)) {
      Instant start = Instant.now();
      out.printf("Sending for %d s, from %s.%n", traffic.length().toSeconds(), start);
      clock.start();
      clients.awaitEnd(traffic.length().plus(LONGEST_WAIT));
      clock.sleepUntil(length);
      waits.close();
      // Only the checks still need answers: the outcomes of the writes, and the sampled queries.
      queries.abandonUnsampled();
      clients.awaitEnd(traffic.patience());
      queues.forEach(RequestQueue::missRemaining);
      waits.print();
      health.print(out);
      setup.waitFile().ifPresent(file -> saveWaits(file, start));
    }
  }

  private void saveWaits(Path file, Instant start) {
    try {
      new WaitRecord(setup.machine(), setup.machines(), length, start, waits.entries()).write(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private double probePause() {
    boolean open = traffic.queryRate() != PeakTraffic.NO_THINK_TIME;
    double rate = Math.max(open ? traffic.queryRate() : 0, traffic.feedRate());
    return Math.clamp(REQUESTS_PER_PROBE / rate, SHORTEST_PROBE_PAUSE, LONGEST_PROBE_PAUSE);
  }

  private void addClients(ClientThreads clients, Census before) {
    SplittableRandom random = new SplittableRandom(traffic.seed());
    if (traffic.analysts() > 0) {
      Arrivals arrivals =
          traffic.queryRate() == PeakTraffic.NO_THINK_TIME
              ? Arrivals.onDemand(clock, length, random.split())
              : Arrivals.poisson(traffic.queryRate(), length, random.split());
      Gateways hurried = gateways.withQueueTimeout(traffic.queueTimeout());
      RequestQueue queue = newQueue(arrivals, queries);
      for (int analyst = 0; analyst < traffic.analysts(); analyst++) {
        clients.add(queue::serve, hurried);
      }
    }
    if (setup.sendsWrites()) {
      addWriters(clients, before, random);
    }
  }

  private void addWriters(ClientThreads clients, Census before, SplittableRandom random) {
    WriteRequests writes = new WriteRequests(atlas, log, findings);
    addQueue(
        clients,
        traffic.writers(),
        Arrivals.poisson(traffic.feedRate(), length, random.split()),
        writes.feed(before.nextFeedLoad()));
    addQueue(
        clients,
        CORRECTORS,
        Arrivals.poisson(traffic.correctionRate(), length, random.split()),
        writes.corrections());
    addQueue(
        clients,
        1,
        Arrivals.periodic(RunClock.seconds(traffic.loadEvery()) / 2, length, random.split()),
        writes.lateLoads(before.lateLoads()));
  }

  private RequestQueue newQueue(Arrivals arrivals, RequestSource source) {
    RequestQueue queue =
        new RequestQueue(arrivals, source, waits, clock, length + RunClock.seconds(LONGEST_WAIT));
    queues.add(queue);
    return queue;
  }

  private void addQueue(
      ClientThreads clients, int connections, Arrivals arrivals, RequestSource source) {
    RequestQueue queue = newQueue(arrivals, source);
    for (int connection = 0; connection < connections; connection++) {
      clients.add(queue::serve);
    }
  }
}

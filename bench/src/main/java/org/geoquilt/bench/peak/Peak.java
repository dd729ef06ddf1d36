package org.geoquilt.bench.peak;

import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.mix.ClientPauses;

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
  private final PrintStream out;
  private final double length;
  private final RunClock clock = new RunClock();
  private final WriteLog log = new WriteLog(clock);
  private final Findings findings;
  private final WaitTable waits;
  private final QueryRequests queries;
  private final List<RequestQueue> queues = new ArrayList<>();

  public Peak(Gateways gateways, Atlas atlas, PeakTraffic traffic, PrintStream out) {
    this.gateways = gateways;
    this.atlas = atlas;
    this.traffic = traffic;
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
    return run(Optional.empty());
  }

  /**
   * The same, but given a directory, it saves the sampled answers there for {@link AnswerChecker}.
   */
  public boolean run(Optional<Path> sampleDirectory) throws InterruptedException {
    Census before = takeCensus();
    log.inherit(before.observation().writes());
    ClientPauses pauses = ClientPauses.read();
    List<Observation> probes = sendTraffic(before);
    waits.print();
    out.println(ClientPauses.read().describeSince(pauses));
    Census after = takeCensus();
    String checks =
        new PeakJudge(atlas, log.attempts(), findings, out)
            .judge(before, probes, queries.samples(), after, sampleDirectory);
    out.println("PEAK " + waits.summary() + " " + checks + " " + findings.summary());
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
      out.printf("Sending for %d s.%n", traffic.length().toSeconds());
      clock.start();
      prober.start();
      clients.start();
      clients.awaitEnd(traffic.length().plus(LONGEST_WAIT));
      clock.sleepUntil(length);
      waits.close();
      // Only the checks still need answers: the outcomes of the writes, and the sampled queries.
      queries.abandonUnsampled();
      clients.awaitEnd(traffic.patience());
      prober.awaitEnd(Duration.ZERO);
      queues.forEach(RequestQueue::missRemaining);
      return probe.observations();
    }
  }

  private double probePause() {
    boolean open = traffic.queryRate() != PeakTraffic.NO_THINK_TIME;
    double rate = Math.max(open ? traffic.queryRate() : 0, traffic.feedRate());
    return Math.clamp(REQUESTS_PER_PROBE / rate, SHORTEST_PROBE_PAUSE, LONGEST_PROBE_PAUSE);
  }

  private void addClients(ClientThreads clients, Census before) {
    SplittableRandom random = new SplittableRandom(traffic.seed());
    WriteRequests writes = new WriteRequests(atlas, log, findings);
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

package org.geoquilt.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.mix.Mix;
import org.geoquilt.bench.peak.ClientSetup;
import org.geoquilt.bench.peak.Failover;
import org.geoquilt.bench.peak.Gateways;
import org.geoquilt.bench.peak.Peak;
import org.geoquilt.bench.peak.PeakTraffic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "mix",
    description = {
      "The main job: analysts ask while new rows arrive.",
      "With --rate or --feed it is Peak, which checks sampled answers and every write.",
      "Several machines share Peak's queries. The first also sends the writes, and makes the checks."
    })
final class MixCommand implements Callable<Integer> {
  private static final int USUAL_ANALYSTS = 40;
  private static final int PEAK_ANALYSTS = 400;
  private static final int PEAK_SAMPLES = 20;

  @Mixin ServerOption target;
  @Mixin AtlasOptions data;
  @Mixin MachineOptions share;

  @Option(
      names = "--analysts",
      description = "Connections that send queries. Default: 40, or 400 with --rate.")
  Integer analysts;

  @Option(
      names = "--rate",
      description = "Queries a second, at random moments. Without it, analysts have no think time.")
  Double rate;

  @Option(
      names = "--queue-timeout",
      description =
          "In Peak, the milliseconds for which a query may wait for its turn; 0 for ever.")
  int queueTimeout;

  @Option(names = "--feed", description = "Loads of about 100 sightings a second.")
  Double feed;

  @Option(names = "--writers", description = "Connections that send the feed.")
  int writers = 64;

  @Option(
      names = "--corrections",
      description = "Updates and deletes by id a second. Default: a tenth of --feed.")
  Double corrections;

  @Option(names = "--seconds", description = "For how long they send queries.")
  int seconds = 120;

  @Option(names = "--load-every", description = "Seconds between pairs of loads; 0 for none.")
  int loadEvery = 30;

  @Option(names = "--traffic-seed", description = "Decides the queries and their parameters.")
  long trafficSeed = 1;

  @Option(
      names = "--verify",
      description =
          "Afterwards, check so many sampled answers, each on its own snapshot. Default: 0, or 20"
              + " with --rate or --feed.")
  Integer verify;

  // This lets several machines share the check, which takes minutes for each answer at scale 1.
  // It is off by default, since the run then checks no answer itself. See
  // journal/checking-answers-at-scale.md.
  @Option(
      names = "--save-samples",
      paramLabel = "DIRECTORY",
      description =
          "Save Peak's sampled answers in this new directory, for check-samples, instead of checking them.")
  Path sampleDirectory;

  // Turn this on when gateways are made to fail, to see how long their clients wait. It is off by
  // default, since Peak counts every error as a miss. See journal/peak-under-faults.md.
  @Option(
      names = "--fail-over",
      description =
          "Send a request of Peak again through the next gateway, if its own is lost, cut off, or"
              + " silent for 1.5 s. Its wait goes on meanwhile.")
  boolean failsOver;

  // Turn this on to time a cluster's return from a power loss without the backlog of its absence.
  // It is off by default, since a short outage then costs waits and no errors. See
  // journal/client-of-peak.md.
  @Option(
      names = "--drop-in-outage",
      description =
          "With --fail-over, a request that is due while every gateway is silent fails unsent.")
  boolean dropsInOutage;

  @Option(
      names = "--start-when",
      paramLabel = "SQL",
      description = "Connect, and begin Peak as soon as this query returns a row.")
  String startQuery;

  @Option(
      names = "--fresh",
      description =
          "Nothing has been written since Atlas was loaded, so Peak need not count the rows first.")
  boolean fresh;

  @Option(
      names = "--save-waits",
      paramLabel = "FILE",
      description = "Save every wait of Peak in this file, for `bench waits`.")
  Path waitFile;

  @Option(
      names = "--patience",
      description = "Seconds for each of Peak's untimed steps, such as counting the rows.")
  long patience = PeakTraffic.USUAL_PATIENCE.toSeconds();

  @Option(
      names = "--reference",
      paramLabel = "postgresql://USER@HOST:PORT/DATABASE",
      description = "Ask this server, which has the same Atlas and is given the late loads.")
  String reference;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    boolean peak = rate != null || feed != null || corrections != null;
    return peak ? runPeak() : runClosedLoop();
  }

  private int runPeak() throws IOException, InterruptedException {
    if (reference != null) {
      throw new IllegalArgumentException(
          "--reference cannot be used with --rate or --feed, which compute the right answers");
    }
    double loads = requireNonNullElse(feed, 0.0);
    PeakTraffic traffic =
        new PeakTraffic(
            requireNonNullElse(analysts, rate == null ? USUAL_ANALYSTS : PEAK_ANALYSTS),
            requireNonNullElse(rate, PeakTraffic.NO_THINK_TIME),
            writers,
            loads,
            requireNonNullElse(corrections, loads / 10),
            Duration.ofSeconds(loadEvery),
            Duration.ofSeconds(seconds),
            Duration.ofSeconds(patience),
            trafficSeed,
            requireNonNullElse(verify, PEAK_SAMPLES),
            Duration.ofMillis(queueTimeout));
    Gateways gateways = Gateways.of(target.server());
    if (dropsInOutage && !failsOver) {
      throw new IllegalArgumentException("--drop-in-outage needs --fail-over");
    } else if (!failsOver) {
      return runPeak(gateways, traffic);
    }
    try (Failover failover = Failover.watch(gateways, dropsInOutage)) {
      return runPeak(gateways.with(failover), traffic);
    }
  }

  private int runPeak(Gateways gateways, PeakTraffic traffic)
      throws IOException, InterruptedException {
    Peak peak = new Peak(gateways, data.atlas(), traffic, setup(), System.out);
    if (waitFile != null) {
      // A path that cannot be written fails now, and not after the run.
      Files.writeString(waitFile, "");
    }
    if (sampleDirectory != null && share.machine == 1) {
      if (Files.exists(sampleDirectory)) {
        throw new IllegalArgumentException(
            "--save-samples needs a new directory, and " + sampleDirectory + " exists");
      }
      Files.createDirectories(sampleDirectory);
    }
    return peak.run() ? 0 : 1;
  }

  private ClientSetup setup() {
    return new ClientSetup(
        share.machine,
        share.machines,
        fresh,
        Optional.ofNullable(startQuery),
        Optional.ofNullable(sampleDirectory),
        Optional.ofNullable(waitFile));
  }

  private int runClosedLoop() throws IOException, SQLException, InterruptedException {
    if (sampleDirectory != null) {
      throw new IllegalArgumentException("--save-samples needs --rate or --feed");
    } else if (!setup().equals(ClientSetup.ALONE)) {
      throw new IllegalArgumentException(
          "--machines, --start-when, --fresh and --save-waits need --rate or --feed");
    }
    int samples = requireNonNullElse(verify, 0);
    BenchServer server = target.server();
    BenchServer judge = reference == null ? server : BenchServer.parse(reference);
    Mix.Traffic traffic =
        new Mix.Traffic(
            requireNonNullElse(analysts, USUAL_ANALYSTS),
            Duration.ofSeconds(seconds),
            Duration.ofSeconds(loadEvery),
            trafficSeed,
            samples);
    Mix mix = new Mix(server, data.atlas(), traffic, System.out);
    boolean answered = mix.run();
    boolean right = samples == 0 || mix.verify(judge);
    return answered && right ? 0 : 1;
  }
}

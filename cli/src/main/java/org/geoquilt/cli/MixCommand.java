package org.geoquilt.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.mix.Mix;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mix", description = "The main job: analysts at peak while new rows arrive.")
final class MixCommand implements Callable<Integer> {
  @Mixin ServerOption target;
  @Mixin AtlasOptions data;

  @Option(names = "--analysts", description = "Clients, with no think time.")
  int analysts = 40;

  @Option(names = "--seconds", description = "For how long they send queries.")
  int seconds = 120;

  @Option(names = "--load-every", description = "Seconds between pairs of loads; 0 for none.")
  int loadEvery = 30;

  @Option(names = "--traffic-seed", description = "Decides the queries and their parameters.")
  long trafficSeed = 1;

  @Option(
      names = "--verify",
      description = "Afterwards, ask for so many sampled answers again, each on its own snapshot.")
  int verify;

  @Option(
      names = "--reference",
      paramLabel = "postgresql://USER@HOST:PORT/DATABASE",
      description = "Ask this server, which has the same Atlas and is given the late loads.")
  String reference;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    BenchServer server = target.server();
    BenchServer judge = reference == null ? server : BenchServer.parse(reference);
    Mix.Traffic traffic =
        new Mix.Traffic(
            analysts,
            Duration.ofSeconds(seconds),
            Duration.ofSeconds(loadEvery),
            trafficSeed,
            verify);
    Mix mix = new Mix(server, data.atlas(), traffic, System.out);
    boolean answered = mix.run();
    boolean right = verify == 0 || mix.verify(judge);
    return answered && right ? 0 : 1;
  }
}

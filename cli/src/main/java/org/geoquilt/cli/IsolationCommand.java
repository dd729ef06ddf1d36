package org.geoquilt.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.geoquilt.bench.isolation.Bystander;
import org.geoquilt.bench.isolation.MixBesideFieldwork;
import org.geoquilt.bench.mix.Mix;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "isolation",
    description = "What one analyst's load costs the others. Needs Atlas loaded.")
final class IsolationCommand {
  @Command(description = "Repeat one user's short join beside each of another's abusive loads.")
  int abuse(
      @Mixin ServerOption target,
      @Option(names = "--seconds", defaultValue = "20", description = "Of each load.") int seconds,
      @Parameters(arity = "0..*", paramLabel = "NAME", description = "Only these.")
          List<String> names)
      throws IOException, SQLException, InterruptedException {
    Bystander bystander = new Bystander(target.server(), Duration.ofSeconds(seconds), System.out);
    return bystander.run(names == null ? List.of() : names) ? 0 : 1;
  }

  @Command(
      description = "Run the mix alone, beside analysts who ask Fieldwork's questions, and alone.")
  int fieldwork(
      @Mixin ServerOption target,
      @Mixin AtlasOptions data,
      @Option(names = "--seconds", defaultValue = "120", description = "Of each of the three.")
          int seconds,
      @Option(names = "--analysts", defaultValue = "36", description = "In the mix.") int analysts,
      @Option(names = "--askers", defaultValue = "4", description = "Beside them.") int askers,
      // Tries fairness among users, not within one: the mix's p99 was 0.79 s with it and 1.09 s
      // without (journal/isolation-runs.md). Off by default because it makes users on the server.
      // Turn it
      // on if the real analysts have a login each. See journal/fairness.md.
      @Option(names = "--own-logins", description = "Make each analyst a user.") boolean ownLogins,
      @Option(names = "--load-every", defaultValue = "30", description = "Seconds; 0 for no loads.")
          int loadEvery,
      @Option(names = "--traffic-seed", defaultValue = "1", description = "Decides the queries.")
          long seed)
      throws IOException, SQLException, InterruptedException {
    Mix.Traffic traffic =
        new Mix.Traffic(
            analysts, Duration.ofSeconds(seconds), Duration.ofSeconds(loadEvery), seed, 0);
    return new MixBesideFieldwork(
                target.server(), data.atlas(), traffic, askers, ownLogins, System.out)
            .run()
        ? 0
        : 1;
  }
}

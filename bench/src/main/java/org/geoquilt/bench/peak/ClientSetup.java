package org.geoquilt.bench.peak;

import java.nio.file.Path;
import java.util.Optional;

/**
 * One client's part in a run of Peak: its share of the traffic, when it begins, and what it saves.
 *
 * <p>The machines of a run divide the queries and their connections evenly. The first also sends
 * all writes and takes all samples, since the checks compare their times on one clock. So a run on
 * several machines is checked exactly as one on a single machine.
 *
 * @param machine this one's number, from 1
 * @param fresh whether the server is taken to hold Atlas just as it was loaded, so that no census
 *     precedes the run. If it holds anything else, the census after the run fails it
 * @param startQuery if present, the run begins as soon as this query returns a row
 * @param sampleDirectory if present, sampled answers are saved there for {@link AnswerChecker}
 * @param waitFile if present, each request's wait is saved there for {@link WaitRecord}
 */
public record ClientSetup(
    int machine,
    int machines,
    boolean fresh,
    Optional<String> startQuery,
    Optional<Path> sampleDirectory,
    Optional<Path> waitFile) {
  /** The only client, which counts the rows, begins at once, and checks its answers itself. */
  public static final ClientSetup ALONE =
      new ClientSetup(1, 1, false, Optional.empty(), Optional.empty(), Optional.empty());

  private static final int MOST_MACHINES = 1000;

  /** An odd number that keeps the machines' seeds apart from those of other runs. */
  private static final long SEED_STEP = 0x5851F42D4C957F2DL;

  public ClientSetup {
    if (machines > MOST_MACHINES || machine < 1 || machine > machines) {
      throw new IllegalArgumentException(
          "--machine must be from 1 to --machines, which is at most " + MOST_MACHINES);
    }
  }

  boolean sendsWrites() {
    return machine == 1;
  }

  /** Returns this machine's part. Independent Poisson streams add up to a Poisson stream. */
  PeakTraffic shareOf(PeakTraffic all) {
    if (all.analysts() > 0 && all.analysts() < machines) {
      throw new IllegalArgumentException("--analysts must be at least --machines");
    }
    return new PeakTraffic(
        (all.analysts() + machines - machine) / machines,
        all.queryRate() / machines,
        all.writers(),
        all.feedRate(),
        all.correctionRate(),
        all.loadEvery(),
        all.length(),
        all.patience(),
        all.seed() + SEED_STEP * (machine - 1),
        sendsWrites() ? all.samples() : 0,
        all.queueTimeout());
  }
}

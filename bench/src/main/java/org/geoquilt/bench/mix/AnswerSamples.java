package org.geoquilt.bench.mix;

import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Reservoir sampling: a uniform sample of the answers given during a mix, to be checked afterwards.
 * Thread-safe.
 */
final class AnswerSamples {
  /**
   * An answer, and the snapshots that it may rightly have come from.
   *
   * @param fewestLoads those acknowledged before the query was sent
   * @param mostLoads those begun before its answer arrived
   */
  record Sample(String sql, String answer, int fewestLoads, int mostLoads) {}

  private final int size;
  private final List<Sample> kept = new ArrayList<>();
  private final Random random = new Random(1);
  private long offered;

  AnswerSamples(int size) {
    this.size = size;
  }

  synchronized void offer(Sample sample) {
    long place = random.nextLong(++offered);
    if (kept.size() < size) {
      kept.add(sample);
    } else if (place < size) {
      kept.set((int) place, sample);
    }
  }

  /**
   * Asks a server with the same Atlas for each answer again, after giving it the late loads that it
   * lacks. Returns whether all agree.
   */
  synchronized boolean verify(BenchServer reference, LateLoads loads, PrintStream out)
      throws SQLException {
    int needed = kept.stream().mapToInt(Sample::mostLoads).max().orElse(0);
    int wrong = 0;
    try (BenchClient client = reference.connect(0)) {
      for (int made = loads.made(client); made < needed; made++) {
        loads.makeNext(client, made);
      }
      for (Sample sample : kept) {
        if (!agrees(client, loads, sample)) {
          wrong++;
          out.printf("WRONG after %d late loads:%n%s%n", sample.fewestLoads, sample.sql);
        }
      }
    }
    out.printf("%d sampled answers right, %d wrong%n", kept.size() - wrong, wrong);
    return wrong == 0;
  }

  private static boolean agrees(BenchClient client, LateLoads loads, Sample sample)
      throws SQLException {
    for (int made = sample.fewestLoads; made <= sample.mostLoads; made++) {
      if (client.answer(loads.asOf(sample.sql, made)).equals(sample.answer)) {
        return true;
      }
    }
    return false;
  }
}

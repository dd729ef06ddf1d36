package org.geoquilt.bench.questions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.KnownBug;
import org.geoquilt.bench.mix.BenchClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * With each worker's share fixed, what a query needs at any one node does not grow with the
 * cluster. Here the map and the cluster grow fourfold, and the counters may grow by half.
 *
 * <p>Some questions still break this, as docs/exchanges.md says. Which ones varies from run to run,
 * so they are one expected failure.
 */
@Tag("slow")
class ScalingLawTest {
  private static final int WORKERS = 8;
  private static final double SCALE = 0.001;
  private static final double GROWTH = 1.5;

  /** A task and its report take some bytes at the gateway for each worker, whatever is asked. */
  private static final long BYTES_FOR_A_WORKER = 8 << 10;

  /** Memory is reserved in steps. */
  private static final long MEMORY_STEP = 1 << 20;

  @Test
  @KnownBug(name = "some-questions-do-not-scale", failsWith = "KiB through a node")
  void noNodeNeedsMoreInALargerCluster() throws SQLException, InterruptedException {
    List<Question> questions = new ArrayList<>(QuestionSet.FIELDWORK.questions());
    questions.addAll(QuestionSet.SURVEY.questions());
    questions.addAll(RandomQuestions.generate(Long.getLong("seed", 1), 40));
    List<QuestionCost> small = costs(questions, WORKERS, SCALE);
    List<QuestionCost> large = costs(questions, 4 * WORKERS, 4 * SCALE);

    List<String> breaches = new ArrayList<>();
    for (int i = 0; i < questions.size(); i++) {
      QuestionCost before = small.get(i);
      QuestionCost after = large.get(i);
      String line =
          "%-28s KiB through a node: %6d to %6d; of memory: %6d to %6d"
              .formatted(
                  questions.get(i).name(),
                  before.busiestNodeBytes() >> 10,
                  after.busiestNodeBytes() >> 10,
                  before.peakMemoryBytes() >> 10,
                  after.peakMemoryBytes() >> 10);
      System.out.println(line);
      if (!obeys(before, after)) {
        breaches.add(line);
      }
    }
    assertThat(breaches).isEmpty();
  }

  private static boolean obeys(QuestionCost before, QuestionCost after) {
    return after.busiestNodeBytes()
            <= GROWTH * before.busiestNodeBytes() + 4 * WORKERS * BYTES_FOR_A_WORKER
        && after.peakMemoryBytes() <= GROWTH * before.peakMemoryBytes() + MEMORY_STEP;
  }

  private static List<QuestionCost> costs(List<Question> questions, int workers, double scale)
      throws SQLException, InterruptedException {
    try (AtlasCluster cluster = AtlasCluster.load(workers, scale);
        BenchClient client = cluster.connectAsIfLarge()) {
      List<QuestionCost> costs = new ArrayList<>();
      for (Question question : questions) {
        costs.add(QuestionCost.of(client, question));
      }
      return costs;
    }
  }
}

package org.geoquilt.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URL;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.KnownBug;
import org.geoquilt.bench.mix.BenchClient;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * With each worker's share fixed, what a query needs at any one node does not grow with the
 * cluster. Here the map and the cluster grow fourfold, and the counters may grow by half.
 *
 * <p>Some questions still break this, as docs/architecture.md says. Each of those has a limit of
 * its own in {@code questions_that_do_not_scale.txt}.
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

  private static final int MOST_ASKINGS = 4;

  /** The share of the law's bound that a question must need at least, and may need at most. */
  private record Expectation(double least, double most) {
    static final Expectation OBEYS = new Expectation(0, 1);
  }

  @TestFactory
  List<DynamicTest> noNodeNeedsMoreInALargerCluster() throws Exception {
    List<Question> questions = new ArrayList<>(QuestionSet.FIELDWORK.questions());
    questions.addAll(QuestionSet.SURVEY.questions());
    questions.addAll(RandomQuestions.generate(1, 40));
    return compareWithLargeCluster(questions, costsInSmallCluster(questions));
  }

  /**
   * The law is about a fixed share for each worker. Routing would give a worker its whole region,
   * three shares, whenever a busy machine made its mirrors look slow. Rims would hide what a
   * question fetches, by as much as the questions before it had happened to leave.
   */
  private static BenchClient connect(AtlasCluster cluster) throws SQLException {
    BenchClient client = cluster.connectAsIfLarge();
    client.execute("SET geoquilt.even_shares = on");
    client.execute("SET geoquilt.use_rims = off");
    return client;
  }

  /** A task that is sent again gives some worker a second share, whatever the cluster's size. */
  private static QuestionCost cost(BenchClient client, Question question) throws SQLException {
    QuestionCost cost = QuestionCost.of(client, question);
    for (int asked = 1; cost.retries() > 0 && asked < MOST_ASKINGS; asked++) {
      System.out.printf("%s had %d tasks sent again%n", question.name(), cost.retries());
      cost = QuestionCost.of(client, question);
    }
    return cost;
  }

  private static Map<String, QuestionCost> costsInSmallCluster(List<Question> questions)
      throws SQLException, InterruptedException {
    Map<String, QuestionCost> small = new HashMap<>();
    try (AtlasCluster cluster = AtlasCluster.loadOnFixedLayout(WORKERS, SCALE);
        BenchClient client = connect(cluster)) {
      for (Question question : questions) {
        small.put(question.name(), cost(client, question));
      }
    }
    return small;
  }

  private static List<DynamicTest> compareWithLargeCluster(
      List<Question> questions, Map<String, QuestionCost> small) throws Exception {
    Map<String, Expectation> known = knownBreaches();
    List<DynamicTest> verdicts = new ArrayList<>();
    try (AtlasCluster cluster = AtlasCluster.loadOnFixedLayout(4 * WORKERS, 4 * SCALE);
        BenchClient client = connect(cluster)) {
      for (Question question : questions) {
        Expectation expected = known.getOrDefault(question.name(), Expectation.OBEYS);
        QuestionCost before = small.get(question.name());
        QuestionCost after = cost(client, question);
        verdicts.add(verdict(question.name(), before, after, expected));
      }
    }
    return verdicts;
  }

  private static DynamicTest verdict(
      String name, QuestionCost before, QuestionCost after, Expectation expected) {
    double share = shareOfBound(before, after);
    String line =
        "%-28s %.2f of its bound; KiB through a node: %6d to %6d; of memory: %6d to %6d"
            .formatted(
                name,
                share,
                before.busiestNodeBytes() >> 10,
                after.busiestNodeBytes() >> 10,
                before.peakMemoryBytes() >> 10,
                after.peakMemoryBytes() >> 10);
    System.out.println(line);
    return DynamicTest.dynamicTest(
        name,
        () -> {
          assertThat(share).as(line).isBetween(expected.least, expected.most);
          if (share > 1) {
            KnownBug.Expectation.expect("some-questions-do-not-scale", line, () -> fail(line));
          }
        });
  }

  /** Returns the greater of the two counters, as a share of what the law allows. */
  private static double shareOfBound(QuestionCost before, QuestionCost after) {
    return Math.max(
        after.busiestNodeBytes()
            / (GROWTH * before.busiestNodeBytes() + 4 * WORKERS * BYTES_FOR_A_WORKER),
        after.peakMemoryBytes() / (GROWTH * before.peakMemoryBytes() + MEMORY_STEP));
  }

  private static Map<String, Expectation> knownBreaches() throws IOException {
    Map<String, Expectation> known = new HashMap<>();
    URL list = Resources.getResource(ScalingLawTest.class, "questions_that_do_not_scale.txt");
    for (String line : Resources.readLines(list, UTF_8)) {
      if (!line.startsWith("#")) {
        List<String> words = Splitter.on(' ').splitToList(line);
        double least = words.get(1).equals("always") ? 1 : 0;
        known.put(words.get(0), new Expectation(least, Double.parseDouble(words.get(2))));
      }
    }
    return known;
  }
}

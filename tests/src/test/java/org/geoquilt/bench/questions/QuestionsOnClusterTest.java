package org.geoquilt.bench.questions;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fieldwork and its relatives, against PostGIS's answers. */
@Tag("slow")
class QuestionsOnClusterTest {
  private static final double SCALE = 0.00025;

  @Test
  void answersAreRightOnThreeWorkers() throws SQLException, InterruptedException {
    try (AtlasCluster cluster = AtlasCluster.load(3, SCALE);
        BenchClient client = cluster.server().connect(0)) {
      for (QuestionSet set : QuestionSet.values()) {
        for (Question question : set.questions()) {
          check(set, question, client);
        }
      }
    }
  }

  @Test
  void answersAreRightWhenAWorkerDiesInMidQuery() throws SQLException, InterruptedException {
    int workers = 8;
    try (AtlasCluster cluster = AtlasCluster.load(workers, SCALE);
        BenchClient client = cluster.connectAsIfLarge()) {
      int turn = 0;
      for (QuestionSet set : QuestionSet.values()) {
        for (Question question : set.questions()) {
          String victim = "worker-" + (turn++ % workers + 1);
          AtomicBoolean answered = new AtomicBoolean();
          CompletableFuture<Void> kill =
              runAsync(
                  () -> {
                    TestCluster.await(() -> answered.get() || cluster.isRunningAQuery());
                    cluster.nodes().kill(victim);
                  },
                  Thread::startVirtualThread);
          try {
            check(set, question, client);
          } finally {
            answered.set(true);
            kill.join();
          }
          cluster.nodes().start(victim);
          cluster.awaitAllReplicas();
        }
      }
    }
  }

  private static void check(QuestionSet set, Question question, BenchClient client)
      throws SQLException {
    String answer = question.ask(client);
    String expected = set.answerOnFile(question);
    assertThat(question.agrees(answer, expected))
        .as("%s gave%n%s, not%n%s", question.name(), answer, expected)
        .isTrue();
  }
}

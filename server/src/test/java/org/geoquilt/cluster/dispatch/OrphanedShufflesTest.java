package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.IntPredicate;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.rpc.RpcException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanedShufflesTest {
  private record Context(long queryId, MemoryBudget memory) implements OperatorContext {
    @Override
    public void checkpoint() {}
  }

  private final ShuffleFiles files = new ShuffleFiles();
  private int questions;
  @TempDir Path directory;

  @Test
  void testWorkerThatWasCutOffDropsTheFilesOfEveryEndedQuery() {
    write(1);
    write(2);

    watch(1, question -> question <= 3 && noAnswer());
    assertThat(questions).isEqualTo(4);
    assertThat(files.hasAnyOf(1)).isFalse();
    assertThat(files.hasAnyOf(2)).isTrue();

    watch(2, _ -> false);
    assertThat(files.hasAnyOf(2)).isFalse();
  }

  @Test
  void testFilesOfADeadGatewayAreDropped() {
    write(1);

    watch(1, _ -> noAnswer());

    assertThat(questions).isEqualTo(OrphanedShuffles.MOST_UNANSWERED);
    assertThat(files.hasAnyOf(1)).isFalse();
  }

  @Test
  void testRunningQueryKeepsItsFilesThroughShorterSilences() {
    write(1);

    watch(
        1,
        question ->
            question < 50 && (question % OrphanedShuffles.MOST_UNANSWERED == 0 || noAnswer()));

    assertThat(questions).isEqualTo(50);
  }

  @Test
  void testGatewayIsNotAskedAboutAReleasedQuery() {
    write(1);
    files.release(1);

    watch(1, _ -> true);

    assertThat(questions).isZero();
  }

  private void write(long query) {
    Context context = new Context(query, MemoryBudget.ofNode(1 << 20, directory));
    files.lease("exchange", KeyRanges.NONE, context, _ -> {}).close();
  }

  /** The predicate is the gateway's answer to each question, by its number from 1. */
  private void watch(long query, IntPredicate isRunning) {
    new OrphanedShuffles(files, (_, _) -> isRunning.test(++questions), () -> {})
        .releaseOnceOrphaned(query, "gateway-1");
  }

  private static boolean noAnswer() {
    throw new RpcException("gateway-1", "it is cut off", null);
  }
}

package org.geoquilt.cluster.write.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.cluster.write.load.Turn;
import org.geoquilt.cluster.write.load.Turn.Stage;
import org.junit.jupiter.api.Test;

class TurnQueueTest {
  private static final long ALLOWED = 100;

  private final TurnQueue turns = new TurnQueue();
  private final AtomicBoolean isFirstSilent = new AtomicBoolean();
  private long position;

  private CompletableFuture<Void> ask(long id, Stage stage, Long... tables) {
    Turn turn = new Turn(id, stage, new Turn.Scope(Set.of(tables), Set.of(), Set.of()), ALLOWED);
    return turns.ask(turn, position++, () -> id == 1 && isFirstSilent.get());
  }

  private void advance(long now) {
    turns.expire(now);
    turns.grant(now, (_, _) -> false);
  }

  @Test
  void testOneTurnCommitsAtATime() {
    var first = ask(1, Stage.COMMIT, 7L);
    var second = ask(2, Stage.COMMIT, 8L);
    advance(0);
    assertThat(first).isDone();
    assertThat(second).isNotDone();
    turns.end(1);
    advance(1);
    assertThat(second).isDone();
  }

  @Test
  void testSearchHoldsUpOnlyTheTurnsOnItsTablesUntilItHasCommitted() {
    var search = ask(1, Stage.SEARCH, 7L);
    var sameTable = ask(2, Stage.COMMIT, 7L, 8L);
    var otherTable = ask(3, Stage.COMMIT, 9L);
    advance(0);
    assertThat(search).isDone();
    assertThat(otherTable).isDone();
    var commit = ask(1, Stage.COMMIT, 7L);
    advance(1);
    assertThat(commit).isNotDone();
    turns.end(3);
    advance(2);
    assertThat(commit).isDone();
    assertThat(sameTable).isNotDone();
  }

  @Test
  void testSearchWaitsForEarlierSmallLoads() {
    var search = ask(1, Stage.SEARCH, 7L);
    turns.grant(0, (_, _) -> true);
    assertThat(search).isNotDone();
  }

  @Test
  void testTimeRunsFromTheGrantAndARepeatedRequestAddsNone() {
    var _ = ask(1, Stage.COMMIT);
    advance(1000);
    assertThat(ask(1, Stage.COMMIT)).isDone();
    advance(1000 + ALLOWED - 1);
    assertThat(turns.isAnyCommitting()).isTrue();
    advance(1000 + ALLOWED);
    assertThat(turns.isEmpty()).isTrue();
  }

  @Test
  void testSilentHolderLosesItsTurn() {
    var _ = ask(1, Stage.SEARCH, 7L);
    var next = ask(2, Stage.COMMIT, 7L);
    advance(0);
    isFirstSilent.set(true);
    advance(1);
    assertThat(next).isDone();
  }

  @Test
  void testEndReleasesTheCallThatStillWaits() {
    var abandoned = ask(1, Stage.COMMIT);
    turns.end(1);
    assertThat(abandoned).isDone();
    assertThat(turns.isEmpty()).isTrue();
  }
}

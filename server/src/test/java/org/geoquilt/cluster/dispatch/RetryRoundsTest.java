package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.end;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.name;

import java.nio.file.Path;
import java.util.List;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryRoundsTest {
  private static final long TOO_LONG = RetryRounds.PATIENCE.toNanos() + 1;

  private final SqlException noRoom = new SqlException(SqlState.DISK_FULL, "no room");

  /** Two of three replicas fail their first task so. The third one's disk may hang. */
  private static List<Long> rowsAfter(
      TaskReply.Outcome failure, boolean thirdHangs, Path directory) {
    try (ScriptedWorkers workers = new ScriptedWorkers(directory)) {
      workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1), name(2)));
      for (String worker : List.of(name(0), name(1))) {
        workers.scripts.put(
            worker,
            (_, call) -> {
              workers.scripts.remove(worker);
              end(call, failure);
            });
      }
      if (thirdHangs) {
        workers.loads.put(name(2), new WorkerLoad(0, 1, true));
        workers.scripts.put(name(2), workers::hang);
      } else {
        workers.kill(name(2));
      }
      try (GatewayScope query = workers.newQuery()) {
        KeyRanges firstTile = KeyRanges.of(List.of(ScriptedWorkers.CELLS.getFirst()));
        return DispatchTest.rows(query.delegate(firstTile, ScriptedWorkers.PLAN));
      }
    }
  }

  @Test
  void testReplicasThatFailedAreAskedAgainWhileTheLastOneHangs(@TempDir Path directory) {
    assertThat(rowsAfter(new TaskReply.Unable("not now"), true, directory)).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testQueryWaitsForOthersToLeaveItRoom(boolean thirdHangs, @TempDir Path directory) {
    assertThat(rowsAfter(new TaskReply.Crowded("no room", null), thirdHangs, directory))
        .containsExactly(0L);
  }

  @Test
  void testTaskWaitsOnceForItsOwnQuerysRoom(@TempDir Path directory) {
    assertThat(
            rowsAfter(new TaskReply.Failed(SqlState.DISK_FULL, "no room", null), true, directory))
        .containsExactly(0L);
  }

  @Test
  void testRoomThatNeverComesIsAnError() {
    RetryRounds rounds = new RetryRounds();
    for (int round = 0; round < RetryRounds.CROWDED_ROUNDS; round++) {
      rounds.noteCrowded(noRoom);
      assertThat(rounds.next(0, () -> null)).hasSeconds(2L << round);
    }
    rounds.noteCrowded(noRoom);
    assertThatThrownBy(() -> rounds.next(TOO_LONG, () -> null)).isSameAs(noRoom);
  }

  @Test
  void testSilenceFailsNoQueryAndHidesNoError() {
    RetryRounds rounds = new RetryRounds();
    assertThat(rounds.nextBesideSilence(0)).isFalse();
    assertThat(rounds.nextBesideSilence(TOO_LONG)).isTrue();
    SqlException lost = new SqlException(SqlState.UNAVAILABLE, "lost");
    rounds.noteError(lost);
    assertThat(rounds.nextBesideSilence(TOO_LONG)).isFalse();
    assertThatThrownBy(() -> rounds.nextBesideSilence(2 * TOO_LONG)).isSameAs(lost);
  }
}

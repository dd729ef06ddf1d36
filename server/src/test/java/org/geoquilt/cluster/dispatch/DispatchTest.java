package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.CELLS;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.PLAN;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.WORKERS;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.end;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.name;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.sendRows;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.geoquilt.cluster.dispatch.ScriptedWorkers.Script;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.RpcException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispatchTest {
  private static final List<Long> EVERY_TILE = LongStream.range(0, CELLS.size()).boxed().toList();

  private static final WorkerLoad DEGRADED = new WorkerLoad(0, 1, true);

  private ScriptedWorkers workers;
  private GatewayScope query;

  @BeforeEach
  void start(@TempDir Path directory) {
    workers = new ScriptedWorkers(directory);
    query = workers.newQuery();
  }

  @AfterEach
  void nothingStaysReserved() {
    query.close();
    workers.close();
    assertThat(workers.memory.reserved()).isZero();
  }

  private List<Long> rows() {
    return rows(query.delegate(KeyRanges.ALL, PLAN));
  }

  static List<Long> rows(BatchSource source) {
    List<Long> rows = new ArrayList<>();
    for (Batch batch = source.next(); batch != null; batch = source.next()) {
      for (int row = 0; row < batch.size(); row++) {
        rows.add((Long) batch.column(0).get(row));
      }
    }
    return rows.stream().sorted().toList();
  }

  private void everyWorker(Script script) {
    for (int worker = 0; worker < WORKERS; worker++) {
      workers.scripts.put(name(worker), script);
    }
  }

  @Test
  void eachWorkerGetsOneTask() {
    assertThat(rows()).isEqualTo(EVERY_TILE);
    assertThat(workers.tasksReceived).hasValue(WORKERS);
    assertThat(query.meter().read().retries()).isZero();
  }

  @Test
  void rowsOfAnAttemptThatBreaksOffDoNotCount() {
    workers.kill(name(0));
    workers.scripts.put(name(1), (task, call) -> sendRows(task.ranges(), call));
    assertThat(rows()).isEqualTo(EVERY_TILE);
    assertThat(query.meter().read().retries()).isPositive();
  }

  @Test
  void keysFollowATileThatHasMoved() {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(4)));
    everyWorker((task, call) -> end(call, new TaskReply.Missing(task.ranges())));
    workers.scripts.remove(name(4));
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  @Test
  void aTileWithNoReplicaIsNamed() {
    List.of(0, 1, 2).forEach(worker -> workers.kill(name(worker)));
    SqlException error = catchThrowableOfType(SqlException.class, this::rows);
    assertThat(error.state()).isEqualTo(SqlState.UNAVAILABLE);
    assertThat(error).hasMessageMatching("tile (00|11|22|33)/2 of \"points\" has no reachable.*");
    assertThat(error.hint()).contains("worker-0, worker-1, worker-2");
  }

  /** With its rows sent, each of these dies of the first task that it gets. */
  private void dieOfTheTask(Runnable afterEachDeath, String... victims) {
    for (String victim : victims) {
      workers.scripts.put(
          victim,
          (task, call) -> {
            Thread.startVirtualThread(
                () -> {
                  workers.hanging.acquireUninterruptibly();
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                  workers.kill(victim);
                  afterEachDeath.run();
                });
            workers.hang(task, call);
          });
    }
  }

  @Test
  void aTaskThatKillsItsWorkersIsKeptFromTheLastReplica() {
    assertLastReplicaIsSpared(() -> {});
  }

  @Test
  void evenIfThatIsSuspectJustThen() {
    assertLastReplicaIsSpared(
        () ->
            List.of(name(0), name(1), name(2)).forEach(query.dispatcher().peers()::couldNotReach));
  }

  private void assertLastReplicaIsSpared(Runnable atEachDeath) {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1), name(2)));
    query = workers.newQuery();
    Semaphore deaths = new Semaphore(0);
    Runnable death =
        () -> {
          atEachDeath.run();
          deaths.release();
        };
    dieOfTheTask(death, name(0), name(1), name(2));
    BatchSource rows = query.delegate(KeyRanges.of(List.of(CELLS.getFirst())), PLAN);
    Thread.startVirtualThread(
        () -> {
          deaths.acquireUninterruptibly(2);
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
          query.cancel(new SqlException(SqlState.QUERY_CANCELED, "it still waits"));
        });
    assertThat(catchThrowableOfType(SqlException.class, () -> rows(rows)))
        .hasMessage("it still waits");
    assertThat(workers.tasksReceived).hasValue(2);
  }

  @Test
  @Tag("slow")
  void theLastReplicaAnswersAfterTwoDiedUnderTheTask() {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1), name(2)));
    query = workers.newQuery();
    dieOfTheTask(() -> {}, name(0), name(1), name(2));

    assertThat(rows(query.delegate(KeyRanges.of(List.of(CELLS.getFirst())), PLAN)))
        .containsExactly(0L);
    assertThat(workers.tasksReceived).as("tasks outside a sandbox").hasValue(2);
  }

  @Test
  @Tag("slow")
  void testKeysLeaveABusySandboxWhenReplicasAreBack() {
    List<String> mirrors = List.of(name(0), name(1), name(2));
    workers.layout = ScriptedWorkers.layout(_ -> mirrors);
    query = workers.newQuery();
    dieOfTheTask(() -> {}, name(0), name(1), name(2));
    AtomicInteger refusals = new AtomicInteger();
    workers.sandbox =
        (task, call) -> {
          workers.layout = ScriptedWorkers.layout(_ -> List.of(name(3), name(4)));
          if (refusals.incrementAndGet() > 1) {
            workers.answer(task, call);
          } else {
            end(call, new TaskReply.Busy());
          }
        };

    assertThat(rows(query.delegate(KeyRanges.of(List.of(CELLS.getFirst())), PLAN)))
        .containsExactly(0L);
    assertThat(workers.tasksReceived).as("tasks outside a sandbox").hasValueGreaterThan(2);
  }

  @Test
  void aDeathCountsThoughTheTaskHadNotReportedYet() {
    everyWorker(
        (_, call) -> {
          call.acknowledge();
          throw new RpcException("worker", "died", null);
        });

    assertThatThrownBy(() -> rows(query.delegate(KeyRanges.of(List.of(CELLS.getFirst())), PLAN)))
        .hasMessageContaining("failed in turn");
  }

  @ParameterizedTest
  @ValueSource(ints = {CrashLimit.MOST_LOSSES - 1, CrashLimit.MOST_LOSSES})
  void aQueryOutlivesDeathsInTurnButNotForEver(int deaths) {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1), name(2)));
    query = workers.newQuery();
    for (int worker = 0; worker < 3; worker++) {
      String victim = name(worker);
      workers.scripts.put(
          victim,
          (task, call) -> {
            if (workers.tasksReceived.get() > deaths) {
              workers.answer(task, call);
              return;
            }
            sendRows(task.ranges(), call);
            // To its caller, that is a worker that went away and is back at once.
            throw new RpcException(victim, "died", null);
          });
    }
    BatchSource rows = query.delegate(KeyRanges.of(List.of(CELLS.getFirst())), PLAN);
    if (deaths < CrashLimit.MOST_LOSSES) {
      assertThat(rows(rows)).containsExactly(0L);
    } else {
      assertThat(catchThrowableOfType(SqlException.class, () -> rows(rows)).state())
          .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
      assertThat(workers.tasksReceived).hasValue(deaths);
    }
  }

  @Test
  void theQuerysOwnErrorIsNotRetried() {
    workers.scripts.put(
        name(2),
        (_, call) -> end(call, new TaskReply.Failed(SqlState.DIVISION_BY_ZERO, "oh", null)));
    assertThatThrownBy(this::rows).hasMessage("oh");
    assertThat(query.meter().read().retries()).isZero();
  }

  @Test
  void aWorkerThatCannotReachItsPeersIsReplaced() {
    workers.scripts.put(
        name(2),
        (_, call) -> end(call, new TaskReply.Failed(SqlState.UNAVAILABLE, "cut off", null)));
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  @Test
  void aWorkerThatAnswersButHasAStalledDiskIsHedged() {
    workers.loads.put(name(3), DEGRADED);
    workers.scripts.put(name(3), workers::hang);
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  @Test
  void whenAllAreSickOneThatHangsIsHedgedByAnother() {
    for (int worker = 0; worker < WORKERS; worker++) {
      workers.loads.put(name(worker), DEGRADED);
    }
    everyWorker(
        (task, call) -> {
          sendRows(task.ranges(), call);
          end(call, new TaskReply.Complete(), DEGRADED);
        });
    assertThat(rows()).isEqualTo(EVERY_TILE);
    workers.scripts.put(name(3), workers::hang);
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  @Test
  void anyErrorOfASickWorkerIsRetried() {

    workers.scripts.put(
        name(2),
        (_, call) -> end(call, new TaskReply.Failed(SqlState.OUT_OF_MEMORY, "oh", null), DEGRADED));
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  @Test
  void aFullDiskFailsAQueryOnlyIfAllReplicasHaveOne() {
    Script full = (_, call) -> end(call, new TaskReply.Failed(SqlState.DISK_FULL, "full", null));
    workers.scripts.put(name(2), full);
    assertThat(rows()).isEqualTo(EVERY_TILE);
    everyWorker(full);
    assertThatThrownBy(this::rows).hasMessage("full");
  }

  @Test
  void aSilentWorkerIsHedgedAndThenAvoided() {
    workers.silent.add(name(3));
    workers.scripts.put(name(3), workers::hang);
    assertThat(rows()).isEqualTo(EVERY_TILE);
    workers.freed.acquireUninterruptibly();

    int retries = query.meter().read().retries();
    assertThat(rows()).isEqualTo(EVERY_TILE);
    assertThat(query.meter().read().retries()).isEqualTo(retries);
  }

  @Test
  void aSlowWorkerIsHedged() {
    workers.loads.put(name(3), new WorkerLoad(1, 10));
    workers.scripts.put(name(3), workers::hang);
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  @Test
  void aSlowWorkerIsWaitedForWhenItsHedgesFail() {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1)));
    query = workers.newQuery();
    Semaphore hedgeFailed = new Semaphore(0);
    workers.loads.put(name(0), new WorkerLoad(1, 10));
    workers.scripts.put(
        name(0),
        (task, call) -> {
          hedgeFailed.acquireUninterruptibly();
          workers.answer(task, call);
        });
    workers.scripts.put(
        name(1),
        (_, call) -> {
          end(call, new TaskReply.Unable("bad disk"));
          hedgeFailed.release();
        });
    assertThat(rows(query.delegate(KeyRanges.ALL, PLAN, name(0)))).isEqualTo(EVERY_TILE);
  }

  @Test
  void replicasThatAreAllBusyAreWaitedFor() {
    long freeAt = System.nanoTime() + Duration.ofSeconds(2).toNanos();
    everyWorker(
        (task, call) -> {
          boolean isFree = System.nanoTime() - freeAt > 0;
          if (isFree) {
            sendRows(task.ranges(), call);
          }
          end(call, isFree ? new TaskReply.Complete() : new TaskReply.Busy());
        });
    assertThat(rows()).isEqualTo(EVERY_TILE);
  }

  /** One that cannot reach its own peers says 58000, which is not the last word beside these. */
  @Test
  void busyReplicasAreWaitedForThoughAnotherHasFailed() {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1), name(2)));
    query = workers.newQuery();
    AtomicInteger refusals = new AtomicInteger();
    everyWorker(
        (task, call) -> {
          if (refusals.incrementAndGet() > 4) {
            workers.answer(task, call);
          } else {
            end(call, new TaskReply.Busy());
          }
        });
    workers.scripts.put(
        name(0),
        (_, call) -> end(call, new TaskReply.Failed(SqlState.UNAVAILABLE, "cut off", null)));
    assertThat(rows(query.delegate(KeyRanges.of(List.of(CELLS.getFirst())), PLAN)))
        .containsExactly(0L);
  }

  @Test
  void aChosenWorkerThatIsDeadIsReplaced() {
    workers.kill(name(1));
    assertThat(rows(query.delegate(KeyRanges.ALL, PLAN, name(1)))).isEqualTo(EVERY_TILE);
  }

  @Test
  void rowsComeBeforeAllTasksEndAndClosingStopsTheRest() {
    workers.scripts.put(name(3), workers::hang);
    try (BatchSource source = query.delegate(KeyRanges.ALL, PLAN)) {
      assertThat(source.next().size()).isPositive();
      workers.hanging.acquireUninterruptibly();
    }
    workers.freed.acquireUninterruptibly();
  }

  @Test
  void cancellingStopsTheTasksWhileNobodyReads() {
    everyWorker(workers::hang);
    BatchSource source = query.delegate(KeyRanges.ALL, PLAN);
    workers.hanging.acquireUninterruptibly(WORKERS);
    query.cancel(new SqlException(SqlState.QUERY_CANCELED, "enough"));
    workers.freed.acquireUninterruptibly(WORKERS);
    assertThatThrownBy(source::next).hasMessage("enough");
  }

  @Test
  void anAnswerLargerThanMemoryGoesThroughTheDisk() {
    int batches = 100;
    long[] values = new Random(1).longs(100_000).toArray();
    workers.scripts.put(
        name(0),
        (_, call) -> {
          for (int batch = 0; batch < batches; batch++) {
            ScriptedWorkers.send(values, call);
          }
          end(call, new TaskReply.Complete());
        });
    BatchSource source = query.delegate(KeyRanges.ALL, PLAN, name(0));
    for (int batch = 0; batch < batches; batch++) {
      assertThat(source.next().column(0).get(batch)).isEqualTo(values[batch]);
      assertThat(workers.memory.reserved()).isLessThanOrEqualTo(AttemptBuffer.MAX_MEMORY_BYTES);
    }
    assertThat(source.next()).isNull();
  }

  /** Two faults in each query, at any attempts, leave every tile a replica. */
  @Test
  void everyKeyIsAnsweredOnceWhateverFails() {
    Random random = new Random(1);
    AtomicInteger faultsLeft = new AtomicInteger();
    everyWorker(
        (task, call) -> {
          int fault = random.nextInt(8);
          sendRows(task.ranges(), call);
          if (fault > 2 || faultsLeft.getAndDecrement() <= 0) {
            end(call, new TaskReply.Complete());
          } else if (fault == 0) {
            end(call, new TaskReply.Unable("bad disk"));
          } else if (fault == 1) {
            long first = task.ranges().firstKey(0);
            end(
                call,
                new TaskReply.Missing(KeyRanges.of(first, first + CELLS.getFirst().endKey())));
          }
        });
    for (int round = 0; round < 300; round++) {
      faultsLeft.set(2);
      assertThat(rows()).isEqualTo(EVERY_TILE);
    }
  }
}

package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.CELLS;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.PLAN;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.name;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.rpc.IncomingCall;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The worker that hangs here answers every probe, and is one of too few to be "the last few". */
class HedgerTest {
  private static final long MILLISECOND = 1_000_000;

  private ScriptedWorkers workers;
  private GatewayScope query;

  @BeforeEach
  void start(@TempDir Path directory) {
    workers = new ScriptedWorkers(directory);
    query = workers.newQuery();
  }

  @AfterEach
  void stop() {
    query.close();
    workers.close();
    assertThat(workers.memory.reserved()).isZero();
  }

  private void hangWithoutAWord(String worker) {
    workers.scripts.put(
        worker,
        (_, call) -> {
          Semaphore cancelled = new Semaphore(0);
          call.onCancel(cancelled::release);
          cancelled.acquireUninterruptibly();
        });
  }

  private void assertEveryTileOnce() {
    assertThat(DispatchTest.rows(query.delegate(KeyRanges.ALL, PLAN)))
        .isEqualTo(LongStream.range(0, CELLS.size()).boxed().toList());
  }

  @Test
  void testTaskThatTakesMuchLongerThanItsLikeIsHedged() {
    IntStream.range(0, 1000).forEach(_ -> query.dispatcher().hedges().record(false, MILLISECOND));
    hangWithoutAWord(name(3));
    assertEveryTileOnce();
    assertThat(query.meter().read().retries()).isPositive();
  }

  @Test
  void testLateTaskIsNotHedgedToAMirrorThatIsAsFull() {
    IntStream.range(0, 1000).forEach(_ -> query.dispatcher().hedges().record(false, MILLISECOND));
    for (String worker : workers.layout.workers()) {
      IntStream.range(0, 1000).forEach(_ -> query.dispatcher().peers().sent(worker, 100));
    }
    workers.scripts.put(
        name(3),
        (task, call) -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
          workers.answer(task, call);
        });
    assertEveryTileOnce();
    assertThat(query.meter().read().retries()).isZero();
  }

  @Test
  void testWorkerThatIsCutFromItsPeersIsHedgedWithoutABudget() {
    workers.loads.put(name(3), WorkerLoad.NONE.with(0, Set.of(name(0), name(1))));
    hangWithoutAWord(name(3));
    assertEveryTileOnce();
    assertThat(query.meter().read().retries()).isPositive();
  }

  /** Reports as a task at work does, until the latch opens or ten seconds have passed. */
  private static boolean workUntil(CountDownLatch latch, IncomingCall<Task, TaskReply> call) {
    for (int report = 0; report < 500; report++) {
      ScriptedWorkers.send(new long[0], call);
      if (Uninterruptibles.awaitUninterruptibly(latch, Duration.ofMillis(20))) {
        return true;
      }
    }
    return false;
  }

  @Test
  void testHedgeOfLongTaskIsCancelledWhenSilencePasses() {
    CountDownLatch hedged = new CountDownLatch(1);
    CountDownLatch withdrawn = new CountDownLatch(1);
    AtomicBoolean withdrawnBeforeTheEnd = new AtomicBoolean();
    for (int mirror = 1; mirror <= 2; mirror++) {
      workers.scripts.put(
          name(mirror),
          (_, call) -> {
            call.onCancel(withdrawn::countDown);
            hedged.countDown();
            Uninterruptibles.awaitUninterruptibly(withdrawn);
          });
    }
    workers.scripts.put(
        name(0),
        (task, call) -> {
          workers.silent.add(name(0));
          Uninterruptibles.awaitUninterruptibly(hedged);
          workers.silent.clear();
          withdrawnBeforeTheEnd.set(workUntil(withdrawn, call));
          workers.answer(task, call);
        });

    KeyRanges firstTile = KeyRanges.of(CELLS.get(0).firstKey(), CELLS.get(1).firstKey());
    Sort blocking = new Sort(PLAN, SortKey.ascending(List.of(0)), 1);
    assertThat(DispatchTest.rows(query.delegate(firstTile, blocking, name(0)))).containsExactly(0L);
    assertThat(withdrawnBeforeTheEnd).isTrue();
  }

  @Test
  void testSharesOfLargeWorkIgnoreContention() {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0), name(1), name(2)));
    try (GatewayScope mirrored = workers.newQuery()) {
      WorkerLoad contended =
          new WorkerLoad(new WorkerLoad.Backlog(0, 1000, 1), 1, false, 0, Set.of());
      workers
          .layout
          .workers()
          .forEach(each -> mirrored.dispatcher().peers().heardFrom(each, contended));

      assertThat(mirrored.shares(KeyRanges.ALL)).hasSize(3);
    }
  }

  @Test
  void testLoneQueryGetsATaskForEachCoreUnlessTasksHaveHadToWait() {
    workers.layout = ScriptedWorkers.layout(_ -> List.of(name(0)));
    Sort blocking = new Sort(PLAN, SortKey.ascending(List.of(0)), CELLS.size());
    for (int waiting : new int[] {0, 1000}) {
      try (GatewayScope alone = workers.newQuery()) {
        WorkerLoad.Backlog backlog = new WorkerLoad.Backlog(0, waiting, 4);
        alone
            .dispatcher()
            .peers()
            .heardFrom(name(0), new WorkerLoad(backlog, 1, false, 0, Set.of()));

        assertThat(DispatchTest.rows(alone.delegate(KeyRanges.ALL, blocking)))
            .isEqualTo(LongStream.range(0, CELLS.size()).boxed().toList());
        assertThat(alone.meter().read().tasks()).isEqualTo(waiting == 0 ? 4 : 1);
      }
    }
  }

  @Test
  void testTasksNameTheWorkersThatTheGatewayCannotReach() {
    workers.kill(name(0));
    assertEveryTileOnce();
    Set<String> named = ConcurrentHashMap.newKeySet();
    for (int worker = 1; worker < ScriptedWorkers.WORKERS; worker++) {
      workers.scripts.put(
          name(worker),
          (task, call) -> {
            named.addAll(task.unreached());
            workers.answer(task, call);
          });
    }
    assertEveryTileOnce();
    assertThat(named).contains(name(0));
  }

  @Test
  void testOverloadCausesNoStormOfHedges() {
    HedgeBudget budget = new HedgeBudget();
    Random random = new Random(1);
    random.longs(5000, 0, 100 * MILLISECOND).forEach(nanos -> budget.record(false, nanos));
    assertThat(budget.usualNanos(false)).isBetween(70 * MILLISECOND, 130 * MILLISECOND);

    int hedges = 0;
    for (int task = 0; task < 1000; task++) {
      hedges += budget.tryTake(1) ? 1 : 0;
      budget.record(false, 3000 * MILLISECOND);
      assertThat(task < 30 || budget.usualNanos(false) > 2900 * MILLISECOND).isTrue();
    }
    assertThat(hedges)
        .isLessThanOrEqualTo(HedgeBudget.MOST_SAVED + 1000 / HedgeBudget.TASKS_PER_HEDGE);
  }
}

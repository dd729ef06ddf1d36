package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.storage.disk.DiskHealth;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private static final MemoryBudget MEMORY = MemoryBudget.ofNode(1 << 20, Path.of("unused"));

  private final TaskScheduler scheduler = new TaskScheduler(1, MEMORY);
  private final AtomicLong queries = new AtomicLong();

  private TaskClaim claim(long age, boolean delegated) {
    return new TaskClaim(
        "analyst", queries.incrementAndGet(), age, 0, false, delegated ? 1 : 0, () -> 0);
  }

  private static CompletableFuture<Void> start(
      TaskScheduler.TaskHandle handle, TaskClaim claim, Consumer<TaskScheduler.TaskHandle> task) {
    return CompletableFuture.runAsync(
        () -> task.accept(handle), body -> assertThat(handle.submit(claim, body)).isTrue());
  }

  private CompletableFuture<Void> start(long age, Consumer<TaskScheduler.TaskHandle> task) {
    return start(scheduler.newHandle(), claim(age, false), task);
  }

  @Test
  void tasksStillRunWhenTheSystemHasNoThreadLeft() {
    TaskScheduler starved =
        new TaskScheduler(
            1,
            MEMORY,
            _ -> {
              throw new OutOfMemoryError("unable to create native thread");
            });
    Semaphore done = new Semaphore(0);
    for (int task = 0; task < 2; task++) {
      starved.newHandle().submit(claim(0, false), done::release);
      done.acquireUninterruptibly();
    }
    assertThat(starved.cpuNanos()).isZero();
  }

  @Test
  void aTaskThatWaitsForAStalledDiskKeepsNoOtherFromTheCore() {
    Semaphore disk = new Semaphore(0);
    CompletableFuture<Void> stuck = start(0, _ -> disk.acquireUninterruptibly());
    CompletableFuture<Void> behind = start(0, _ -> {});
    scheduler.follow(new DiskHealth(true, Optional.empty()));
    behind.join();
    assertThat(scheduler.load().degraded()).isTrue();
    disk.release();
    stuck.join();
  }

  @Test
  void testTotalsCountTheTimeOnACoreAndInTheQueue() throws InterruptedException {
    Semaphore held = new Semaphore(0);
    Semaphore begun = new Semaphore(0);
    var _ =
        start(
            0,
            _ -> {
              begun.release();
              held.acquireUninterruptibly();
            });
    begun.acquire();
    List<CompletableFuture<Void>> behind = List.of(start(0, _ -> {}), start(0, _ -> {}));
    Thread.sleep(50);
    held.release();
    behind.forEach(CompletableFuture::join);

    TaskScheduler.Totals totals = scheduler.totals();
    assertThat(totals.busy()).isGreaterThan(50_000_000);
    assertThat(totals.waited()).isGreaterThan(2 * 50_000_000);
    assertThat(scheduler.totals().waited()).isEqualTo(totals.waited());
  }

  @Test
  void aWedgedTaskIsFoundAndLosesItsCore() {
    Semaphore wedge = new Semaphore(0);
    CompletableFuture<Void> wedged = start(0, _ -> wedge.acquireUninterruptibly());
    CompletableFuture<Void> behind = start(0, _ -> {});
    assertThat(scheduler.inspect()).isZero();
    assertThat(behind).isNotDone();
    assertThat(scheduler.inspect()).isOne();
    behind.join();
    assertThat(scheduler.inspect()).isEqualTo(2);
    wedge.release();
    wedged.join();
  }

  @Test
  void aSmallTaskPassesALargeOneOfAnOlderQuery() {
    AtomicBoolean smallIsDone = new AtomicBoolean();
    TaskScheduler.TaskHandle handle = scheduler.newHandle();
    CompletableFuture<Void> large =
        start(
            handle,
            claim(5 * SECOND, false),
            _ -> {
              while (!smallIsDone.get()) {
                handle.checkpoint();
              }
            });
    start(0, _ -> smallIsDone.set(true)).join();
    large.join();
    assertThat(scheduler.cpuNanos()).isGreaterThanOrEqualTo(FairQueue.LEAST_SMALL);
  }

  @Test
  void cancelledTasksGoFirstAndThenTheOldest() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    var _ = start(0, _ -> gate.join());
    List<String> order = new CopyOnWriteArrayList<>();
    TaskScheduler.TaskHandle cancelled = scheduler.newHandle();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            start(0, _ -> order.add("young")),
            start(cancelled, claim(0, false), _ -> order.add("cancelled")),
            start(SECOND, _ -> order.add("old")));
    cancelled.expedite();
    gate.complete(null);
    all.join();
    assertThat(order).containsExactly("cancelled", "old", "young");
  }

  @Test
  void nestedTasksOnOneCoreNeverOverlapOrDeadlock() {
    AtomicInteger onCore = new AtomicInteger();
    IntStream.range(0, 3 * FairQueue.STARTED_PER_CORE)
        .mapToObj(_ -> start(0, handle -> nest(handle, 3, onCore)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only to give a second thread its chance to intrude.
  private void nest(TaskScheduler.TaskHandle handle, int levels, AtomicInteger onCore) {
    assertThat(onCore.incrementAndGet()).isOne();
    Thread.yield();
    onCore.decrementAndGet();
    if (levels > 0) {
      TaskScheduler.TaskHandle inner = scheduler.newHandle();
      handle.idle(start(inner, claim(0, true), _ -> nest(inner, levels - 1, onCore))::join);
    }
  }
}

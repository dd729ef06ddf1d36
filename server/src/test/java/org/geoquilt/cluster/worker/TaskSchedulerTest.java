package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.storage.disk.DiskHealth;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final TaskScheduler scheduler = new TaskScheduler(1);

  private static CompletableFuture<Void> start(
      TaskScheduler.TaskHandle handle, boolean urgent, Consumer<TaskScheduler.TaskHandle> task) {
    return CompletableFuture.runAsync(
        () -> task.accept(handle), body -> assertThat(handle.submit(body, urgent)).isTrue());
  }

  private CompletableFuture<Void> start(long age, Consumer<TaskScheduler.TaskHandle> task) {
    return start(scheduler.newHandle(age, false), false, task);
  }

  @Test
  void tasksStillRunWhenTheSystemHasNoThreadLeft() {
    TaskScheduler starved =
        new TaskScheduler(
            1,
            _ -> {
              throw new OutOfMemoryError("unable to create native thread");
            });
    Semaphore done = new Semaphore(0);
    for (int task = 0; task < 2; task++) {
      starved.newHandle(0, false).submit(done::release, false);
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
  void aSmallTaskPassesALargeOneOfAnOlderQuery() {
    AtomicBoolean smallIsDone = new AtomicBoolean();
    TaskScheduler.TaskHandle handle = scheduler.newHandle(5 * SECOND, false);
    CompletableFuture<Void> large =
        start(
            handle,
            false,
            _ -> {
              while (!smallIsDone.get()) {
                handle.checkpoint();
              }
            });
    start(0, _ -> smallIsDone.set(true)).join();
    large.join();
    assertThat(scheduler.cpuNanos()).isGreaterThanOrEqualTo(TaskPriority.SMALL_CPU);
  }

  @Test
  void cancelledTasksGoFirstAndThenTheOldest() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    var _ = start(0, _ -> gate.join());
    List<String> order = new CopyOnWriteArrayList<>();
    TaskScheduler.TaskHandle old = scheduler.newHandle(SECOND, false);
    TaskScheduler.TaskHandle young = scheduler.newHandle(0, false);
    TaskScheduler.TaskHandle cancelled = scheduler.newHandle(0, false);
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            start(young, false, _ -> order.add("young")),
            start(cancelled, false, _ -> order.add("cancelled")),
            start(old, false, _ -> order.add("old")));
    cancelled.expedite();
    gate.complete(null);
    all.join();
    assertThat(order).containsExactly("cancelled", "old", "young");
  }

  @Test
  void nestedTasksOnOneCoreNeverOverlapOrDeadlock() {
    AtomicInteger onCore = new AtomicInteger();
    IntStream.range(0, 3 * TaskScheduler.ADMITTED_PER_CORE)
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
      TaskScheduler.TaskHandle inner = scheduler.newHandle(0, false);
      handle.idle(start(inner, true, _ -> nest(inner, levels - 1, onCore))::join);
    }
  }
}

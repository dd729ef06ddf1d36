package org.geoquilt.cluster.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.runtime.AllocationMeter;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.storage.disk.DiskHealth;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cooperative scheduling: shares a worker's cores among its tasks, as its {@link FairQueue} says.
 *
 * <p>At most one task runs for each core. It gives its core up at a checkpoint, when it is
 * another's turn, and for as long as it waits for the network; so tasks that wait for each other
 * cannot deadlock. A task gets a thread only when it first runs. That is a platform thread, since a
 * virtual one has no CPU clock.
 */
final class TaskScheduler {
  /** While the disk is stalled, so many tasks run for each core. */
  private static final int STALLED_PER_CORE = 64;

  /** Room for the deepest plan that a gateway sends. Only what is touched takes memory. */
  private static final long STACK_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TaskScheduler.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000;
  private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

  private final int cores;
  private final CpuSpeed cpuSpeed = new CpuSpeed();
  private final Executor threads;

  // Guarded by this. While a core is free, nothing is ready.
  private final FairQueue<TaskHandle> ready;
  private final List<TaskHandle> running = new ArrayList<>();
  private int overrunning;
  private int waiting;
  private long waitingSince;
  private long waitedNanos;
  private DiskHealth disk = DiskHealth.SOUND;

  /**
   * What all tasks so far have had, in nanoseconds.
   *
   * @param busy the time for which they held a core
   * @param waited the time for which they were ready, and had none
   */
  record Totals(long cpu, long busy, long waited) {}

  TaskScheduler(int cores, MemoryBudget memory) {
    this(
        cores,
        memory,
        Thread.ofPlatform().name("task-", 0).daemon().stackSize(STACK_BYTES).factory());
  }

  TaskScheduler(int cores, MemoryBudget memory, ThreadFactory factory) {
    this.cores = cores;
    ready = new FairQueue<>(cores, memory);
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            ThreadLimit.ofProcess().idleTime().toMillis(),
            TimeUnit.MILLISECONDS,
            new SynchronousQueue<>(),
            factory);
  }

  /** One task's dealings with the scheduler. Any thread may {@link #expedite} it. */
  final class TaskHandle {
    private final Semaphore core = new Semaphore(0);
    private Runnable body;
    private long cpuNanos;
    private long cpuMark;
    private AllocationMeter allocations;
    private long wallMark;

    // Guarded by the scheduler.
    private FairQueue.Entry<TaskHandle> entry;
    private final double expectedMillis;
    private boolean isDone;

    /** How many inspections in a row have found it on a core, with no checkpoint between them. */
    private int inspections;

    private TaskHandle(double expectedMillis) {
      this.expectedMillis = expectedMillis;
    }

    /** Queues the task, unless its user has too many here. */
    boolean submit(TaskClaim claim, Runnable task) {
      body = task;
      TaskHandle next;
      synchronized (TaskScheduler.this) {
        entry = ready.enter(this, claim, System.nanoTime());
        if (entry == null) {
          return false;
        }
        next = fillFreeCore();
      }
      wake(next);
      return true;
    }

    /** Gives way, if it is another task's turn. */
    void checkpoint() {
      if (System.nanoTime() - wallMark < CHECK_INTERVAL_NANOS) {
        return;
      }
      account();
      TaskHandle next;
      synchronized (TaskScheduler.this) {
        if (!ready.isDue(entry)) {
          return;
        }
        running.remove(this);
        next = requeue();
      }
      if (!equals(next)) {
        awaitCoreAfterWaking(next);
      }
    }

    /** Runs something that waits, without a core, then waits for a core again. */
    <T> T idle(Supplier<T> wait) {
      account();
      wake(leaveCore(this));
      try {
        return wait.get();
      } finally {
        TaskHandle next;
        synchronized (TaskScheduler.this) {
          next = requeue();
        }
        awaitCoreAfterWaking(next);
      }
    }

    private TaskHandle requeue() {
      synchronized (TaskScheduler.this) {
        entry.greedyBytes = Checkpoint.greedyBytes();
        ready.add(entry);
        return fillFreeCore();
      }
    }

    private void awaitCoreAfterWaking(TaskHandle next) {
      wake(next);
      core.acquireUninterruptibly();
      wallMark = System.nanoTime();
    }

    /** Says that its work is done, so that its last answer does not count it as waiting. */
    void leaveBacklog() {
      synchronized (TaskScheduler.this) {
        isDone = true;
      }
    }

    /** A task that has outrun its estimate is likely to need as much again as it has had. */
    private double backlogMillis() {
      double likely = Math.max(expectedMillis, cpuNanos / 1e6);
      return isDone ? 0 : Math.min(likely, WorkerLoad.Backlog.MOST_MILLIS_OF_A_TASK);
    }

    /** Whether its own CPU time is enough to make its query long. */
    boolean isLong() {
      return cpuNanos > FairQueue.LEAST_LONG && cpuNanos > longAfter();
    }

    /** Lets a cancelled task run next, so that it notices and frees what it holds. */
    void expedite() {
      synchronized (TaskScheduler.this) {
        ready.cancel(entry);
      }
    }

    /** Says that it has begun to send rows as fast as its caller takes them. */
    void pace() {
      synchronized (TaskScheduler.this) {
        ready.pace(entry);
      }
    }

    /** The CPU time of the task when it was last accounted for. */
    long cpuNanos() {
      return cpuNanos;
    }

    /** What its query has had of this worker, or of another if that is known to be more. */
    long queryCpuNanos() {
      synchronized (TaskScheduler.this) {
        return ready.queryCpuNanos(entry);
      }
    }

    /** Reads the clocks, as checkpoints and waits do. For the task's own thread. */
    void account() {
      long now = System.nanoTime();
      long cpuNow = CPU_CLOCK.getCurrentThreadCpuTime();
      cpuSpeed.record(now - wallMark, cpuNow - cpuMark, now);
      synchronized (TaskScheduler.this) {
        inspections = 0;
        entry.hungry = allocations.endStep();
        ready.charge(entry, now - wallMark, cpuNow - cpuMark, now);
        cpuNanos += cpuNow - cpuMark;
      }
      cpuMark = cpuNow;
      wallMark = now;
    }

    /** Runs the task to its end, and returns the one that has its core then, or null. */
    private TaskHandle run() {
      Runnable task = body;
      body = null;
      allocations = new AllocationMeter();
      wallMark = System.nanoTime();
      cpuMark = CPU_CLOCK.getCurrentThreadCpuTime();
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        FailStop.ifBroken(e);
        LOG.error("a task ended without an answer", e);
      }
      account();
      synchronized (TaskScheduler.this) {
        ready.leave(entry);
        return leaveCore(this);
      }
    }
  }

  TaskHandle newHandle() {
    return newHandle(0);
  }

  /** For a task that adds so much to the {@linkplain WorkerLoad#backlog backlog}. */
  TaskHandle newHandle(double expectedMillis) {
    return new TaskHandle(expectedMillis);
  }

  /**
   * While the disk is stalled, the tasks that have the cores may be waiting for it, or for each
   * other. So many more run, and those that need no disk get through.
   */
  void follow(DiskHealth latest) {
    synchronized (this) {
      disk = latest;
    }
    fillFreeCores();
  }

  /**
   * Takes the cores back from the tasks that have passed no checkpoint since the last inspection.
   * They run on beside the others, at the operating system's mercy.
   *
   * @return for how many inspections in a row the worst of them has kept its core
   */
  int inspect() {
    int worst = 0;
    synchronized (this) {
      overrunning = 0;
      for (TaskHandle handle : running) {
        overrunning += handle.inspections > 0 ? 1 : 0;
        worst = Math.max(worst, handle.inspections++);
      }
      overrunning = Math.min(overrunning, STALLED_PER_CORE * cores);
    }
    fillFreeCores();
    return worst;
  }

  private void fillFreeCores() {
    List<TaskHandle> started = new ArrayList<>();
    synchronized (this) {
      for (TaskHandle next = fillFreeCore(); next != null; next = fillFreeCore()) {
        started.add(next);
      }
    }
    started.forEach(this::wake);
  }

  synchronized boolean isStalled() {
    return disk.stalled();
  }

  private int runningLimit() {
    return disk.stalled() ? STALLED_PER_CORE * cores : cores + overrunning;
  }

  WorkerLoad load() {
    long now = System.nanoTime();
    double slowness = cpuSpeed.slowness(now);
    synchronized (this) {
      double millis = 0;
      int waiting = 0;
      for (TaskHandle handle : running) {
        millis += handle.backlogMillis();
      }
      for (FairQueue.Entry<TaskHandle> entry : ready.entries()) {
        millis += entry.task.backlogMillis();
        waiting += entry.isDelegated() ? 0 : 1;
      }
      return new WorkerLoad(
          new WorkerLoad.Backlog(millis, waiting, cores), slowness, disk.isDegraded(), 0, Set.of());
    }
  }

  private synchronized long longAfter() {
    return ready.longAfter();
  }

  /** The tasks that are running or ready to, for each core. */
  synchronized double queue() {
    return (double) (running.size() + ready.size()) / cores;
  }

  synchronized boolean isFull() {
    return running.size() >= cores;
  }

  /** The CPU time of all tasks so far. */
  long cpuNanos() {
    return cpuSpeed.totalCpuNanos();
  }

  synchronized Totals totals() {
    countWaiting(System.nanoTime());
    return new Totals(cpuSpeed.totalCpuNanos(), cpuSpeed.totalWallNanos(), waitedNanos);
  }

  private void countWaiting(long now) {
    waitedNanos += waiting * (now - waitingSince);
    waitingSince = now;
    waiting = ready.size();
  }

  private synchronized TaskHandle leaveCore(TaskHandle handle) {
    running.remove(handle);
    return fillFreeCore();
  }

  /** The task that now has a core, which the caller must wake, or null. */
  private TaskHandle fillFreeCore() {
    long now = System.nanoTime();
    FairQueue.Entry<TaskHandle> next = running.size() < runningLimit() ? ready.poll(now) : null;
    countWaiting(now);
    if (next == null) {
      return null;
    }
    running.add(next.task);
    return next.task;
  }

  /** A thread that has finished one task starts the next, which saves waking another. */
  private void runWhileNew(TaskHandle first) {
    TaskHandle handle = first;
    while (handle != null && handle.body != null) {
      handle = handle.run();
    }
    wake(handle);
  }

  private void wake(TaskHandle handle) {
    if (handle != null && handle.body != null) {
      begin(() -> runWhileNew(handle));
    } else if (handle != null) {
      handle.core.release();
    }
  }

  /** When the system has no thread left, the task runs unmetered, or its core would be lost. */
  private void begin(Runnable work) {
    try {
      threads.execute(work);
    } catch (OutOfMemoryError _) {
      Thread.startVirtualThread(work);
    }
  }
}

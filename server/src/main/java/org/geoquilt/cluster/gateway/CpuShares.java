package org.geoquilt.cluster.gateway;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.geoquilt.runtime.AllocationMeter;
import org.geoquilt.runtime.Checkpoint;

/**
 * Round robin with leases: shares a gateway's processors among users. The operating system is fair
 * to threads, so this bounds how many threads of one user compete: one for each core of those whose
 * statements have computed for long, and a few of the others. The rest wait their turn. A
 * {@linkplain Checkpoint#greedyBytes greedy} call keeps its place to its end, in a third lane,
 * since calls that all grew side by side would fill the heap.
 *
 * <p>A thread that blocks, or stays away from its checkpoint, loses its place to the next. So it
 * may wait for anything without telling, and nothing can deadlock here.
 */
public final class CpuShares {
  private static final long SLICE = Duration.ofMillis(5).toNanos();
  private static final long LEASE = Duration.ofMillis(100).toNanos();

  /** Longer than a pause for garbage. */
  private static final long GREEDY_LEASE = Duration.ofSeconds(2).toNanos();

  private static final long LONG_CPU = Duration.ofMillis(50).toNanos();
  private static final int SHORT_PER_CORE = 8;

  /** The first in a queue looks for a holder that has blocked; the others only for a cancel. */
  private static final long FIRST_PAUSE = Duration.ofMillis(2).toNanos();

  private static final long OTHERS_PAUSE = Duration.ofMillis(250).toNanos();
  private static final long HELD_BACK_PAUSE = Duration.ofMillis(25).toNanos();
  private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

  private static final ThreadLocal<Work> CURRENT = new ThreadLocal<>();

  /** One statement, or one step of it, on one thread. */
  private static final class Work {
    final Thread thread = Thread.currentThread();
    final long cpuAtStart = CPU_CLOCK.getCurrentThreadCpuTime();
    final AllocationMeter allocations = new AllocationMeter();
    final Lanes lanes;
    Lane lane;
    volatile long sliceStart;

    Work(Lanes lanes) {
      this.lanes = lanes;
    }
  }

  private record Lanes(Lane ofShort, Lane ofLong, Lane ofGreedy, AtomicInteger hungry) {}

  private static final class Lane {
    private final int places;
    private final long lease;
    private final List<Work> holders = new ArrayList<>();
    private final Queue<Work> waiting = new ArrayDeque<>();

    Lane(int places, long lease) {
      this.lease = lease;
      this.places = places;
    }

    void enter(Work work, Runnable stopIfCancelled) {
      work.lane = this;
      synchronized (this) {
        waiting.add(work);
      }
      try {
        for (long pause = tryToHold(work); pause > 0; pause = tryToHold(work)) {
          LockSupport.parkNanos(pause);
          stopIfCancelled.run();
        }
      } catch (RuntimeException | Error stopped) {
        leave(work);
        throw stopped;
      }
    }

    /** Returns how long to wait before trying again, or 0 if it has a place. */
    private synchronized long tryToHold(Work work) {
      if (!work.equals(waiting.peek())) {
        return OTHERS_PAUSE;
      }
      long now = System.nanoTime();
      if (holders.size() == places) {
        holders.removeIf(
            each ->
                now - each.sliceStart > lease || each.thread.getState() != Thread.State.RUNNABLE);
      }
      if (holders.size() == places) {
        return FIRST_PAUSE;
      }
      work.sliceStart = now;
      holders.add(waiting.remove());
      wakeFirst();
      return 0;
    }

    /** Returns whether it still has its place. */
    synchronized boolean renew(Work work) {
      work.sliceStart = System.nanoTime();
      return holders.contains(work);
    }

    synchronized void leave(Work work) {
      if (holders.remove(work) || waiting.remove(work)) {
        wakeFirst();
      }
    }

    private void wakeFirst() {
      if (!waiting.isEmpty()) {
        LockSupport.unpark(waiting.element().thread);
      }
    }
  }

  private final int cores;
  private final Map<String, Lanes> users = new ConcurrentHashMap<>();

  CpuShares(int cores) {
    this.cores = cores;
  }

  /** This thread starts some work for the user, once it is its turn. {@link #end} must follow. */
  public void begin(String user, Runnable stopIfCancelled) {
    end();
    if (Thread.currentThread().isVirtual()) {
      // It has no CPU clock, and leaves all real work to one that has.
      return;
    }
    Work work =
        new Work(
            users.computeIfAbsent(
                user,
                _ ->
                    new Lanes(
                        new Lane(SHORT_PER_CORE * cores, LEASE),
                        new Lane(cores, LEASE),
                        new Lane(cores, GREEDY_LEASE),
                        new AtomicInteger())));
    CURRENT.set(work);
    work.lanes.ofShort.enter(work, stopIfCancelled);
  }

  /** Gives way if this thread has had its slice. The caller must hold no lock. */
  public static void pass(Runnable stopIfCancelled) {
    Work work = CURRENT.get();
    if (work == null || System.nanoTime() - work.sliceStart < SLICE) {
      return;
    }
    boolean greedy = Checkpoint.greedyBytes() > 0;
    boolean hungry = work.allocations.endStep();
    Lanes lanes = work.lanes;
    if (greedy && lanes.ofGreedy.renew(work)) {
      return;
    }
    boolean isLong = CPU_CLOCK.getCurrentThreadCpuTime() - work.cpuAtStart > LONG_CPU;
    work.lane.leave(work);
    while (!hungry && AllocationMeter.areTooMany(lanes.hungry.get(), lanes.ofLong.places)) {
      LockSupport.parkNanos(HELD_BACK_PAUSE);
      stopIfCancelled.run();
    }
    lanes.hungry.addAndGet(hungry ? 1 : 0);
    try {
      (greedy ? lanes.ofGreedy : isLong ? lanes.ofLong : lanes.ofShort)
          .enter(work, stopIfCancelled);
    } finally {
      lanes.hungry.addAndGet(hungry ? -1 : 0);
    }
  }

  public static void end() {
    Work work = CURRENT.get();
    if (work != null) {
      work.lane.leave(work);
      CURRENT.remove();
    }
  }
}

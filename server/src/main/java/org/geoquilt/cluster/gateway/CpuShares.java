package org.geoquilt.cluster.gateway;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.runtime.Checkpoint;

/**
 * Round robin with leases: shares a gateway's processors among users. The operating system is fair
 * to threads, so this bounds how many threads of one user compete: one for each core of those whose
 * statements have computed for long, and a few of the others. The rest wait their turn. A
 * {@linkplain Checkpoint#greedyBytes greedy} call keeps its place to its end, in a third lane,
 * since calls that all grew side by side would fill the heap.
 *
 * <p>Statements that wait half done may hold all that they have allocated, outside any budget.
 * While that is much, and the heap is filling, their user starts no more.
 *
 * <p>A user's sessions that write have places of their own, so that a feed never waits behind the
 * queries of its own user.
 *
 * <p>A thread that blocks loses its place to the next. So it may wait for anything without telling,
 * and nothing can deadlock here. One that computes keeps it, however long it stays away from its
 * checkpoint, or a user could have any number of those.
 */
public final class CpuShares {
  private static final long SLICE = Duration.ofMillis(5).toNanos();

  /**
   * A thread that is in the operating system after so long is taken to wait for a socket or disk.
   */
  private static final long LEASE = Duration.ofMillis(100).toNanos();

  /** Of one that waits for a monitor, as all do who ask for a collection of garbage. */
  private static final long MONITOR_LEASE = Duration.ofSeconds(2).toNanos();

  private static final long LONG_CPU = Duration.ofMillis(50).toNanos();
  private static final int SHORT_PER_CORE = 8;

  /** After a step that was greedy or long, a user's new statements get one place a core so long. */
  private static final long PROBATION = Duration.ofSeconds(2).toNanos();

  /** Most of what a statement allocates is garbage, so it takes many to hold back their user. */
  private static final long MOST_HELD_BY_ONE = Runtime.getRuntime().maxMemory() / 128;

  static final int FEWEST_THAT_HOLD_BACK = 12;

  /** The first in a queue looks for a holder that has blocked; the others only for a cancel. */
  private static final long FIRST_PAUSE = Duration.ofMillis(2).toNanos();

  private static final long OTHERS_PAUSE = Duration.ofMillis(250).toNanos();
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final ThreadLocal<Work> CURRENT = new ThreadLocal<>();

  /** One statement, or one step of it, on one thread. */
  private static final class Work {
    final Thread thread = Thread.currentThread();
    final long cpuAtStart = THREADS.getCurrentThreadCpuTime();
    final long allocatedAtStart = THREADS.getCurrentThreadAllocatedBytes();
    final User user;
    long cpuAtLastPass = cpuAtStart;
    Lane lane;
    boolean started;
    volatile long sliceStart;

    /** Whether it has been given a place, and has yet to wake up. Guarded by its lane. */
    boolean isWaking;

    Work(User user) {
      this.user = user;
    }

    boolean hasBlocked(long now) {
      return !isWaking
          && switch (thread.getState()) {
            case RUNNABLE -> now - sliceStart > LEASE && isInOperatingSystem();
            case BLOCKED -> now - sliceStart > MONITOR_LEASE;
            default -> true;
          };
    }

    /** Without a stack trace, this stops no thread. */
    private boolean isInOperatingSystem() {
      ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
      return info == null || info.isInNative();
    }

    /** Returns its CPU time so far. */
    long endStep(boolean greedy) {
      long cpu = THREADS.getCurrentThreadCpuTime();
      if (greedy || cpu - cpuAtLastPass > LONG_CPU) {
        user.probationEnd = System.nanoTime() + PROBATION;
      }
      cpuAtLastPass = cpu;
      return cpu - cpuAtStart;
    }
  }

  private record Account(String user, boolean writes) {}

  private final class User {
    final Lane ofShort = new Lane(this::shortPlaces);
    final Lane ofLong = new Lane(_ -> cores);
    final Lane ofGreedy = new Lane(_ -> heapIsFilling.getAsBoolean() ? 1 : cores);

    /** What the statements that wait half done may hold. */
    final AtomicLong held = new AtomicLong();

    volatile long probationEnd = System.nanoTime();

    private int shortPlaces(Work next) {
      if (!next.started
          && held.get() >= FEWEST_THAT_HOLD_BACK * MOST_HELD_BY_ONE
          && heapIsFilling.getAsBoolean()) {
        return 0;
      }
      return System.nanoTime() - probationEnd < 0 ? cores : SHORT_PER_CORE * cores;
    }
  }

  private static final class Lane {
    /** How many there are, as far as this work is concerned. */
    private final ToIntFunction<Work> places;

    private final List<Work> holders = new ArrayList<>();
    private final Queue<Work> halfDone = new ArrayDeque<>();
    private final Queue<Work> fresh = new ArrayDeque<>();

    Lane(ToIntFunction<Work> places) {
      this.places = places;
    }

    void enter(Work work, Runnable stopIfCancelled) {
      work.lane = this;
      synchronized (this) {
        queueOf(work).add(work);
      }
      try (WriteStep.Span _ = WriteStep.PROCESSOR.begin()) {
        for (long pause = tryToHold(work); pause > 0; pause = tryToHold(work)) {
          LockSupport.parkNanos(pause);
          stopIfCancelled.run();
        }
      } catch (RuntimeException | Error stopped) {
        leave(work);
        throw stopped;
      }
    }

    private Queue<Work> queueOf(Work work) {
      return work.started ? halfDone : fresh;
    }

    private Work first() {
      return halfDone.isEmpty() ? fresh.peek() : halfDone.peek();
    }

    /** Returns how long to wait before trying again, or 0 if it has a place. */
    private synchronized long tryToHold(Work work) {
      grantPlaces();
      if (!work.isWaking) {
        return work.equals(first()) ? FIRST_PAUSE : OTHERS_PAUSE;
      }
      work.isWaking = false;
      work.sliceStart = System.nanoTime();
      return 0;
    }

    /** Gives out all free places at once, so that no thread waits until another has woken up. */
    private void grantPlaces() {
      boolean moved = false;
      for (Work next = first(); next != null && hasPlaceFor(next); next = first()) {
        holders.add(queueOf(next).remove());
        next.started = true;
        next.isWaking = true;
        wake(next);
        moved = true;
      }
      if (moved) {
        wake(first());
      }
    }

    private boolean hasPlaceFor(Work work) {
      int most = places.applyAsInt(work);
      if (holders.size() >= most) {
        long now = System.nanoTime();
        holders.removeIf(each -> each.hasBlocked(now));
      }
      return holders.size() < most;
    }

    /** Returns whether it still has its place. */
    synchronized boolean renew(Work work) {
      work.sliceStart = System.nanoTime();
      return holders.contains(work);
    }

    synchronized void leave(Work work) {
      work.isWaking = false;
      if (holders.remove(work)) {
        grantPlaces();
      } else if (queueOf(work).remove(work)) {
        wake(first());
      }
    }

    private static void wake(Work work) {
      if (work != null && !work.thread.equals(Thread.currentThread())) {
        LockSupport.unpark(work.thread);
      }
    }
  }

  private final int cores;
  private final BooleanSupplier heapIsFilling;
  private final Map<Account, User> users = new ConcurrentHashMap<>();

  CpuShares(int cores, BooleanSupplier heapIsFilling) {
    this.cores = cores;
    this.heapIsFilling = heapIsFilling;
  }

  /** This thread starts some work for the user, once it is its turn. {@link #end} must follow. */
  public void begin(String user, boolean writes, Runnable stopIfCancelled) {
    end();
    if (Thread.currentThread().isVirtual()) {
      // It has no CPU clock, and leaves all real work to one that has.
      return;
    }
    Work work = new Work(users.computeIfAbsent(new Account(user, writes), _ -> new User()));
    CURRENT.set(work);
    work.user.ofShort.enter(work, stopIfCancelled);
  }

  /** Gives way if this thread has had its slice. The caller must hold no lock. */
  public static void pass(Runnable stopIfCancelled) {
    Work work = CURRENT.get();
    if (work == null || System.nanoTime() - work.sliceStart < SLICE) {
      return;
    }
    User user = work.user;
    boolean greedy = Checkpoint.greedyBytes() > 0;
    boolean isLong = work.endStep(greedy) > LONG_CPU;
    if (greedy && user.ofGreedy.renew(work)) {
      return;
    }
    long held =
        Math.min(
            MOST_HELD_BY_ONE, THREADS.getCurrentThreadAllocatedBytes() - work.allocatedAtStart);
    user.held.addAndGet(held);
    try {
      work.lane.leave(work);
      (greedy ? user.ofGreedy : isLong ? user.ofLong : user.ofShort).enter(work, stopIfCancelled);
    } finally {
      user.held.addAndGet(-held);
    }
  }

  public static void end() {
    Work work = CURRENT.get();
    if (work != null) {
      if (System.nanoTime() - work.sliceStart > LONG_CPU) {
        var _ = work.endStep(false);
      }
      work.lane.leave(work);
      CURRENT.remove();
    }
  }
}

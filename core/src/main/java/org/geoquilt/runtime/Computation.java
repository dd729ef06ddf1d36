package org.geoquilt.runtime;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One thread's work under a {@link Checkpoint}, and where a poll may interrupt it.
 *
 * <p>A poll does nothing while the thread holds a monitor, initialises a class or closes something.
 * That also keeps shared structures whole: whatever threads share is either built under a lock, or
 * published when it is complete. All else dies with the query. Nor does it interrupt a value's
 * method that was called from outside a computation, as the key ranges are by a commit.
 */
final class Computation {
  /** Code that must expect an error anywhere, since any expression may raise one. */
  private static final Pattern COMPUTING =
      Pattern.compile(
          "org\\.geoquilt\\.(expression|operator|scan|join|optimizer|sql)\\."
              + "|org\\.geoquilt\\.data\\.format\\.copy\\.(CopyReader|ColumnPrinter)"
              + "|org\\.geoquilt\\.pgwire\\.PreparedCommand"
              + "|org\\.locationtech\\.jts\\.operation\\.");

  /** Any other code of ours, but for the values that everybody uses. */
  private static final Pattern STATEFUL =
      Pattern.compile("org\\.geoquilt\\.(?!(runtime|geometry|data|crs|plan)\\.)");

  private static final long NOT_READ = -1;

  /**
   * A call that has allocated less is not greedy, and is the last to fail when the heap is full.
   */
  private static final long GREEDY_BYTES = Runtime.getRuntime().maxMemory() / 128;

  /** Loaded only when a poll is first answered. */
  private static final class Jvm {
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final StackWalker WALKER =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
  }

  final Thread thread = Thread.currentThread();
  final HeapGuard guard = new HeapGuard();
  private final Runnable checkpoint;

  /** Since it last passed. The watchdog counts and the thread resets; a lost update is harmless. */
  private volatile int ticks;

  private volatile boolean suspended;
  private boolean polledLast;
  private long allocatedAtFirstPoll = NOT_READ;

  /** See {@link Checkpoint#greedyBytes}. */
  long greedyBytes;

  Computation(Runnable checkpoint) {
    this.checkpoint = checkpoint;
  }

  /** For the watchdog: counts a tick unless the thread waits by choice, and returns the count. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  int tick() {
    Thread.State state = thread.getState();
    boolean busy = state == Thread.State.RUNNABLE || state == Thread.State.BLOCKED;
    return busy && !suspended ? ++ticks : 0;
  }

  <T> T suspended(Supplier<T> work) {
    boolean before = suspended;
    suspended = true;
    try {
      return work.get();
    } finally {
      suspended = before;
    }
  }

  void reached() {
    if (ticks != 0) {
      ticks = 0;
    }
    if (!polledLast) {
      allocatedAtFirstPoll = NOT_READ;
      guard.endStep();
    }
  }

  void pass() {
    reached();
    checkpoint.run();
  }

  /** Counts a call's results. If that has stopped the node, others go first from here. */
  void holds(long bytes) {
    if (guard.tookOver(bytes)) {
      ticks = Watchdog.OVERDUE_TICKS;
      answerPoll();
    }
  }

  void answerPoll() {
    Watchdog.answered(thread);
    if (suspended || ticks == 0 || !isAtSafePoint()) {
      return;
    }
    polledLast = true;
    long allocated = allocatedInCall();
    greedyBytes = allocated < GREEDY_BYTES ? 0 : allocated;
    try {
      suspended(
          () -> {
            // First, or it would wait for a core with what it may not hold.
            HeapGuard.mayHold(greedyBytes);
            checkpoint.run();
            return null;
          });
    } finally {
      polledLast = false;
      greedyBytes = 0;
      // It is still inside the same long call, so it is asked again at the next tick.
      ticks = Watchdog.OVERDUE_TICKS - 1;
    }
  }

  /** What it has allocated in this one call is the most that it can hold outside any budget. */
  private long allocatedInCall() {
    long allocated = Jvm.THREADS.getCurrentThreadAllocatedBytes();
    if (allocatedAtFirstPoll == NOT_READ) {
      allocatedAtFirstPoll = allocated;
    }
    // A virtual thread has no counter.
    return allocated < 0 ? Integer.MAX_VALUE : allocated - allocatedAtFirstPoll;
  }

  private static boolean isAtSafePoint() {
    List<StackWalker.StackFrame> stack = Jvm.WALKER.walk(Stream::toList);
    boolean computes = false;
    for (StackWalker.StackFrame frame : stack) {
      String owner = frame.getClassName();
      computes = computes || COMPUTING.matcher(owner).lookingAt();
      if (frame.getMethodName().equals("<clinit>")
          || frame.getMethodName().equals("close")
          || (!computes && STATEFUL.matcher(owner).lookingAt())) {
        return false;
      }
    }
    return computes && stack.stream().noneMatch(Monitors::areHeldBy);
  }
}

package org.geoquilt.runtime;

import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;

/**
 * Cooperative scheduling and cancellation by safepoint polls: lets a query give way, or stop, in
 * the middle of any function. Evaluators and the libraries under them know nothing of the query, so
 * the checkpoint goes with the thread.
 *
 * <p>Operators pass the checkpoint between batches. Below them nobody has to think of it: the build
 * weaves a {@link #poll} into the loops, which reads one flag, and the {@link Watchdog} raises that
 * flag when a computation has been away for too long. See journal/checkpoints.md.
 */
public final class Checkpoint {
  private static final ScopedValue<Computation> CURRENT = ScopedValue.newInstance();

  /** Whether any thread is overdue. */
  static volatile boolean polling;

  private Checkpoint() {}

  /**
   * Does some work, which passes this checkpoint now and then. The checkpoint may wait for a core,
   * and throws if the work is to stop.
   */
  public static <T> T during(Runnable checkpoint, Supplier<T> work) {
    Computation computation = new Computation(checkpoint);
    return suspended(
        () -> {
          Watchdog.watch(computation);
          try {
            return ScopedValue.where(CURRENT, computation).call(work::get);
          } finally {
            Watchdog.forget(computation);
          }
        });
  }

  /** Does something in which no poll passes the checkpoint, such as waiting without a core. */
  public static <T> T suspended(Supplier<T> work) {
    return CURRENT.isBound() ? CURRENT.get().suspended(work) : work.get();
  }

  /** For code that is not woven. It may wait for a core, so the caller must hold no lock. */
  public static void pass() {
    if (CURRENT.isBound()) {
      CURRENT.get().pass();
    }
  }

  /** Says that the thread has come to its checkpoint by itself, so that it need not be polled. */
  public static void reached() {
    if (CURRENT.isBound()) {
      CURRENT.get().reached();
    }
  }

  /**
   * For the checkpoint: what the thread has allocated in the one long call that is now interrupted,
   * or 0 if that is little. No budget counts it, so only a few such calls should be under way.
   */
  public static long greedyBytes() {
    return CURRENT.isBound() ? CURRENT.get().greedyBytes : 0;
  }

  /** The most that functions have made between two checkpoints. The operators may still hold it. */
  public static long largestStepBytes() {
    return CURRENT.isBound() ? CURRENT.get().guard.largestStep() : 0;
  }

  static Optional<Computation> current() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** Passes the checkpoint if that is overdue, and safe. It may be called anywhere. */
  public static void poll() {
    if (polling) {
      answer();
    }
  }

  private static void answer() {
    if (Watchdog.mayBeOverdue(Thread.currentThread()) && CURRENT.isBound()) {
      CURRENT.get().answerPoll();
    }
  }

  /**
   * Woven into a library's handlers of any exception, which would take a stop for a failure of
   * their algorithm, and go on to a rougher one.
   */
  public static void rethrowIfStop(Throwable caught) {
    if (caught instanceof SqlException stop) {
      throw stop;
    }
  }
}

package org.geoquilt.runtime;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Fork-join for one bulk statement, on threads that all the node's statements share. When none is
 * free, the statement's own thread does the work, so no statement ever waits for another.
 */
public final class SpareCores implements Executor {
  private static final ScopedValue<SpareCores> CURRENT = ScopedValue.newInstance();
  private static final Semaphore FREE =
      new Semaphore(Runtime.getRuntime().availableProcessors() - 1);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("spare-", 0).daemon().factory());

  /** Waking more threads for one batch would cost more than they gain. */
  private static final int MAX_THREADS_A_LOOP = 4;

  private static final long POLL_MILLIS = 50;

  private volatile boolean ended;

  /** Until the statement has used its executor it may be small, and its loops wake no thread. */
  private boolean isBulk;

  private SpareCores() {}

  /** Does work that may use spare cores. Whatever it has left running on them stops at its end. */
  public static <T> T during(Function<Executor, T> work) {
    SpareCores cores = new SpareCores();
    try {
      return ScopedValue.where(CURRENT, cores).call(() -> work.apply(cores));
    } finally {
      cores.ended = true;
    }
  }

  /**
   * Runs a step for each number below the count. Within {@link #during}, several run at once. If
   * this throws, some may still be running, so a step must change nothing but its own result.
   */
  public static void forEach(int count, IntConsumer step) {
    if (!CURRENT.isBound() || !CURRENT.get().isBulk) {
      IntStream.range(0, count).forEach(step);
      return;
    }
    AtomicInteger next = new AtomicInteger();
    AtomicInteger finished = new AtomicInteger();
    CompletableFuture<Void> all = new CompletableFuture<>();
    Runnable loop =
        () -> {
          try {
            for (int at = next.getAndIncrement(); at < count; at = next.getAndIncrement()) {
              step.accept(at);
              finished.incrementAndGet();
            }
            if (finished.get() == count) {
              all.complete(null);
            }
          } catch (RuntimeException | Error failure) {
            next.set(count);
            all.completeExceptionally(failure);
          }
        };
    int threads = 1;
    while (threads < Math.min(count, MAX_THREADS_A_LOOP) && CURRENT.get().tryFork(loop)) {
      threads++;
    }
    loop.run();
    await(all);
  }

  /**
   * Starts work that may outlast the statement, if that is a bulk one and a core is spare.
   *
   * @return whether it did
   */
  static boolean tryStart(Runnable work) {
    return CURRENT.isBound() && CURRENT.get().isBulk && tryOnSpareCore(work);
  }

  /** Waits for forked work, and passes this thread's {@link Checkpoint} meanwhile. */
  public static <T> T await(Future<T> work) {
    while (true) {
      try {
        return Uninterruptibles.getUninterruptibly(work, POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        Checkpoint.pass();
      } catch (ExecutionException failed) {
        Throwables.throwIfUnchecked(failed.getCause());
        throw new IllegalStateException(failed.getCause());
      }
    }
  }

  @Override
  public void execute(Runnable work) {
    isBulk = true;
    if (!tryFork(work)) {
      work.run();
    }
  }

  private boolean tryFork(Runnable work) {
    return tryOnSpareCore(
        () ->
            Checkpoint.during(
                this::stopIfEnded,
                () -> {
                  work.run();
                  return null;
                }));
  }

  private static boolean tryOnSpareCore(Runnable work) {
    if (!FREE.tryAcquire()) {
      return false;
    }
    try {
      THREADS.execute(() -> runAndRelease(work));
      return true;
    } catch (OutOfMemoryError _) {
      // The system has no thread left.
      FREE.release();
      return false;
    }
  }

  private static void runAndRelease(Runnable work) {
    try {
      work.run();
    } finally {
      FREE.release();
    }
  }

  private void stopIfEnded() {
    if (ended) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
    }
  }
}

package org.geoquilt.session;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Runs a user's work on a thread of the operating system. Planning and the last steps of a query
 * can compute for long, and virtual threads are not preempted: on those, a few such statements
 * would stop the whole gateway.
 */
public final class PlatformThread {
  /** What a connection does once its user is known. */
  public interface Work {
    void run() throws IOException;
  }

  /** Room for the deepest statement over the deepest views. Only what is touched takes memory. */
  private static final long STACK_BYTES = 8 << 20;

  private PlatformThread() {}

  /** Waits for the work, and throws what it throws. */
  public static void run(String name, Work work) throws IOException {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              work.run();
              return null;
            });
    Thread.ofPlatform().daemon().name(name).stackSize(STACK_BYTES).start(task);
    try {
      Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException failure) {
      Throwables.throwIfUnchecked(failure.getCause());
      throw (IOException) failure.getCause();
    }
  }
}

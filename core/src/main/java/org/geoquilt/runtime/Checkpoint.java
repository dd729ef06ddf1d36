package org.geoquilt.runtime;

import java.util.function.Supplier;

/**
 * Cooperative scheduling and cancellation: lets a query give way, or stop, in the middle of
 * planning or of an expression. Evaluators and the libraries under them know nothing of the query,
 * so the checkpoint goes with the thread.
 */
public final class Checkpoint {
  private static final ScopedValue<Runnable> CURRENT = ScopedValue.newInstance();

  private Checkpoint() {}

  /** Does some work, in which every expression passes this checkpoint now and then. */
  public static <T> T during(Runnable checkpoint, Supplier<T> work) {
    return ScopedValue.where(CURRENT, checkpoint).call(work::get);
  }

  /** It may wait for a core, so the caller must hold no lock. It throws if the query is to stop. */
  public static void pass() {
    CURRENT.orElse(() -> {}).run();
  }
}

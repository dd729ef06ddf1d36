package org.geoquilt.cluster.simulation;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Runs many seeds at once. As a program, its arguments are the first seed and how many. */
final class Seeds {
  /** More than there are cores, since the catalog's retries pause in real time. */
  private static final int RUNNERS = 8 * Runtime.getRuntime().availableProcessors();

  private Seeds() {}

  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    System.out.println(run(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
  }

  /** How often each kind of thing happened in all. It stops at a seed that fails. */
  static Map<String, Long> run(long first, long count)
      throws InterruptedException, ExecutionException {
    AtomicLong next = new AtomicLong(first);
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    Callable<Void> runner =
        () -> {
          try {
            for (long seed; (seed = next.getAndIncrement()) < first + count; ) {
              Run.of(seed).forEach((what, times) -> totals.merge(what, times, Long::sum));
            }
            return null;
          } finally {
            next.set(first + count);
          }
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> finished : threads.invokeAll(Collections.nCopies(RUNNERS, runner))) {
        finished.get();
      }
    }
    return totals;
  }
}

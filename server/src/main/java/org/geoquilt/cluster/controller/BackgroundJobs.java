package org.geoquilt.cluster.controller;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Work of one kind that nobody waits for. Each worker has at most one job at a time. */
final class BackgroundJobs {
  private final Executor background;
  private final Set<String> busy = ConcurrentHashMap.newKeySet();

  BackgroundJobs(Executor background) {
    this.background = background;
  }

  /** Does nothing if the worker is busy. Whatever it then still needs is found by a later look. */
  void start(String worker, Runnable job) {
    if (busy.add(worker)) {
      background.execute(
          () -> {
            try {
              job.run();
            } finally {
              busy.remove(worker);
            }
          });
    }
  }
}

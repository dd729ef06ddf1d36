package org.geoquilt.cluster.dispatch;

import java.util.HashMap;
import java.util.Map;

/**
 * What some tasks used. An attempt that was cancelled, or whose worker died, takes with it what it
 * used after its last message.
 *
 * @param cpuNanos by worker
 * @param bytes of all requests and replies, each counted by the node that made the call
 */
public record ResourceUsage(Map<String, Long> cpuNanos, long bytes, int tasks, int retries) {
  /** A running total. Thread-safe. */
  public static final class Meter {
    private final Map<String, Long> cpuNanos = new HashMap<>();
    private long bytes;
    private int tasks;
    private int retries;

    synchronized void add(ResourceUsage usage) {
      usage.cpuNanos.forEach(this::addCpu);
      bytes += usage.bytes;
      tasks += usage.tasks;
      retries += usage.retries;
    }

    public synchronized void addCpu(String worker, long nanos) {
      cpuNanos.merge(worker, nanos, Long::sum);
    }

    synchronized void addBytes(long more) {
      bytes += more;
    }

    synchronized void addTask() {
      tasks++;
    }

    synchronized void addRetries(int more) {
      retries += more;
    }

    /** Reads it, and starts again from nothing. */
    public synchronized ResourceUsage drain() {
      ResourceUsage usage = read();
      cpuNanos.clear();
      bytes = 0;
      tasks = 0;
      retries = 0;
      return usage;
    }

    public synchronized ResourceUsage read() {
      return new ResourceUsage(Map.copyOf(cpuNanos), bytes, tasks, retries);
    }
  }
}

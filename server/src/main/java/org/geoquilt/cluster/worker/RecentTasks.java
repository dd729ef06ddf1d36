package org.geoquilt.cluster.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A sample of the tasks that a worker has completed, which a cold mirror replays to warm up. It has
 * a few tasks of each frequent shape, and lives only in memory. Thread-safe.
 */
public final class RecentTasks {
  private static final int MOST_TASKS = 96;
  private static final int TASKS_OF_A_SHAPE = 6;
  private static final int MOST_TASK_BYTES = 64 << 10;
  private static final long MOST_CPU_NANOS = Duration.ofMillis(500).toNanos();

  /** An encoded plan, and the encoded tables for which it was made. */
  public record Entry(byte[] plan, Map<Long, byte[]> tables) {}

  /** Plans of one length over the same tables mostly differ only in their constants. */
  private record Slot(Set<Long> tables, int planBytes, int number) {}

  private final Cache<Slot, Entry> sample =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MOST_TASKS).build();

  void offer(byte[] plan, Map<Long, byte[]> tables, long cpuNanos) {
    int bytes = plan.length;
    for (byte[] table : tables.values()) {
      bytes += table.length;
    }
    if (!tables.isEmpty() && bytes <= MOST_TASK_BYTES && cpuNanos <= MOST_CPU_NANOS) {
      int number = ThreadLocalRandom.current().nextInt(TASKS_OF_A_SHAPE);
      sample.put(
          new Slot(Set.copyOf(tables.keySet()), plan.length, number), new Entry(plan, tables));
    }
  }

  List<Entry> entries() {
    return List.copyOf(sample.asMap().values());
  }
}

package org.geoquilt.node.command;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a machine has to give, within this process's CPU affinity and container, and how the nodes
 * on it share that.
 *
 * @param memory in MiB
 * @param threadLimit how many threads all processes together may have
 */
public record Machine(int processors, long memory, long threadLimit) {
  /** What an idle node really takes, in MiB, with some room for its first queries. */
  private static final long WORKER_MEMORY = 100;

  /** With its gateway, as are the threads. */
  private static final long COORDINATOR_MEMORY = 550;

  private static final long WORKER_THREADS = 25;
  private static final long COORDINATOR_THREADS = 150;
  private static final long PLENTY_OF_THREADS = 128;

  /** With more workers than this to a core, compiling the same code in each never pays. */
  private static final int MOST_OPTIMIZING = 16;

  /** Heaps get this share of memory. The rest caches segments. */
  private static final double HEAP_SHARE = 0.5;

  /** Heaps are limits, not reservations, so a crowded machine may promise more than it has. */
  private static final long LEAST_HEAP = 256;

  private static final long GREATEST_HEAP = 16 << 10;

  /** With more workers for each processor, their warm-ups would hold up a load for minutes. */
  private static final int MOST_WARMING_UP = 8;

  public static Machine current() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long threads = Math.min(limit("/proc/sys/kernel/pid_max"), limit("/sys/fs/cgroup/pids.max"));
    return new Machine(Runtime.getRuntime().availableProcessors(), memory >> 20, threads);
  }

  private static long limit(String file) {
    try {
      return Long.parseLong(Files.readAllLines(Path.of(file)).getFirst().strip());
    } catch (IOException | NumberFormatException none) {
      return Long.MAX_VALUE;
    }
  }

  /** Why so many nodes do not fit, if they do not. */
  public Optional<String> objection(int coordinators, int workers) {
    long needed = coordinators * COORDINATOR_MEMORY + workers * WORKER_MEMORY;
    long threads = coordinators * COORDINATOR_THREADS + workers * WORKER_THREADS;
    long fit =
        Math.min(
            (memory - coordinators * COORDINATOR_MEMORY) / WORKER_MEMORY,
            (threadLimit - coordinators * COORDINATOR_THREADS) / WORKER_THREADS);
    String shortage =
        needed > memory
            ? "about %,d MiB of memory, and it has %,d".formatted(needed, memory)
            : "about %,d threads, and it allows %,d".formatted(threads, threadLimit);
    return workers <= fit
        ? Optional.empty()
        : Optional.of(
            "this machine is too small: %d workers and %d coordinators need %s. At most %d workers fit."
                .formatted(workers, coordinators, shortage, Math.max(0, fit)));
  }

  /** For a node that has the machine to itself. */
  JvmSize whole() {
    return new JvmSize(heap(memory * HEAP_SHARE), processors, new MemorySize(memory), true);
  }

  /** Twice its share of the processors, since one query's work is never spread quite evenly. */
  public JvmSize worker(int workers) {
    int threads = Math.min(processors, Math.ceilDiv(2 * processors, workers));
    return new JvmSize(
        heap(memory * HEAP_SHARE * 0.7 / workers),
        threads,
        new MemorySize(memory / workers),
        false);
  }

  /** How many tasks each may have begun, if threads are scarce. Half are left for other uses. */
  public OptionalLong taskThreads(int workers) {
    long spare = threadLimit / workers - WORKER_THREADS;
    return spare < PLENTY_OF_THREADS
        ? OptionalLong.of(Math.max(2, spare / 2))
        : OptionalLong.empty();
  }

  /** Whether each worker may have the optimizing compiler, with its thread, memory and work. */
  public boolean canOptimize(int workers) {
    return workers <= MOST_OPTIMIZING * processors;
  }

  public boolean canWarmUp(int workers) {
    return workers <= MOST_WARMING_UP * processors;
  }

  /** Its heap does grow to the limit, so that depends on what a crowd of workers leaves. */
  public JvmSize coordinator(int coordinators, int workers) {
    long left = memory - workers * WORKER_MEMORY;
    double together = Math.min(memory * HEAP_SHARE * 0.3, left * 0.25);
    double share = Math.max(2 * LEAST_HEAP, together / coordinators);
    return new JvmSize(heap(share), processors, new MemorySize(memory / coordinators), false);
  }

  private static MemorySize heap(double mebibytes) {
    return new MemorySize(Math.clamp((long) mebibytes, LEAST_HEAP, GREATEST_HEAP));
  }
}

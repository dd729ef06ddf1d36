package org.geoquilt.node.command;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * A watchdog timer for a node's start. A start that works, or that keeps asking for other nodes,
 * uses its thread's processor time, and one that has used none for long will never end. Nor can a
 * node answer calls once no virtual thread runs.
 *
 * <p>It counts its own looks and not the time, so a process that was paused is not taken for stuck.
 */
final class StartWatchdog implements AutoCloseable {
  private static final int MOST_IDLE_LOOKS = 60;

  private final CountDownLatch ended = new CountDownLatch(1);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  /**
   * Watches the calling thread until it is closed, and gives a dump of the threads if it sticks.
   */
  StartWatchdog(Duration limit, Consumer<String> onStuck) {
    long starter = Thread.currentThread().threadId();
    Thread.ofPlatform()
        .daemon()
        .name("start watchdog")
        .start(
            () -> {
              if (sticks(starter, limit.dividedBy(MOST_IDLE_LOOKS))) {
                onStuck.accept(dump());
              }
            });
  }

  private boolean sticks(long starter, Duration pause) {
    long used = -1;
    Thread probe = Thread.startVirtualThread(() -> {});
    for (int idle = 0; idle < MOST_IDLE_LOOKS; idle++) {
      if (Uninterruptibles.awaitUninterruptibly(ended, pause)) {
        return false;
      }
      long now = threads.getThreadCpuTime(starter);
      if ((now != used || now < 0) && !probe.isAlive()) {
        idle = -1;
        used = now;
        probe = Thread.startVirtualThread(() -> {});
      }
    }
    return true;
  }

  private String dump() {
    StringBuilder dump = new StringBuilder();
    for (ThreadInfo thread : threads.dumpAllThreads(false, false)) {
      dump.append(thread.toString().lines().findFirst().orElseThrow()).append('\n');
      for (StackTraceElement frame : thread.getStackTrace()) {
        dump.append("\tat ").append(frame).append('\n');
      }
    }
    return dump.toString();
  }

  @Override
  public void close() {
    ended.countDown();
  }
}

package org.geoquilt.cluster.timing;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import jdk.jfr.EventType;

/**
 * A stopwatch with laps for the transaction that this thread serves. It runs only during a
 * recording, and leaves an event only if the transaction proves to be a write.
 */
public final class WriteTimeline {
  private static final int MAX_CHARACTERS = 200;
  private static final double NANOS_PER_MILLI = 1e6;
  private static final EventType TYPE = EventType.getEventType(WriteEvent.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<WriteTimeline> CURRENT = new ThreadLocal<>();

  private final WriteEvent event = new WriteEvent();
  private final long[] nanos = new long[WriteStep.values().length];
  private final long cpuAtStart = THREADS.getCurrentThreadCpuTime();
  private WriteStep step = WriteStep.OTHER;
  private long stepBegan = System.nanoTime();

  private WriteTimeline() {
    event.begin();
    event.retries = "";
  }

  /** Says that a message of the client has come, which may be the first of a transaction. */
  public static void resume() {
    WriteTimeline timeline = CURRENT.get();
    if (timeline != null) {
      timeline.switchTo(WriteStep.OTHER);
    } else if (TYPE.isEnabled()) {
      CURRENT.set(new WriteTimeline());
    }
  }

  /** Says that the message has been handled, and whether its transaction is over. */
  public static void suspend(boolean hasEnded) {
    WriteTimeline timeline = CURRENT.get();
    if (timeline != null) {
      timeline.switchTo(WriteStep.CLIENT);
      if (hasEnded) {
        CURRENT.remove();
        timeline.record();
      }
    }
  }

  /** Says that the transaction writes, or prepares a write. Its first statement names it. */
  public static void noteWrite(String sql) {
    WriteTimeline timeline = CURRENT.get();
    if (timeline != null && timeline.event.sql == null) {
      timeline.event.sql = sql.substring(0, Math.min(sql.length(), MAX_CHARACTERS));
    }
  }

  /** Says in one word why the write must try again, or leave the usual way. */
  public static void noteRetry(String reason) {
    WriteTimeline timeline = CURRENT.get();
    if (timeline != null && timeline.event.retries.length() < MAX_CHARACTERS) {
      timeline.event.retries = (timeline.event.retries + " " + reason).strip();
    }
  }

  static WriteStep.Span enter(WriteStep inner) {
    WriteTimeline timeline = CURRENT.get();
    if (timeline == null) {
      return () -> {};
    }
    WriteStep outer = timeline.step;
    timeline.switchTo(inner);
    return () -> timeline.switchTo(outer);
  }

  @SuppressWarnings("EnumOrdinal")
  private void switchTo(WriteStep next) {
    long now = System.nanoTime();
    nanos[step.ordinal()] += now - stepBegan;
    step = next;
    stepBegan = now;
  }

  private void record() {
    if (event.sql != null) {
      WriteStep[] steps = WriteStep.values();
      for (int i = 0; i < steps.length; i++) {
        steps[i].field.accept(event, nanos[i] / NANOS_PER_MILLI);
        event.elapsed += nanos[i] / NANOS_PER_MILLI;
      }
      event.cpu = (THREADS.getCurrentThreadCpuTime() - cpuAtStart) / NANOS_PER_MILLI;
      event.commit();
    }
  }
}

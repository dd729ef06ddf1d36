package org.geoquilt.cluster.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Simulated time, in milliseconds. Actors are ordinary blocking code on virtual threads, but only
 * one runs at a time and it gives way only by sleeping, so their order follows from the seed.
 */
public final class Timeline {
  private record Event(long time, long order, Runnable action) {}

  /** Unwinds the actors that are still asleep when the run ends. */
  private static final class Ended extends Error {
    private static final long serialVersionUID = 1;

    Ended() {
      super(null, null, false, false);
    }
  }

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
  private final List<Semaphore> sleepers = new ArrayList<>();
  private final Semaphore idle = new Semaphore(0);
  private long now;
  private long scheduled;
  private boolean ended;
  private Throwable failure;

  public long now() {
    return now;
  }

  public long nanos() {
    return TimeUnit.MILLISECONDS.toNanos(now);
  }

  /** Runs an action, which must not sleep, after a delay. */
  public void after(long delay, Runnable action) {
    events.add(new Event(now + delay, scheduled++, action));
  }

  public void spawn(Runnable actor) {
    after(
        0,
        () -> {
          Thread.startVirtualThread(() -> act(actor));
          idle.acquireUninterruptibly();
        });
  }

  private void act(Runnable actor) {
    try {
      actor.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    } finally {
      idle.release();
    }
  }

  private void fail(Throwable cause) {
    failure = ended ? failure : cause;
    ended = true;
  }

  /** Lets the others run until the calling actor's time has come. */
  public void sleep(long duration) {
    if (!ended && (events.isEmpty() || events.peek().time > now + duration)) {
      now += duration;
    } else if (!ended) {
      Semaphore turn = new Semaphore(0);
      sleepers.add(turn);
      after(duration, () -> wake(turn));
      idle.release();
      turn.acquireUninterruptibly();
    }
    if (ended) {
      throw new Ended();
    }
  }

  private void wake(Semaphore turn) {
    sleepers.remove(turn);
    turn.release();
    idle.acquireUninterruptibly();
  }

  /** Moves the clock ahead, so that all that was due meanwhile happens at once. */
  void jump(long duration) {
    now += duration;
  }

  void end() {
    ended = true;
  }

  /** Runs until {@link #end} or the first failure, which it returns. */
  Optional<Throwable> run() {
    while (!ended && !events.isEmpty()) {
      Event event = events.poll();
      now = Math.max(now, event.time);
      try {
        event.action.run();
      } catch (RuntimeException | Error e) {
        fail(e);
      }
    }
    ended = true;
    List.copyOf(sleepers).forEach(this::wake);
    return Optional.ofNullable(failure);
  }
}

package org.geoquilt.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A circuit breaker on real memory: guards the heap against values in the making, which no budget
 * has counted yet: a function's results, or the graph of an overlay. It goes by what is really
 * free. The more a computation has taken, the more it must leave, so the greediest fails first,
 * with SQLSTATE 53200, and the node's own threads never run short. An instance follows one
 * computation, on one thread.
 */
public final class HeapGuard implements AutoCloseable {
  private static final long HEAP = Runtime.getRuntime().maxMemory();

  /** Everybody leaves this much free, and the greedy up to twice as much. */
  private static final long SPARE = Math.min(HEAP / 8, 256 << 20);

  /** More than the young generation's third, or every collection would be a full one. */
  private static final long SPARE_BESIDE_GREEDIEST = HEAP / 8 * 3;

  /** Less than this is taken without a look at the heap. */
  private static final long GRAIN = SPARE / 32;

  /** Of results that are handed over. Hundreds of computations may each hold a little less. */
  private static final long FINE_GRAIN = GRAIN / 16;

  /** A young collection stands in for a full one only if the next need not follow at once. */
  private static final long LEAST_YOUNG_GAIN = SPARE / 4;

  private static final int LONGEST_ARRAY = Integer.MAX_VALUE - 8;

  private static final AtomicLong PROMISED = new AtomicLong();

  private static final int PAUSES_BETWEEN_COLLECTIONS = 4;

  /** Nor does anybody wait for longer than this to have one. */
  private static final long LONGEST_REST = Duration.ofMillis(250).toNanos();

  private static volatile long nextCollection = System.nanoTime();

  /** When the last forced one began. */
  private static volatile long lastCollection = System.nanoTime();

  /**
   * Dropping the caches takes two more collections, so one that freed nothing is not soon repeated.
   */
  private static final long BETWEEN_DROPS = Duration.ofSeconds(2).toNanos();

  /** Guarded by the class. */
  private static long nextDrop = System.nanoTime();

  private long taken;
  private long checked;
  private long promised;
  private long takenBeforeStep;
  private long largestStep;

  /** Fails unless a value of this size may be made now. */
  public static void require(long bytes) {
    if (bytes >= GRAIN) {
      check(bytes, bytes);
    }
  }

  /** Whether so much is really free that long-lived values may take more. It may collect first. */
  public static boolean hasAmpleRoom() {
    return isFree(SPARE_BESIDE_GREEDIEST, false);
  }

  /** Counts bytes that have just been allocated, and fails if they leave too few. */
  public void took(long bytes) {
    taken += bytes;
    if (taken - checked >= GRAIN) {
      checked = taken;
      check(0, taken);
    }
  }

  /**
   * Ends a call whose results its computation goes on holding. Many that are each too small to be
   * looked at add up there.
   */
  public void handOver() {
    Checkpoint.current().ifPresent(computation -> computation.holds(taken));
  }

  /**
   * What earlier steps made is usually garbage, or in a budget. So it brings the next look nearer,
   * but only the step at hand says how much must be left.
   *
   * @return whether it had to wait for a collection
   */
  boolean tookOver(long bytes) {
    taken += bytes;
    if (taken - checked < FINE_GRAIN) {
      return false;
    }
    checked = taken;
    long inStep = taken - takenBeforeStep;
    long spare = inStep < GRAIN ? SPARE / 2 + SPARE / 2 * inStep / GRAIN : spareBeside(inStep);
    if (spare <= unused()) {
      return false;
    }
    requireFree(spare, inStep, true);
    return true;
  }

  /** The computation has come to its checkpoint, as it does between batches. */
  void endStep() {
    largestStep = largestStep();
    takenBeforeStep = taken;
  }

  long largestStep() {
    return Math.max(largestStep, taken - takenBeforeStep);
  }

  /** Keeps this many bytes in all from other computations until this one is closed, or fails. */
  public void expect(long total) {
    if (total - promised >= GRAIN) {
      // Promised first, or several could count on the same room while each waits for the collector.
      PROMISED.addAndGet(total - promised);
      promised = total;
      try {
        check(0, total);
      } catch (SqlException noRoom) {
        close();
        throw noRoom;
      }
    }
  }

  /**
   * Fails if the heap is nearly full, for a computation that has allocated so much. Most of that is
   * usually garbage, so collections are forced for a small share of the time, until room is short.
   * Everybody's caches are not dropped for a greedy one, which would also triple the pause.
   */
  static void mayHold(long greedyBytes) {
    if (!isFilling()) {
      return;
    }
    if (greedyBytes == 0) {
      requireFree(SPARE / 2, GRAIN, true);
    } else if (unused() < SPARE || System.nanoTime() - nextCollection >= 0) {
      requireFree(
          greedyBytes > HEAP / 4 ? SPARE_BESIDE_GREEDIEST : spareBeside(greedyBytes),
          greedyBytes,
          false);
    }
  }

  /**
   * Whether over a quarter of the heap has survived collections. Some may have died since. While it
   * is less, the young objects cannot fill the rest.
   */
  public static boolean isFilling() {
    return Generations.oldBytes() > HEAP / 4;
  }

  private static void check(long more, long total) {
    requireFree(Math.min(more, HEAP) + spareBeside(total), total, true);
  }

  private static long spareBeside(long taken) {
    return SPARE + Math.min(SPARE, 2 * taken);
  }

  private static void requireFree(long needed, long total, boolean dropCaches) {
    if (!isFree(needed, dropCaches)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: values of about %d MiB do not fit beside the rest of this node's %d MiB"
              .formatted(Math.ceilDiv(total, 1 << 20), HEAP >> 20),
          "Make the values smaller, run it when the node is less busy, or give the node more memory.",
          null);
    }
  }

  private static boolean isFree(long bytes, boolean dropCaches) {
    return bytes <= unused()
        || (bytes + PROMISED.get() < HEAP
            && isFreeAfterCollecting(bytes, dropCaches, System.nanoTime()));
  }

  /**
   * Garbage and soft caches count as used. The collector gives up the caches only before it refuses
   * an allocation, so one is tried that cannot succeed; one that could would starve other threads.
   *
   * <p>A full collection stops the whole node. So a young one is tried first, one full one serves
   * all who asked before it, and the node is left to run between two, however many ask.
   */
  @SuppressWarnings("ReachabilityFenceUsage") // It only keeps the compiler from dropping the array.
  private static synchronized boolean isFreeAfterCollecting(
      long bytes, boolean dropCaches, long asked) {
    if (lastCollection - asked > 0 || bytes <= unused()) {
      return bytes <= unused();
    }
    if (bytes + LEAST_YOUNG_GAIN <= unused() + Generations.newBytes()) {
      Generations.collectNew();
      if (bytes + LEAST_YOUNG_GAIN <= unused()) {
        return true;
      }
    }
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofNanos(Math.min(LONGEST_REST, nextCollection - System.nanoTime())));
    if (bytes <= unused()) {
      return true;
    }
    long start = System.nanoTime();
    lastCollection = start;
    System.gc();
    if (dropCaches && bytes > unused() && start - nextDrop >= 0) {
      long before = unused();
      try {
        Reference.reachabilityFence(new long[(int) Math.min(HEAP / Long.BYTES, LONGEST_ARRAY)]);
      } catch (OutOfMemoryError _) {
        // As intended.
      }
      nextDrop = System.nanoTime() + (unused() - before < GRAIN ? BETWEEN_DROPS : 0);
    }
    long end = System.nanoTime();
    nextCollection = end + PAUSES_BETWEEN_COLLECTIONS * (end - start);
    return bytes <= unused();
  }

  /** Neither used nor promised. */
  private static long unused() {
    return HEAP
        - Runtime.getRuntime().totalMemory()
        + Runtime.getRuntime().freeMemory()
        - PROMISED.get();
  }

  /** Needed only after {@link #expect}. */
  @Override
  public void close() {
    if (promised > 0) {
      PROMISED.addAndGet(-promised);
      promised = 0;
    }
  }
}

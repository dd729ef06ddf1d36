package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.layer.MergeTurns;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets mirrors take turns at large merges. They hold the same rows, so the same merge falls due on
 * all of them together, and queries would then find no mirror that has time and its derived data.
 *
 * <p>A worker says that it merges before it asks whether a mirror does, so two that ask together
 * cannot both begin. This is only a courtesy: a silent mirror counts as idle, a worker without
 * queries does not wait, and none waits beyond a limit. Thread-safe. See
 * journal/staggered-merges.md.
 */
public final class StaggeredMerges implements MergeTurns {
  /** A smaller merge is over in about a second. */
  static final long LARGE_BYTES = 16 << 20;

  static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  /**
   * A wait begins only if a query has run within this time. An earlier one may be the very DELETE
   * that has made the merge due.
   */
  static final Duration QUERIED = Duration.ofSeconds(1);

  /** A wait ends when the worker has had no query for this long. */
  static final Duration UNQUERIED = Duration.ofSeconds(10);

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(StaggeredMerges.class);

  record Answer(boolean merging) {}

  static final RpcMethod.Unary<EmptyMessage, Answer> ASK =
      new RpcMethod.Unary<>("segment/IsMerging", EmptyMessage.class, Answer.class);

  private final BooleanSupplier aMirrorMerges;
  private final Supplier<Duration> queryWork;
  private final LongSupplier clock;
  private final AtomicInteger claims = new AtomicInteger();
  private Duration seenWork = Duration.ZERO;
  private long queriedAt;
  private long refusedAt;
  private long waitingSince;

  StaggeredMerges(BooleanSupplier aMirrorMerges, Supplier<Duration> queryWork, LongSupplier clock) {
    this.aMirrorMerges = aMirrorMerges;
    this.queryWork = queryWork;
    this.clock = clock;
    queriedAt = clock.getAsLong() - UNQUERIED.toNanos();
    refusedAt = clock.getAsLong() - LONGEST_WAIT.toNanos();
  }

  /**
   * Begins to answer the mirrors.
   *
   * @param queryWork the processor time that queries have taken on this worker so far
   */
  public static StaggeredMerges serve(
      RpcServer server,
      RpcClient rpc,
      Supplier<Set<String>> mirrors,
      Supplier<Duration> queryWork) {
    var turns = new StaggeredMerges(() -> anyMerges(rpc, mirrors), queryWork, System::nanoTime);
    server.serve(ASK, _ -> new Answer(turns.isMerging()));
    return turns;
  }

  private static boolean anyMerges(RpcClient rpc, Supplier<Set<String>> mirrors) {
    try {
      return rpc.callAll(mirrors.get(), ASK, new EmptyMessage(), ANSWER_LIMIT).values().stream()
          .anyMatch(Answer::merging);
    } catch (SqlException _) {
      // Merges go on without the catalog.
      return false;
    }
  }

  /** Asks a worker whether it is in a large merge, and throws if it does not answer. */
  public static boolean isMerging(PeerRoutes routes, String worker) {
    return routes.call(worker, ASK, new EmptyMessage(), ANSWER_LIMIT).merging();
  }

  boolean isMerging() {
    return claims.get() > 0;
  }

  @Override
  public boolean tryRun(long bytes, Runnable merge) {
    if (bytes < LARGE_BYTES) {
      return ALWAYS.tryRun(bytes, merge);
    }
    claims.incrementAndGet();
    try {
      if (isQueried() && aMirrorMerges.getAsBoolean() && mayWait()) {
        return false;
      }
      endWait();
      long began = clock.getAsLong();
      merge.run();
      LOG.info(
          "merged {} MiB in {} ms",
          bytes >> 20,
          Duration.ofNanos(clock.getAsLong() - began).toMillis());
      return true;
    } finally {
      claims.decrementAndGet();
    }
  }

  /** A query counts as having run at the next call of this, so call it every second. */
  synchronized void noteQueries() {
    Duration work = queryWork.get();
    if (!work.equals(seenWork)) {
      seenWork = work;
      queriedAt = clock.getAsLong();
    }
  }

  private synchronized boolean isQueried() {
    noteQueries();
    long now = clock.getAsLong();
    boolean waits = now - refusedAt < UNQUERIED.toNanos();
    return now - queriedAt < (waits ? UNQUERIED : QUERIED).toNanos();
  }

  /** A wait whose merge has not been proposed for as long as the limit is forgotten. */
  private synchronized boolean mayWait() {
    long now = clock.getAsLong();
    if (now - refusedAt >= LONGEST_WAIT.toNanos()) {
      waitingSince = now;
    }
    refusedAt = now;
    return now - waitingSince < LONGEST_WAIT.toNanos();
  }

  private synchronized void endWait() {
    refusedAt = clock.getAsLong() - LONGEST_WAIT.toNanos();
  }
}

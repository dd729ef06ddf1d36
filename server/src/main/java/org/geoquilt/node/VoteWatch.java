package org.geoquilt.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Judges whether a coordinator helps to commit. Its session says nothing of that: the other two
 * commit without one whose disk hangs, even if it leads, and it can use their servers too.
 */
final class VoteWatch {
  static final String SICKNESS =
      "its copy of the catalog is out of the quorum, or its disk does not answer";

  /** Longer than an election, or a sync on a busy disk. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private final LongSupplier applied;
  private final LongPredicate hasVotedFor;
  private final Runnable write;
  private long awaited;
  private long awaitedSince;

  /**
   * For one coordinator's own server.
   *
   * @param applied the last transaction that it knows to be committed
   * @param hasVotedFor whether it is in the quorum, and has synced that transaction or a later one
   * @param write gives it something to sync, which one that was sent the whole tree has not had
   */
  VoteWatch(LongSupplier applied, LongPredicate hasVotedFor, Runnable write, long now) {
    this.applied = applied;
    this.hasVotedFor = hasVotedFor;
    this.write = write;
    awaited = applied.getAsLong();
    awaitedSince = now;
  }

  /** Why it is sick, if it is. For one thread, about once a second. */
  Optional<String> check(long now) {
    if (hasVotedFor.test(awaited)) {
      awaited = applied.getAsLong();
      awaitedSince = now;
    } else {
      write.run();
    }
    return Optional.of(SICKNESS).filter(_ -> now - awaitedSince > PATIENCE.toNanos());
  }
}

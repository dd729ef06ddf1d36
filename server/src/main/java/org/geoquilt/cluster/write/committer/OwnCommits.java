package org.geoquilt.cluster.write.committer;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import org.geoquilt.metadata.CommitOutcome;
import org.geoquilt.metadata.CommitState;

/**
 * What a committer knows of the catalog without reading it. Under a feed nearly every commit is its
 * own, so it can forecast the state that its next epoch will follow. Safety rests on none of this:
 * each load is checked again inside the compare-and-set, which fails if the head is another. For
 * one thread. See journal/steps-of-a-small-load.md.
 */
final class OwnCommits {
  /** The workers are probed for the forecast's rows, so it must be about as new as a read. */
  private static final Duration LIFE_OF_FORECAST = Duration.ofMillis(200);

  /** A client whose loads keep failing at the committer spoils only one epoch in this time. */
  static final Duration DISTRUST = Duration.ofSeconds(5);

  private final Queue<CommitState.Step> steps = EvictingQueue.create(EpochPacing.MAX_IN_FLIGHT);
  private Optional<CommitState> forecast = Optional.empty();
  private long lastCommit;
  private long trustedFrom;

  /** All times are in nanoseconds. */
  OwnCommits(long now) {
    trustedFrom = now;
  }

  /** Notes a commit, and the state that it has followed. */
  void add(CommitState followed, CommitOutcome commit, long now) {
    steps.add(commit.step());
    // Later rows must get greater ids, so a forecast needs the counter as the commit has left it.
    forecast = commit.step().counter().map(_ -> followed.withoutLabels().after(commit.step()));
    lastCommit = now;
  }

  /** Returns the state that the last commit has left, without any label. */
  Optional<CommitState> forecast(long now) {
    return forecast.filter(
        _ -> now - trustedFrom >= 0 && now - lastCommit < LIFE_OF_FORECAST.toNanos());
  }

  /** Brings a state past the commits that have followed it, as far as that needs no read. */
  CommitState advance(CommitState read) {
    CommitState state = read;
    for (CommitState.Step step : steps) {
      state = state.after(step);
    }
    return state;
  }

  /** Says that the catalog has probably changed since the last commit. */
  void dropForecast() {
    forecast = Optional.empty();
  }

  /** Says that an epoch which began on a forecast has had a load that could not commit. */
  void distrust(long now) {
    trustedFrom = now + DISTRUST.toNanos();
  }
}

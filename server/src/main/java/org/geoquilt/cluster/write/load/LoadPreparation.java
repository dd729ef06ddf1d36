package org.geoquilt.cluster.write.load;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.tiling.sampling.Sample;

/** What a load owes the controller. All calls return within a bounded time. */
public interface LoadPreparation {
  /**
   * Lets tiles split and spread before rows of this weight land; the load is named by its lease.
   */
  void prepare(long load, double weight, Supplier<Sample> rows);

  /** Whether so many rows of a small load are enough to {@link #prepare} the tiles for. */
  default boolean isWorthAnnouncing(long rows) {
    return false;
  }

  /**
   * Whether a load should send a part of so many rows while more rows arrive. That pays where the
   * gateway's link is the limit, each worker's share is cheap to merge, and the tiles will stay.
   */
  default boolean isWorthSendingAhead(long rows) {
    return false;
  }

  /** Called before a commit, so that a stream of small loads cannot starve a move. */
  void yieldToCutover();

  /** Does the same, and tells the listener of each short pause that it makes. */
  default void yieldToCutover(Runnable onPause) {
    yieldToCutover();
  }

  /** Asks all committers to wait a moment, as they do for a cutover. Returns what ends that. */
  default Runnable claimPriority() {
    return () -> {};
  }

  /**
   * Called after a commit, and never fails. A large load that ran beside others waits a while for
   * its parts to be merged with theirs, so that the first queries need not.
   *
   * @param base the snapshot on which the load began
   */
  void awaitMerging(List<Part> added, Snapshot base, Duration loadTook);

  /**
   * Called after a commit that has appended these tables to others, and never fails. If they are
   * large, it waits until the workers are ready for queries on their rows.
   */
  default void awaitWarmUp(List<Table> appended) {}
}

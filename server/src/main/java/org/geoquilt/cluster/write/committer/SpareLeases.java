package org.geoquilt.cluster.write.committer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.geoquilt.metadata.CommitState;
import org.geoquilt.metadata.lease.Lease;

/**
 * The leases that epochs' commits have opened for later epochs, which saves each of those a synced
 * write. Their ids follow each other, and they are used only while nobody has taken a later id, so
 * that later rows still get greater ids. For one thread.
 */
final class SpareLeases {
  /** A lease has ids for so many parts at most. */
  private static final int MOST_IDS = 16;

  private final Deque<Lease> spares = new ArrayDeque<>();
  private final Executor background;

  /** The most parts that an epoch has had since the committer was last at rest. */
  private int ids = 1;

  /** The executor closes the leases that were of no use. */
  SpareLeases(Executor background) {
    this.background = background;
  }

  /** Returns a lease if any is usable, and the caller must then close it. */
  Optional<Lease> take(CommitState state, int parts) {
    ids = Math.clamp(parts, ids, MOST_IDS);
    return areUsableAt(state) ? Optional.of(spares.remove()) : Optional.empty();
  }

  private boolean areUsableAt(CommitState state) {
    return !spares.isEmpty() && state.endsWith(spares.getLast());
  }

  /** Returns how many ids a commit should open a lease with, or 0 if there are leases enough. */
  int idsWantedAt(CommitState state) {
    return areUsableAt(state) && spares.size() >= EpochPacing.MAX_IN_FLIGHT ? 0 : ids;
  }

  void add(Lease next) {
    if (!spares.isEmpty() && !next.follows(spares.getLast())) {
      closeAll();
    }
    spares.add(next);
  }

  /** An open lease keeps garbage collection away from all later ids, so idle ones must go. */
  void drop() {
    closeAll();
    ids = 1;
  }

  private void closeAll() {
    spares.forEach(lease -> background.execute(lease::close));
    spares.clear();
  }
}

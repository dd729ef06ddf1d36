package org.geoquilt.cluster.write;

import java.util.Optional;
import org.geoquilt.metadata.CommitState;
import org.geoquilt.metadata.Lease;

/**
 * The lease that one epoch's commit has opened for the next, which saves that one a synced write.
 * It is used only while nobody has taken a later id, so that later rows still get greater ids. For
 * one thread.
 */
final class SpareLease {
  private Optional<Lease> spare = Optional.empty();

  boolean isUsableAt(CommitState state) {
    return spare.filter(state::endsWith).isPresent();
  }

  /** Returns the lease if it is usable, and the caller must then close it. */
  Optional<Lease> take(CommitState state) {
    Optional<Lease> taken = spare.filter(state::endsWith);
    taken.ifPresent(_ -> spare = Optional.empty());
    return taken;
  }

  void replace(Lease next) {
    remove().ifPresent(Lease::close);
    spare = Optional.of(next);
  }

  /** An open lease keeps garbage collection away from all later ids, so an idle one must go. */
  Optional<Lease> remove() {
    Optional<Lease> removed = spare;
    spare = Optional.empty();
    return removed;
  }
}

package org.geoquilt.metadata;

import java.util.Optional;
import org.geoquilt.metadata.lease.Lease;

/**
 * What a commit of some loads has led to.
 *
 * @param nextLease a lease that the same transaction has opened for an epoch. The caller closes it
 * @param step how the commit has changed the state that it followed
 */
public record CommitOutcome(Optional<Lease> nextLease, CommitState.Step step) {
  /** Returns the version that the loads have committed as. */
  public long version() {
    return step.snapshot().version();
  }
}

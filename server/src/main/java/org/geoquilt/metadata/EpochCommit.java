package org.geoquilt.metadata;

import java.util.Optional;

/**
 * An epoch that has committed.
 *
 * @param nextLease a lease that its transaction has opened for another epoch. The caller closes it
 */
public record EpochCommit(long version, Optional<Lease> nextLease) {}

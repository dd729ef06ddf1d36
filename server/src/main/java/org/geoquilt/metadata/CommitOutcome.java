package org.geoquilt.metadata;

import java.util.Optional;
import org.geoquilt.metadata.lease.Lease;

/**
 * The version that some loads have committed as.
 *
 * @param nextLease a lease that the same transaction has opened for an epoch. The caller closes it
 */
public record CommitOutcome(long version, Optional<Lease> nextLease) {}

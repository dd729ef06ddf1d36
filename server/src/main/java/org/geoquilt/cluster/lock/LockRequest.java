package org.geoquilt.cluster.lock;

import java.util.List;

/**
 * Asks for the locks of one statement, all at once. A transaction numbers its claims in the order
 * in which it makes them, and releases them by these numbers.
 *
 * @param transaction a random number that names the transaction
 * @param replacedFrom the claims from this number up to {@code first} were made by an earlier
 *     attempt at the statement. They are released, and this request takes their place in the queue
 * @param first the number of the first of these claims
 * @param version of the snapshot that the statement has read
 */
record LockRequest(
    long transaction, int replacedFrom, int first, List<LockClaim> claims, long version) {}

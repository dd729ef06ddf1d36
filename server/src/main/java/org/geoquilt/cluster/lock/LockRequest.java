package org.geoquilt.cluster.lock;

/**
 * Asks for the locks of one statement, all at once.
 *
 * @param transaction a random number that names the transaction
 * @param step rises with each request of the transaction. A repeated request keeps its place in the
 *     queue
 * @param items hashes of row ids and of unique keys
 * @param version of the snapshot that the statement has read
 * @param waits if false, the request takes the locks that are free and passes over the others
 * @param takeoverNanos how long it waits for any one transaction, before that one loses its locks
 */
@SuppressWarnings("ArrayRecordComponent")
public record LockRequest(
    long transaction, int step, long[] items, long version, boolean waits, long takeoverNanos) {}

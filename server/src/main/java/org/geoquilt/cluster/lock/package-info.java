/**
 * Locks on rows and on unique keys, by which the second of two writers waits for the first, as in
 * PostgreSQL. One gateway, the keeper, has the lock table, and every gateway remembers what its own
 * transactions hold, so that a new keeper can rebuild the table.
 *
 * <p>A transaction loses a lock only if its gateway and the keeper lose touch. Every commit still
 * validates its rows and keys, so that can cost an error, but never an update. See
 * journal/lock-queues.md.
 */
package org.geoquilt.cluster.lock;

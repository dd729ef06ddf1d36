/**
 * Runs a query as tasks on the workers.
 *
 * <p>For every key, a caller is given the rows of exactly one complete attempt. An attempt that
 * dies, stalls or finds its data missing contributes nothing, and its keys go to other replicas on
 * the same snapshot. When a key has no replica left the query fails; it never returns part of an
 * answer as the whole.
 */
package org.geoquilt.cluster.dispatch;

/**
 * The write path, at a gateway: a {@link Load} gathers a transaction's writes, and {@code
 * LoadCommitter} commits them.
 *
 * <p>A load becomes visible by one compare-and-set in the catalog, and only once two current
 * replicas of every tile that it touches have synced it. Until then no snapshot names its parts, so
 * whatever it left on a disk is unseen.
 */
package org.geoquilt.cluster.write;

/**
 * The write path, at a gateway. {@link LoadFactory} puts it together from four packages, each of
 * which uses only those before it: {@code quorum} gets rows onto replicas, {@code search} looks for
 * keys and rows, {@code load} is one transaction's writes and their commit, and {@code committer}
 * orders all loads.
 *
 * <p>A load becomes visible by one compare-and-set in the catalog, and only once two current
 * replicas of every tile that it touches have synced it. Until then no snapshot names its parts, so
 * whatever it left on a disk is unseen.
 */
package org.geoquilt.cluster.write;

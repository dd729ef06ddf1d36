/**
 * A worker's segments, served to other nodes: the calls that receive, list, copy, checkpoint and
 * delete them, and both ends of those calls.
 *
 * <p>A load gives a worker a segment of a part, and a move or a repair gives it a layer of some
 * keys and versions. Every call may be repeated, and what it reports has been synced.
 */
package org.geoquilt.cluster.replication;

/**
 * A worker's segments, served to other nodes: the calls that receive, list, copy, merge and delete
 * them, and both ends of those calls.
 *
 * <p>Loads, moves and repairs all come down to giving a worker a segment of a part. Every call may
 * be repeated, and what it reports has been synced.
 */
package org.geoquilt.cluster.replication;

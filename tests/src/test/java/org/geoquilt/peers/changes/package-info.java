/**
 * Random definitions, writes and transactions, run on a cluster and on PostGIS. After each, both
 * must hold the same rows. What the cluster refuses with 0A000 is left out on both.
 */
package org.geoquilt.peers.changes;

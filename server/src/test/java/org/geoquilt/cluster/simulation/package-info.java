/**
 * Runs the real catalog, loads, moves, repair, compaction and garbage collection on a simulated
 * clock, network and disks. Everything that varies comes from one seed, so a failure can be
 * replayed.
 */
package org.geoquilt.cluster.simulation;

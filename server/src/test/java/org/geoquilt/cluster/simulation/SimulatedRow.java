package org.geoquilt.cluster.simulation;

/**
 * A stored row, or a tombstone for one.
 *
 * @param value what the client wrote; no two rows have the same
 */
public record SimulatedRow(long id, long key, long value) {}

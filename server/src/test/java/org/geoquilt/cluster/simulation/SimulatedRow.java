package org.geoquilt.cluster.simulation;

/**
 * A stored row, or a tombstone for one.
 *
 * @param value what the client wrote; no two rows have the same
 * @param version at which it came to the table, in a merged part; 0 in that of a load
 */
public record SimulatedRow(long id, long key, long value, long version) {
  public SimulatedRow(long id, long key, long value) {
    this(id, key, value, 0);
  }

  SimulatedRow at(long other) {
    return new SimulatedRow(id, key, value, other);
  }
}

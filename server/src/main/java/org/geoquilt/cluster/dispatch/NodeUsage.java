package org.geoquilt.cluster.dispatch;

/**
 * What a query used of one node.
 *
 * @param bytes sent to other nodes, and received from them
 * @param peakMemoryBytes the most that its operators had reserved at once
 * @param spilledBytes written to scratch files, shuffle files included
 */
public record NodeUsage(long cpuNanos, long bytes, long peakMemoryBytes, long spilledBytes) {
  public static final NodeUsage NONE = new NodeUsage(0, 0, 0, 0);

  /** Both together. Peaks do not add up: each is already that of the whole query on the node. */
  public NodeUsage plus(NodeUsage other) {
    return new NodeUsage(
        cpuNanos + other.cpuNanos,
        bytes + other.bytes,
        Math.max(peakMemoryBytes, other.peakMemoryBytes),
        spilledBytes + other.spilledBytes);
  }
}

package org.geoquilt.operator.window;

import java.util.BitSet;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowRange.Carry;

/**
 * Consecutive partitions of a window, in order, with a bit for each row that begins a partition or
 * a set of <em>peers</em>: rows that the order cannot part. If there is a carry, its nearest rows
 * are among these, and get no results.
 */
final class SortedPartitions implements AutoCloseable {
  final Window window;
  final PagedRows rows;
  Carry before = Carry.NONE;
  Carry after = Carry.NONE;
  private final BitSet partitionStarts = new BitSet();
  private final BitSet peerStarts = new BitSet();

  SortedPartitions(Window window, MemoryBudget budget) {
    this.window = window;
    this.rows = new PagedRows(window.input().types(), budget);
  }

  /** Appends some rows of a batch, for which the bits say what begins at each. */
  void add(Batch batch, int from, int to, BitSet newPartition, BitSet newPeers) {
    int shift = rows.size() - from;
    rows.add(batch.slice(from, to));
    for (int row = newPeers.nextSetBit(from);
        row >= 0 && row < to;
        row = newPeers.nextSetBit(row + 1)) {
      peerStarts.set(row + shift);
      partitionStarts.set(row + shift, newPartition.get(row));
    }
  }

  RunCursor partitions() {
    return new RunCursor(partitionStarts, rows.size());
  }

  RunCursor peers() {
    return new RunCursor(peerStarts, rows.size());
  }

  /** The first row that is not the carry's. */
  int firstOwn() {
    return before.nearest().size();
  }

  int ownEnd() {
    return rows.size() - after.nearest().size();
  }

  /** How many rows of its partition precede a row, wherever they are. */
  long position(RunCursor partition, int row) {
    return row - partition.start() + (partition.start() == 0 ? before.rows() - firstOwn() : 0);
  }

  long sizeOf(RunCursor partition) {
    return position(partition, partition.end())
        + (partition.end() == rows.size() ? after.rows() - after.nearest().size() : 0);
  }

  @Override
  public void close() {
    rows.close();
  }
}

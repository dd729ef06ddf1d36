package org.geoquilt.operator.key;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.SpillFile;

/** Rows that did not fit in memory, on disk in partitions by the hash of their keys. */
public final class HashSpill implements AutoCloseable {
  public static final int PARTITIONS = 32;

  /** A good number of rows to write at once, since each write is cut into all the partitions. */
  public static final int BATCH_ROWS = 4 * Batch.TARGET_ROWS;

  /** What is still too large after this many divisions is one key, and dividing cannot help. */
  private static final int MAX_LEVELS = 4;

  private final HashPartitioning partitioning;
  private final SpillFile file;
  private int nextPartition;

  /**
   * An empty spill, which costs nothing until it is written to.
   *
   * @param level how many times the rows have been divided already
   */
  public HashSpill(List<Type> keyTypes, int level, MemoryBudget budget) {
    partitioning = new HashPartitioning(keyTypes, PARTITIONS, level);
    file = new SpillFile(budget);
  }

  public int level() {
    return partitioning.level();
  }

  public boolean canDivide() {
    return level() < MAX_LEVELS && !partitioning.keyTypes().isEmpty();
  }

  public boolean isEmpty() {
    return file.bytes() == 0;
  }

  public void write(Batch rows, Batch keys) {
    partitioning.write(rows, keys, file);
  }

  /** The rows of one partition after another, and then null; at once if there are no rows. */
  public BatchSource nextPartition() {
    return isEmpty() || nextPartition == PARTITIONS ? null : partition(nextPartition++);
  }

  public BatchSource partition(int index) {
    return file.read(index);
  }

  @Override
  public void close() {
    file.close();
  }
}

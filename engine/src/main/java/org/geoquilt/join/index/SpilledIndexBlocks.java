package org.geoquilt.join.index;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.storage.disk.ScratchFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spill to disk: the blocks of one {@link JoinIndex} that have no room on the heap. Reading one
 * back takes a byte or two a point, where testing it again would read sixteen, and the shapes.
 *
 * <p>They can all be worked out again, so a disk that is full or damaged fails no query: the file
 * is given up, and nothing more is put in it. Thread-safe, and without a lock, so a write that
 * hangs holds up no reader.
 */
final class SpilledIndexBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(SpilledIndexBlocks.class);
  private static final int ABSENT = -1;

  private final ScratchFile file;
  private final AtomicIntegerArray entries;
  private volatile boolean open = true;

  SpilledIndexBlocks(int blocks, MemoryBudget budget) {
    file = budget.newCacheFile();
    entries = new AtomicIntegerArray(IntStream.range(0, blocks).map(_ -> ABSENT).toArray());
  }

  /** A block is worked out again sooner than a stalled disk would take it. */
  void put(int block, JoinIndexBlock pairs) {
    try {
      if (open && !file.isStalled()) {
        entries.set(block, file.append(pairs.encode()));
      }
    } catch (SqlException e) {
      giveUp(e);
    }
  }

  /** Null if the block is not here. */
  JoinIndexBlock get(int block) {
    byte[] encoded = read(block);
    return encoded == null ? null : JoinIndexBlock.decode(encoded);
  }

  boolean has(int block) {
    return open && entries.get(block) != ABSENT;
  }

  private byte[] read(int block) {
    try {
      return has(block) ? file.read(entries.get(block)) : null;
    } catch (SqlException e) {
      giveUp(e);
      return null;
    }
  }

  private void giveUp(SqlException cause) {
    if (open) {
      LOG.warn("a join index does without its file: {}", cause.getMessage());
    }
    close();
  }

  boolean isOpen() {
    return open;
  }

  long bytes() {
    return open ? file.bytes() : 0;
  }

  void close() {
    open = false;
    file.close();
  }
}

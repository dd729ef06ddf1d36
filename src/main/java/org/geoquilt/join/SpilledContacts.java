package org.geoquilt.join;

import java.util.Arrays;
import org.geoquilt.data.SqlException;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ScratchFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one {@link JoinIndex} that have no room on the heap. Reading one back takes a byte
 * or two a point, where testing it again would read sixteen, and the shapes.
 *
 * <p>They can all be worked out again, so a disk that is full or damaged fails no query: the file
 * is given up, and nothing more is put in it. Thread-safe.
 */
final class SpilledContacts {
  private static final Logger LOG = LoggerFactory.getLogger(SpilledContacts.class);
  private static final long ABSENT = -1;

  private final ScratchFile file;
  private final long[] positions;
  private volatile boolean open = true;
  private volatile long bytes;

  SpilledContacts(int blocks, MemoryBudget budget) {
    file = new ScratchFile(budget);
    positions = new long[blocks];
    Arrays.fill(positions, ABSENT);
  }

  synchronized void put(int block, Contacts contacts) {
    try {
      if (open) {
        positions[block] = file.append(contacts.encode());
        bytes = file.bytes();
      }
    } catch (SqlException e) {
      giveUp(e);
    }
  }

  /** Null if the block is not here. */
  Contacts get(int block) {
    byte[] encoded = read(block);
    return encoded == null ? null : Contacts.decode(encoded);
  }

  private synchronized byte[] read(int block) {
    try {
      return open && positions[block] != ABSENT ? file.read(positions[block]) : null;
    } catch (SqlException e) {
      giveUp(e);
      return null;
    }
  }

  private void giveUp(SqlException cause) {
    LOG.warn("a join index does without its file: {}", cause.getMessage());
    close();
  }

  boolean isOpen() {
    return open;
  }

  long bytes() {
    return bytes;
  }

  synchronized void close() {
    open = false;
    bytes = 0;
    file.close();
  }
}

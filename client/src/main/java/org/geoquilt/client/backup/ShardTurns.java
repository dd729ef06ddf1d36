package org.geoquilt.client.backup;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.geoquilt.error.SqlState;

/**
 * Lets the shards of one table be read side by side, and one that runs out of memory again alone.
 * The limit of a row's size leaves a node room for one such row on its way, but not for one for
 * each reader.
 */
final class ShardTurns {
  /** Reads one shard. If it throws, it has left no file. */
  interface ShardCopy {
    void run() throws IOException, SQLException;
  }

  private final ReadWriteLock turns = new ReentrantReadWriteLock(true);

  /** The reader's transaction, and so its snapshot, outlives the first failure. */
  void run(Connection reader, ShardCopy copy) throws IOException, SQLException {
    Savepoint before = reader.setSavepoint();
    try {
      runHolding(turns.readLock(), copy);
    } catch (SQLException e) {
      if (!SqlState.OUT_OF_MEMORY.code().equals(e.getSQLState())) {
        throw e;
      }
      reader.rollback(before);
      runHolding(turns.writeLock(), copy);
    }
    reader.releaseSavepoint(before);
  }

  private static void runHolding(Lock lock, ShardCopy copy) throws IOException, SQLException {
    lock.lock();
    try {
      copy.run();
    } finally {
      lock.unlock();
    }
  }
}

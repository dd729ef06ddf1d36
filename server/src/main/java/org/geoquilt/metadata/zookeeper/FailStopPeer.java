package org.geoquilt.metadata.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.security.sasl.SaslException;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Fail-stop: a ZooKeeper server that changes its copy no more once one change has failed: to the
 * log, a snapshot, an epoch or the tree in memory, on whichever thread. Every acknowledgement
 * follows such a change, so it gives none after that. Left alone, it would rejoin its quorum and
 * acknowledge commits behind a torn record, and they would be gone when it next read that log.
 *
 * <p>Any other failure, such as a lost leader, leaves the copy whole, and only causes an election.
 */
class FailStopPeer extends QuorumPeer {
  private final Consumer<Throwable> onFailure;
  private volatile boolean failed;
  private volatile ZKDatabase database;
  private volatile long appended;
  private final AtomicLong synced = new AtomicLong();

  private interface Change<T> {
    T make() throws IOException;
  }

  private interface Write {
    void make() throws IOException;
  }

  FailStopPeer(Consumer<Throwable> onFailure) throws SaslException {
    this.onFailure = onFailure;
  }

  /** The last transaction that this server has synced since it started, or 0. */
  long lastSynced() {
    return synced.get();
  }

  private <T> T guard(Change<T> change) throws IOException {
    if (failed) {
      throw new IOException("an earlier change to this copy of the catalog failed");
    }
    try {
      return change.make();
    } catch (IOException | RuntimeException | Error e) {
      failed = true;
      onFailure.accept(e);
      throw e;
    }
  }

  private void guardWrite(Write write) throws IOException {
    guard(
        () -> {
          write.make();
          return null;
        });
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    guardWrite(() -> super.setAcceptedEpoch(epoch));
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    guardWrite(() -> super.setCurrentEpoch(epoch));
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog unguarded) {
    try {
      super.setTxnFactory(new GuardedFiles(unguarded.getDataLogDir().getParentFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setZKDatabase(ZKDatabase unguarded) {
    database = new GuardedTree(getTxnFactory());
    super.setZKDatabase(database);
  }

  ZKDatabase database() {
    return database;
  }

  private final class GuardedFiles extends FileTxnSnapLog {
    /** The mark of the log that is being written, or null if the next record begins one. */
    private SyncMark mark;

    GuardedFiles(File directory) throws IOException {
      super(directory, directory);
    }

    @Override
    public synchronized boolean append(Request request) throws IOException {
      boolean logged = guard(() -> super.append(request));
      if (logged && mark == null) {
        File log = new File(getDataLogDir(), Util.makeLogName(request.getHdr().getZxid()));
        mark = guard(() -> SyncMark.begin(log.toPath()));
      }
      appended = logged ? request.getHdr().getZxid() : appended;
      return logged;
    }

    @Override
    public synchronized void commit() throws IOException {
      guardWrite(super::commit);
      if (mark != null) {
        guardWrite(() -> mark.advance(appended));
      }
      synced.accumulateAndGet(appended, Math::max);
    }

    /**
     * Closing would flush what a failed write has left in the buffer, behind that write's stump.
     * The files are left to the end of the process instead.
     */
    @Override
    public synchronized void close() throws IOException {
      if (!failed) {
        guardWrite(super::close);
        closeMark();
      }
    }

    /** A log is synced before the next one begins, so only the last can have a torn end. */
    @Override
    public synchronized void rollLog() throws IOException {
      commit();
      guardWrite(super::rollLog);
      closeMark();
    }

    private void closeMark() throws IOException {
      if (mark != null) {
        guardWrite(mark::close);
        mark = null;
      }
    }

    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
        throws IOException {
      return guard(() -> super.save(tree, sessions, sync));
    }
  }

  private final class GuardedTree extends BoundedDatabase {
    GuardedTree(FileTxnSnapLog files) {
      super(files);
    }

    @Override
    public DataTree.ProcessTxnResult processTxn(TxnHeader header, Record body, TxnDigest digest) {
      try {
        return guard(() -> super.processTxn(header, body, digest));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** After each lost quorum. ZooKeeper would try for ever; a new start replaces the copy. */
    @Override
    public long loadDataBase() throws IOException {
      return guard(super::loadDataBase);
    }

    @Override
    public boolean truncateLog(long zxid) throws IOException {
      return guard(
          () -> {
            if (!super.truncateLog(zxid)) {
              throw new IOException("cannot cut the log back to the leader's");
            }
            return true;
          });
    }
  }
}

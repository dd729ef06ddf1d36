package org.geoquilt.metadata.zookeeper;

import java.time.Duration;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.txn.MultiTxn;

/**
 * Bounds in bytes and in age the latest transactions that a server keeps for followers that are
 * behind. ZooKeeper keeps 500, of any size. A follower that lacks an earlier one is sent the whole
 * tree.
 */
class BoundedDatabase extends ZKDatabase {
  static final long MOST_RECENT_BYTES = 8 << 20;

  /**
   * Less than it takes to close the pin of a copy that is away. Such a copy must get the whole
   * tree, in one step: if it died within a run of transactions, it could be left at a version that
   * is gone.
   */
  static final Duration MOST_RECENT_AGE = Duration.ofSeconds(3);

  /** The size of the kept transactions. It is guarded by the log's lock. */
  private long bytes;

  BoundedDatabase(FileTxnSnapLog files) {
    super(files);
  }

  @Override
  public DataTree createDataTree() {
    return new WrappingTree();
  }

  @Override
  public void addCommittedProposal(Request request) {
    logLock.writeLock().lock();
    try {
      Leader.Proposal first = committedLog.peek();
      int count = committedLog.size();
      super.addCommittedProposal(asLogged(request));
      // ZooKeeper empties the log when it loads a tree, and drops the first of too many.
      bytes =
          first == null
              ? 0
              : bytes - (committedLog.size() == count ? bytesOf(first.getRequest()) : 0);
      bytes += bytesOf(request);
      long oldest = request.getHdr().getTime() - MOST_RECENT_AGE.toMillis();
      while (committedLog.size() > 1
          && (bytes > MOST_RECENT_BYTES
              || committedLog.element().getRequest().getHdr().getTime() < oldest)) {
        bytes -= bytesOf(committedLog.remove().getRequest());
        minCommittedLog = committedLog.element().getZxid();
      }
    } finally {
      logLock.writeLock().unlock();
    }
  }

  /** Without what the client sent, which is large also if it was refused and little was logged. */
  private static Request asLogged(Request request) {
    if (!(request.getTxn() instanceof MultiTxn multi)) {
      return request;
    }
    Request logged =
        new Request(0, request.cxid, request.type, request.getHdr(), multi, request.zxid);
    logged.setTxnDigest(request.getTxnDigest());
    return logged;
  }

  /** All of the catalog's writes are of this kind. */
  private static long bytesOf(Request request) {
    return request.getTxn() instanceof MultiTxn multi
        ? multi.getTxns().stream().mapToLong(step -> step.getData().length).sum()
        : 0;
  }
}

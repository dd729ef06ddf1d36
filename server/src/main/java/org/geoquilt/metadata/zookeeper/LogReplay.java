package org.geoquilt.metadata.zookeeper;

import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Verified log replay: reads a copy as a starting server does, and checks that it is what it claims
 * to be. ZooKeeper itself passes in silence over a damaged snapshot, a missing log, or one that
 * ends early.
 *
 * <p>Each transaction carries the leader's digest of the whole tree after it. So whatever was lost,
 * and wherever, the tree that was read must have the digest of the last one. Sessions are not in
 * the tree, so the numbers are checked as well, though they cannot show what an epoch's end lacks.
 */
final class LogReplay {
  private final FileTxnSnapLog files;
  private long highest;
  private boolean skipped;
  private TxnDigest lastDigest;

  private LogReplay(FileTxnSnapLog files) {
    this.files = files;
  }

  /**
   * The tree of the copy, which then holds all that came before its last transaction.
   *
   * @throws IOException if it does not
   */
  static DataTree tree(FileTxnSnapLog files) throws IOException {
    LogReplay replay = new LogReplay(files);
    WrappingTree tree = new WrappingTree();
    long last =
        files.restore(
            tree, new ConcurrentHashMap<>(), (header, _, digest) -> replay.note(header, digest));
    // The digests that release 0.2 logged once a count had wrapped are those of no tree.
    boolean comparable = replay.lastDigest != null && !tree.hasWrapped();
    if (replay.skipped
        || (comparable && replay.lastDigest.getTreeDigest() != tree.getTreeDigest())) {
      throw new IOException("transactions are missing before 0x" + Long.toHexString(last));
    }
    tree.lastProcessedZxid = last;
    return tree;
  }

  private void note(TxnHeader header, TxnDigest digest) {
    long zxid = header.getZxid();
    highest = Math.max(highest, files.getLastSnapshotInfo().zxid);
    skipped |= zxid > highest + 1 && ZxidUtils.getCounterFromZxid(zxid) != 1;
    highest = Math.max(highest, zxid);
    // A request that was turned down changes nothing, and may have no digest.
    lastDigest = digest == null ? lastDigest : digest;
  }
}

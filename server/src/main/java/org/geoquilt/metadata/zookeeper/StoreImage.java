package org.geoquilt.metadata.zookeeper;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/** The entries in one server's own copy of the metadata store, read without asking a quorum. */
public final class StoreImage {
  private final DataTree tree;
  private final long epoch;

  StoreImage(DataTree tree, long epoch) {
    this.tree = tree;
    this.epoch = epoch;
  }

  /** Up to the last transaction that has been applied to it. */
  public LogPosition position() {
    return new LogPosition(epoch, tree.lastProcessedZxid);
  }

  /** Returns about the size of all its paths and values. */
  public long bytes() {
    return tree.cachedApproximateDataSize();
  }

  public Optional<Integer> revision(String path) {
    return Optional.ofNullable(tree.getNode(path)).map(node -> node.stat.getVersion());
  }

  /** The names of an entry's children, in no order. */
  public List<String> list(String path) {
    try {
      return tree.getChildren(path, null, null);
    } catch (KeeperException.NoNodeException _) {
      return List.of();
    }
  }

  /** The paths of the entries that end with their sessions. */
  public List<String> ephemerals() {
    return tree.getEphemerals().values().stream().flatMap(Set::stream).toList();
  }

  public Optional<byte[]> read(String path) {
    return Optional.ofNullable(tree.getNode(path)).map(DataNode::getData);
  }
}

package org.geoquilt.metadata.zookeeper;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.server.DataTree;

/**
 * Changes the tree of a stopped copy without a transaction. ZooKeeper takes two copies at one
 * position for equal, so the result depends on nothing but the tree and the operations.
 */
final class StoreRewrite {
  private StoreRewrite() {}

  /**
   * The sessions that own entries, with their timeouts. All others end. An owner must stay, since a
   * leader deletes the entries of an unknown session from its own tree alone.
   */
  static Map<Long, Integer> sessions(DataTree tree) {
    return Maps.transformValues(
        Maps.filterValues(tree.getEphemerals(), paths -> !paths.isEmpty()),
        _ -> (int) ZooKeeperStore.SESSION_TIMEOUT.toMillis());
  }

  /** Nobody else writes, so no revision is compared, and none changes. */
  static void apply(DataTree tree, List<StoreOperation> operations) throws KeeperException {
    long zxid = tree.lastProcessedZxid;
    for (StoreOperation operation : operations) {
      switch (operation) {
        case StoreOperation.Create(String path, byte[] data, boolean _) -> {
          StatPersisted parent = tree.getNode(path.substring(0, path.lastIndexOf('/'))).stat;
          tree.createNode(
              path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, parent.getCversion() + 1, zxid, 0);
        }
        case StoreOperation.Replace(String path, byte[] data, int _) -> {
          StatPersisted old = tree.getNode(path).stat;
          tree.setData(path, data, old.getVersion(), zxid, old.getMtime());
        }
        case StoreOperation.Delete(String path, int _) -> tree.deleteNode(path, zxid);
        case StoreOperation.Check _ -> {}
      }
    }
  }
}

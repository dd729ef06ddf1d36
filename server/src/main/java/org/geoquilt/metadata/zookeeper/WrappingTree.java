package org.geoquilt.metadata.zookeeper;

import java.util.List;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.KeeperException.NodeExistsException;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * A tree in which a directory's count of creates (ZooKeeper's cversion) wraps around.
 *
 * <p>The leader computes the next count in an int, and logs it with the digest that the tree will
 * then have. ZooKeeper's own tree takes a count only if it is greater, so it stays at the largest
 * int, and no longer has the logged digests. This tree orders the counts by their transactions,
 * which never wrap. See journal/counters.md.
 */
final class WrappingTree extends DataTree {
  private volatile boolean wrapped;

  @Override
  public void createNode(
      String path,
      byte[] data,
      List<ACL> acl,
      long owner,
      int count,
      long zxid,
      long time,
      Stat out)
      throws NoNodeException, NodeExistsException {
    super.createNode(path, data, acl, owner, count, zxid, time, out);
    setCversionPzxid(path.substring(0, path.lastIndexOf('/')), count, zxid);
  }

  /** ZooKeeper also calls this when it replays a create that its snapshot already shows. */
  @Override
  public void setCversionPzxid(String path, int count, long zxid) throws NoNodeException {
    DataNode directory = getNode(path);
    if (directory == null) {
      throw new NoNodeException(path);
    }
    if (count == Integer.MIN_VALUE) {
      wrapped = true;
    }
    synchronized (directory) {
      long changed = directory.stat.getPzxid();
      if (zxid > changed || (zxid == changed && count != directory.stat.getCversion())) {
        directory.stat.setCversion(count);
        directory.stat.setPzxid(zxid);
        // This changes no right. It replaces the directory's cached share of the tree's digest.
        setACL(path, getACL(directory), directory.stat.getAversion());
      }
    }
  }

  /** Whether it has applied a create that took a count past the largest int. */
  boolean hasWrapped() {
    return wrapped;
  }
}

package org.geoquilt.metadata.zookeeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.Stat;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.zookeeper.MetadataStore.Entry;

/** Translates the operations of a {@link MetadataStore} into ZooKeeper's, and its results back. */
final class ZooKeeperOperations {
  private ZooKeeperOperations() {}

  static Entry entryOf(byte[] data, Stat stat) {
    return new Entry(
        data, stat.getVersion(), stat.getEphemeralOwner(), stat.getCtime(), stat.getMtime());
  }

  /** Returns what some reads found, with nothing for an entry that does not exist. */
  static List<Optional<Entry>> entriesOf(List<OpResult> results) throws KeeperException {
    List<Optional<Entry>> entries = new ArrayList<>();
    for (OpResult result : results) {
      if (result instanceof OpResult.GetDataResult found) {
        entries.add(Optional.of(entryOf(found.getData(), found.getStat())));
        continue;
      }
      KeeperException.Code code =
          KeeperException.Code.get(((OpResult.ErrorResult) result).getErr());
      if (code != KeeperException.Code.NONODE) {
        throw KeeperException.create(code);
      }
      entries.add(Optional.empty());
    }
    return entries;
  }

  /** Returns the steps of one transaction. Fails with 54000 if it is too large. */
  static List<Op> multiOf(List<StoreOperation> operations) {
    List<StoreOperation> steps =
        operations.stream().flatMap(ZooKeeperOperations::skippingAny).toList();
    requireWithinLimit(steps);
    return steps.stream().map(ZooKeeperOperations::operationOf).toList();
  }

  /**
   * Revisions wrap around, and the next writer would take one of -1 for {@link StoreOperation#ANY}
   * and compare nothing. So the replacement that would lead there is made twice, and leads to 0.
   */
  private static Stream<StoreOperation> skippingAny(StoreOperation operation) {
    return operation instanceof StoreOperation.Replace(String path, byte[] data, int revision)
            && revision + 1 == StoreOperation.ANY
        ? Stream.of(operation, new StoreOperation.Replace(path, data, StoreOperation.ANY))
        : Stream.of(operation);
  }

  /** Beyond it ZooKeeper would hang up, on everybody who uses this connection. */
  static void requireWithinLimit(List<StoreOperation> operations) {
    if (operations.stream().mapToLong(ZooKeeperOperations::bytesOf).sum()
        > ZooKeeperStore.MAX_TRANSACTION_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one transaction can write at most 16 MiB to the catalog");
    }
  }

  /** With the operation's header. */
  private static long bytesOf(StoreOperation operation) {
    return 64L
        + switch (operation) {
          case StoreOperation.Create create -> create.path().length() + create.data().length;
          case StoreOperation.Replace replace -> replace.path().length() + replace.data().length;
          case StoreOperation.Delete delete -> delete.path().length();
          case StoreOperation.Check check -> check.path().length();
        };
  }

  private static Op operationOf(StoreOperation operation) {
    return switch (operation) {
      case StoreOperation.Create(String path, byte[] data, boolean ephemeral) ->
          Op.create(
              path,
              data,
              ZooDefs.Ids.OPEN_ACL_UNSAFE,
              ephemeral ? CreateMode.EPHEMERAL : CreateMode.PERSISTENT);
      case StoreOperation.Replace(String path, byte[] data, int revision) ->
          Op.setData(path, data, revision);
      case StoreOperation.Delete(String path, int revision) -> Op.delete(path, revision);
      case StoreOperation.Check(String path, int revision) -> Op.check(path, revision);
    };
  }
}

package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrappingTreeTest {
  static {
    EmbeddedZooKeeper.configureProcess();
  }

  private static final int STEPS = 12;

  /** A snapshot is taken while transactions go on, so its replay begins at or before its state. */
  @ParameterizedTest
  @ValueSource(ints = {7, Integer.MAX_VALUE - 3, -4})
  void testReplayOverAnySnapshotGivesTheSameTree(int firstCount) throws IOException {
    DataTree whole = replay(new WrappingTree(), firstCount, 0, STEPS);
    assertThat(whole.getNode("").stat.getCversion()).isEqualTo(firstCount + 7);
    assertThat(whole.getTreeDigest()).isEqualTo(reloaded(whole).getTreeDigest());

    for (int taken = 1; taken <= STEPS; taken++) {
      for (int from = 0; from <= taken; from++) {
        DataTree snapshot = reloaded(replay(new WrappingTree(), firstCount, 0, taken));
        assertThat(replay(snapshot, firstCount, from, STEPS).getTreeDigest())
            .as("from step %d over a snapshot of %d steps", from, taken)
            .isEqualTo(whole.getTreeDigest());
      }
    }
  }

  /** Two of three steps create an entry, and the third deletes the first of those. */
  private static DataTree replay(DataTree tree, int firstCount, int from, int to) {
    for (int step = from; step < to; step++) {
      if (step % 3 == 2) {
        tree.processTxn(
            new TxnHeader(1, step, step + 1, 0, OpCode.delete), new DeleteTxn("/" + (step - 2)));
      } else {
        int count = firstCount + step - step / 3;
        tree.processTxn(
            new TxnHeader(1, step, step + 1, 0, OpCode.create),
            new CreateTxn("/" + step, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, count));
      }
    }
    return tree;
  }

  /** Its digest is computed afresh from its entries. */
  private static DataTree reloaded(DataTree tree) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    tree.serialize(BinaryOutputArchive.getArchive(bytes), "tree");
    DataTree copy = new WrappingTree();
    copy.deserialize(
        BinaryInputArchive.getArchive(new ByteArrayInputStream(bytes.toByteArray())), "tree");
    return copy;
  }
}

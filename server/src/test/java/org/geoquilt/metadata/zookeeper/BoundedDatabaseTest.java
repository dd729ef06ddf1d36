package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.txn.MultiTxn;
import org.apache.zookeeper.txn.Txn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundedDatabaseTest {
  static {
    EmbeddedZooKeeper.configureProcess();
  }

  @TempDir File directory;

  private long millisApart;

  private ZKDatabase after(int transactions, LongUnaryOperator mebibytes) throws IOException {
    FailStopPeer peer = new FailStopPeer(_ -> {});
    peer.setTxnFactory(new FileTxnSnapLog(directory, directory));
    peer.setZKDatabase(null);
    for (long id = 1; id <= transactions; id++) {
      byte[] data = new byte[(int) mebibytes.applyAsLong(id) << 20];
      MultiTxn multi = new MultiTxn(List.of(new Txn(ZooDefs.OpCode.create, data)));
      TxnHeader header = new TxnHeader(1, 1, id, id * millisApart, ZooDefs.OpCode.multi);
      peer.database().addCommittedProposal(new Request(1, 1, header.getType(), header, multi, id));
    }
    return peer.database();
  }

  @Test
  void itKeepsTheLastFewMebibytesAndSaysWhereTheyBegin() throws IOException {
    ZKDatabase database = after(20, _ -> 2);
    assertThat(database.getCommittedLog())
        .extracting(Leader.Proposal::getZxid)
        .containsExactly(17L, 18L, 19L, 20L);
    assertThat(database.getminCommittedLog()).isEqualTo(17);
    assertThat(database.getmaxCommittedLog()).isEqualTo(20);
  }

  @Test
  void itKeepsOnlyTheLastFewSeconds() throws IOException {
    millisApart = 2000;

    assertThat(after(20, _ -> 0).getminCommittedLog()).isEqualTo(19);
  }

  @Test
  void itKeepsTheLastHoweverLarge() throws IOException {
    assertThat(after(3, id -> id == 3 ? 12 : 0).getCommittedLog())
        .extracting(Leader.Proposal::getZxid)
        .containsExactly(3L);
  }
}

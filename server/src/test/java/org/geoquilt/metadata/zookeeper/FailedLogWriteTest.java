package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.geoquilt.security.DiskActivity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write or sync of the catalog's log that fails must not spoil a later start. */
class FailedLogWriteTest {
  private static final int HEADER_BYTES = 16;

  @TempDir private Path node;
  private ZooKeeperDirectory copy;
  private FailStopPeer peer;
  private Path log;

  @BeforeEach
  void logTwoRecords() throws IOException {
    copy = new ZooKeeperDirectory(node.resolve("zookeeper"));
    copy.prepare();
    peer = new FailStopPeer(_ -> {});
    peer.setTxnFactory(new FileTxnSnapLog(copy.directory().toFile(), copy.directory().toFile()));
    append(1);
    append(2);
    peer.getTxnFactory().commit();
    log = copy.directory().resolve("version-2/log.1");
  }

  @Test
  void testStoppingServerWritesNothingAfterAFailure() throws IOException {
    append(3);
    Files.createDirectory(log.resolveSibling(QuorumPeer.ACCEPTED_EPOCH_FILENAME + ".tmp"));
    assertThatThrownBy(() -> peer.setAcceptedEpoch(1)).isInstanceOf(IOException.class);
    byte[] before = Files.readAllBytes(log);

    peer.getTxnFactory().close();

    assertThat(Arrays.mismatch(Files.readAllBytes(log), before)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 9, 30})
  void testRecordThatWasWrittenAgainBehindItsStumpIsATornEnd(int stump) throws IOException {
    peer.getTxnFactory().close();
    byte[] bytes = Files.readAllBytes(log);
    int second = HEADER_BYTES + recordBytes(bytes);
    Files.write(
        log,
        Bytes.concat(
            Arrays.copyOf(bytes, second + stump), Arrays.copyOfRange(bytes, second, bytes.length)));

    assertThat(copy.examine()).isPresent();
    assertThat(log).hasSize(second);
  }

  @Test
  void testDamagedRecordBeforeALaterOneIsNoTornEnd() throws IOException {
    append(3);
    peer.getTxnFactory().close();
    byte[] bytes = Files.readAllBytes(log);
    bytes[HEADER_BYTES + recordBytes(bytes) + 20] ^= 1;
    Files.write(log, bytes);

    assertThat(copy.examine()).isEmpty();
  }

  /**
   * After a failed sync, Linux shows the bytes and never writes them, however often it is asked.
   */
  @Test
  void testStartWritesTheLogAgainBeforeItSyncs() throws IOException {
    peer.getTxnFactory().close();
    byte[] before = Files.readAllBytes(log);

    DiskActivity start = DiskActivity.during(copy::prepare);

    assertThat(start.bytesWrittenAndSynced(log)).isEqualTo(HEADER_BYTES + 2L * recordBytes(before));
    assertThat(Arrays.mismatch(Files.readAllBytes(log), before)).isEqualTo(-1);
  }

  /** All the records here have one size: a checksum, a length, the transaction and a mark. */
  private static int recordBytes(byte[] log) {
    return Long.BYTES + Integer.BYTES + ByteBuffer.wrap(log).getInt(HEADER_BYTES + Long.BYTES) + 1;
  }

  private void append(long zxid) throws IOException {
    int kind = ZooDefs.OpCode.createSession;
    TxnHeader header = new TxnHeader(zxid, 0, zxid, 0, kind);
    peer.getTxnFactory().append(new Request(zxid, 0, kind, header, new CreateSessionTxn(1), zxid));
  }
}

package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A power loss may lose any part of a batch that is being synced, and the copy is then merely old.
 * A hole among records that were synced is damage, whatever it is filled with.
 */
class SyncMarkTest {
  private static final int HEADER_BYTES = 16;
  private static final int RECORD_BYTES = 49;
  private static final int END_OF_NUMBER = 32;
  private static final int TRIALS = 40;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path directory;
  private ZooKeeperDirectory copy;
  private FileTxnSnapLog files;
  private long last;

  @Test
  void testHolesInAnUnsyncedBatchLeaveAllSyncedRecords() throws IOException {
    for (int trial = 0; trial < TRIALS; trial++) {
      begin(trial);
      for (int batch = random.nextInt(3); batch > 0; batch--) {
        append(random.nextInt(1, 4));
        files.commit();
      }
      long synced = last;
      append(random.nextInt(2, 6));
      files.close();
      long lost = random.nextLong(synced + 1, last);
      zero(lost);

      assertThat(lastExamined()).contains(lost - 1);
    }
  }

  @Test
  void testZerosAmongSyncedRecordsAreDamage() throws IOException {
    for (int trial = 0; trial < TRIALS; trial++) {
      begin(trial);
      for (int batch = random.nextInt(1, 4); batch > 0; batch--) {
        append(random.nextInt(2, 5));
        files.commit();
      }
      long synced = last;
      append(random.nextInt(3));
      files.close();
      zero(random.nextLong(1, synced));

      assertThat(lastExamined()).isEmpty();
    }
  }

  @Test
  void testRecordsThatAStartHasFoundCountAsSynced() throws IOException {
    begin(0);
    append(3);
    files.close();
    copy.prepare();
    zero(2);

    assertThat(lastExamined()).isEmpty();
  }

  @Test
  void testHoleInALogOfAnEarlierReleaseIsDamage() throws IOException {
    begin(0);
    append(3);
    files.close();
    SyncMark.set(log(), SyncMark.ABSENT);
    zero(2);

    assertThat(lastExamined()).isEmpty();
  }

  @Test
  void testLogIsSyncedBeforeTheNextBegins() throws IOException {
    FailStopPeer peer = begin(0);
    append(2);
    files.rollLog();
    append(2);
    files.close();

    assertThat(peer.lastSynced()).isEqualTo(2);
    assertThat(lastExamined()).contains(4L);
  }

  private FailStopPeer begin(int trial) throws IOException {
    copy = new ZooKeeperDirectory(directory.resolve(trial + "/zookeeper"));
    copy.prepare();
    FailStopPeer peer = new FailStopPeer(_ -> {});
    peer.setTxnFactory(new FileTxnSnapLog(copy.directory().toFile(), copy.directory().toFile()));
    files = peer.getTxnFactory();
    last = 0;
    return peer;
  }

  private void append(int records) throws IOException {
    int kind = ZooDefs.OpCode.createSession;
    for (int record = 0; record < records; record++) {
      last++;
      TxnHeader header = new TxnHeader(last, 0, last, 0, kind);
      files.append(new Request(last, 0, kind, header, new CreateSessionTxn(1), last));
    }
  }

  private Path log() {
    return copy.directory().resolve("version-2/log.1");
  }

  /** Zeroes a part of a record that has its number, and leaves the later ones whole. */
  private void zero(long transaction) throws IOException {
    byte[] bytes = Files.readAllBytes(log());
    int start = HEADER_BYTES + Math.toIntExact(transaction - 1) * RECORD_BYTES;
    int from = random.nextBoolean() ? 0 : random.nextInt(END_OF_NUMBER);
    int to = random.nextBoolean() ? RECORD_BYTES : random.nextInt(END_OF_NUMBER, RECORD_BYTES);
    Arrays.fill(bytes, start + from, start + to, (byte) 0);
    Files.write(log(), bytes);
  }

  private Optional<Long> lastExamined() {
    return copy.examine().map(image -> image.position().transaction());
  }
}

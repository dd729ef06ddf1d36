package org.geoquilt.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.FaultyDisk;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteAheadLogTest {
  @TempDir private Path directory;

  private final FaultyDisk disk = new FaultyDisk();
  private final Map<String, Runnable> records = new ConcurrentHashMap<>();

  /** What each file held when it was last synced. */
  private final Map<Path, byte[]> durable = new ConcurrentHashMap<>();

  private final AtomicInteger syncs = new AtomicInteger();

  private DiskFile open(Path path, OpenOption... options) throws IOException {
    DiskFile file = disk.open(path, options);
    return new DiskFile() {
      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        file.read(position, into);
      }

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        file.write(position, from);
      }

      @Override
      public void sync() throws IOException {
        byte[] before = Files.readAllBytes(path);
        file.sync();
        durable.put(path, before);
        syncs.incrementAndGet();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private WriteAheadLog recover() {
    records.clear();
    return WriteAheadLog.recover(
        new Volume(new WatchedDisk(this::open), directory),
        (payload, release) ->
            records.put(new String(payload, StandardCharsets.ISO_8859_1), release));
  }

  private Set<String> recovered() {
    recover().close();
    return records.keySet();
  }

  private static List<byte[]> bytes(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(StandardCharsets.ISO_8859_1)).toList();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private Path fileWith(List<byte[]> payloads) throws IOException {
    try (WriteAheadLog log = recover()) {
      log.append(payloads);
    }
    return files().getFirst();
  }

  @Test
  void testOneSyncForEachAppend() {
    try (WriteAheadLog log = recover()) {
      log.append(bytes("a", "b", "c"));
      log.append(bytes("d"));
    }
    assertThat(syncs).hasValue(2);
    assertThat(recovered()).containsOnly("a", "b", "c", "d");
  }

  @Test
  void testConcurrentAppendsAreSyncedBeforeTheyReturn() {
    try (WriteAheadLog log = recover()) {
      IntStream.range(0, 300)
          .parallel()
          .forEach(
              number -> {
                log.append(bytes("<" + number + ">"));
                assertThat(durable.values())
                    .anyMatch(
                        file ->
                            new String(file, StandardCharsets.ISO_8859_1)
                                .contains("<" + number + ">"));
              });
    }
    assertThat(recovered()).hasSize(300);
  }

  @Test
  void testTailTornAtEveryByte() throws IOException {
    List<String> all = List.of("one", "two", "six");
    Path file = fileWith(bytes("one", "two", "six"));
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length <= whole.length; length++) {
      List<String> expected = all.subList(0, length / (LogFormat.HEADER_BYTES + 3));
      for (int padded : new int[] {length, 4096}) {
        Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, length), padded));
        assertThat(recovered()).containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }

  @Test
  void testDamageAtAnyByteLosesOnlyItsRecord() throws IOException {
    Path file = fileWith(bytes("one", "two", "six"));
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 4;
      Files.write(file, damaged);
      List<String> expected = new ArrayList<>(List.of("one", "two", "six"));
      expected.remove(at / (LogFormat.HEADER_BYTES + 3));
      assertThat(recovered()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void testRecordInsideTornPayloadIsNotReplayed() throws IOException {
    ByteBuffer forged = LogFormat.encode(bytes("forged"), 0);
    byte[] payload = new byte[100];
    forged.get(payload, 0, forged.remaining());
    Path file = fileWith(List.of(payload));
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
    assertThat(recovered()).isEmpty();
  }

  @Test
  void testFileGoesWithItsLastRecord() throws IOException {
    String large = "x".repeat((int) WriteAheadLog.FILE_BYTES);
    try (WriteAheadLog log = recover()) {
      log.append(bytes("a", large));
      log.append(bytes("b"));
      records.get("a").run();
      records.get("a").run();
      assertThat(files()).hasSize(2);
      records.get(large).run();
      assertThat(files()).hasSize(1);
      assertThat(log.liveBytes()).isEqualTo(1);
      records.get("b").run();
      assertThat(files()).isEmpty();
      log.append(bytes("c"));
    }
    records.get("c").run();
    assertThat(recovered()).containsOnly("c");
  }

  @Test
  void testFailedFileTakesNoMoreRecords() throws IOException {
    try (WriteAheadLog log = recover()) {
      log.append(bytes("a"));
      disk.failWrites("No space left on device");
      assertThatThrownBy(() -> log.append(bytes("b")))
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DISK_FULL));
      disk.heal();
      log.append(bytes("c"));
      assertThat(records).containsOnlyKeys("a", "c");
    }
    assertThat(files()).hasSize(2);
    assertThat(recovered()).containsOnly("a", "c");
  }

  @Test
  void testRecoverySyncsWhatItReplays() throws IOException {
    Path file = fileWith(bytes("a"));
    durable.clear();
    assertThat(recovered()).containsOnly("a");
    assertThat(durable).containsKey(file);
  }

  @Test
  void testFileWithRefusedRecordIsKept() throws IOException {
    fileWith(bytes("a"));
    WriteAheadLog.recover(
            Volume.of(directory),
            (_, _) -> {
              throw new SqlException(SqlState.DATA_CORRUPTED, "it is of another cluster");
            })
        .close();
    assertThat(recovered()).containsOnly("a");
  }
}

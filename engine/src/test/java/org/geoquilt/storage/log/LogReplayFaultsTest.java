package org.geoquilt.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.LocalFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log of one file is replayed from a disk that behaves as under Linux: after a failed sync the
 * bytes can still be read, but no later sync writes them.
 */
class LogReplayFaultsTest {
  private static final List<String> RECORDS =
      List.of("a".repeat(2000), "b".repeat(2000), "c".repeat(2000));

  @TempDir private Path directory;
  private final List<String> replayed = new ArrayList<>();
  private final List<Runnable> releases = new ArrayList<>();
  private final RangeSet<Long> dirty = TreeRangeSet.create();
  private final RangeSet<Long> unwritten = TreeRangeSet.create();
  private final RangeSet<Long> unreadable = TreeRangeSet.create();
  private int failingSyncs;
  private Path file;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testReplayedRecordsSurviveAPowerLossAfterFailedSyncs(int failures) throws IOException {
    try (WriteAheadLog log = recover()) {
      log.append(bytes(RECORDS.subList(0, 1)));
      failingSyncs = failures;
      assertThatThrownBy(() -> log.append(bytes(RECORDS.subList(1, 3))))
          .hasMessageContaining("Input/output error");
    }
    try (WriteAheadLog log = recover()) {
      log.resumeReplay(false);
    }
    assertThat(replayed).isEqualTo(RECORDS);

    losePower();
    recover().close();

    assertThat(replayed).isEqualTo(RECORDS);
  }

  @Test
  void testUnreadableSectorWithholdsOnlyItsRecord() {
    try (WriteAheadLog log = recover()) {
      log.append(bytes(RECORDS));
    }
    unreadable.add(Range.closedOpen(2560L, 3072L));

    try (WriteAheadLog log = recover()) {
      log.resumeReplay(false);
      assertThat(replayed).containsExactly(RECORDS.get(0), RECORDS.get(2));
      releases.forEach(Runnable::run);
      assertThat(file).exists();

      unreadable.clear();
      log.resumeReplay(false);

      assertThat(replayed).containsExactlyInAnyOrderElementsOf(RECORDS);
      assertThat(file).exists();
      releases.forEach(Runnable::run);
      assertThat(file).doesNotExist();
    }
  }

  private static List<byte[]> bytes(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(ISO_8859_1)).toList();
  }

  private WriteAheadLog recover() {
    replayed.clear();
    releases.clear();
    return WriteAheadLog.recover(
        new Volume(new WatchedDisk(this::open), directory),
        (payload, release) -> {
          replayed.add(new String(payload, ISO_8859_1));
          releases.add(release);
        });
  }

  private void losePower() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    for (Range<Long> lost : unwritten.asRanges()) {
      Arrays.fill(
          bytes, lost.lowerEndpoint().intValue(), lost.upperEndpoint().intValue(), (byte) 0);
    }
    Files.write(file, bytes);
  }

  private DiskFile open(Path path, OpenOption... options) throws IOException {
    file = path;
    DiskFile real = new LocalFile(path, options);
    return new DiskFile() {
      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        failIf(unreadable.intersects(Range.closedOpen(position, position + into.remaining())));
        real.read(position, into);
      }

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        dirty.add(Range.closedOpen(position, position + from.remaining()));
        unwritten.addAll(dirty);
        real.write(position, from);
      }

      @Override
      public void sync() throws IOException {
        try {
          failIf(failingSyncs-- > 0);
          unwritten.removeAll(dirty);
        } finally {
          dirty.clear();
        }
      }

      @Override
      public void close() throws IOException {
        real.close();
      }
    };
  }

  private static void failIf(boolean fails) throws IOException {
    if (fails) {
      throw new IOException("Input/output error");
    }
  }
}

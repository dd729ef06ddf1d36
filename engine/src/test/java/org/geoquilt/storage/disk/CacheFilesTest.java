package org.geoquilt.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheFilesTest {
  @TempDir Path home;

  @Test
  void testWrittenFileSurvivesALossOfPower() {
    Volume volume = new Volume(new WatchedDisk(CacheFilesTest::losingUnsyncedWrites), home);
    List<byte[]> records = List.of(new byte[] {1, 2}, new byte[] {3});
    assertThat(new CacheFiles(volume, "build").write("name", records.iterator())).isTrue();

    List<byte[]> read = new ArrayList<>();
    assertThat(new CacheFiles(Volume.of(home), "build").read("name", read::add)).isTrue();
    assertThat(read).containsExactlyElementsOf(records);
  }

  private static DiskFile losingUnsyncedWrites(Path path, OpenOption... options)
      throws IOException {
    DiskFile file = new LocalFile(path, options);
    TreeMap<Long, byte[]> unsynced = new TreeMap<>();
    return new DiskFile() {
      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        file.read(position, into);
      }

      @Override
      public void write(long position, ByteBuffer from) {
        unsynced.put(position, new byte[from.remaining()]);
        from.get(unsynced.get(position));
      }

      @Override
      public void sync() throws IOException {
        for (var write : unsynced.entrySet()) {
          file.write(write.getKey(), ByteBuffer.wrap(write.getValue()));
        }
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }
}

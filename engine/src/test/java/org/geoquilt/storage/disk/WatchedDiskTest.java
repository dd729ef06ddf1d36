package org.geoquilt.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedDiskTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testFailedWriteCountsOnlyIfTheFreeSpaceDidNotShowIt(boolean isQuota) {
    WatchedDisk disk = new WatchedDisk(LocalFile::new);
    AtomicLong lacking = new AtomicLong();
    assertThat(disk.isShortOfSpace(lacking::get)).isFalse();

    lacking.set(isQuota ? 0 : 100);
    refuse(disk, new IOException("No space left on device"));
    lacking.set(0);

    assertThat(disk.isShortOfSpace(lacking::get)).isEqualTo(isQuota);
  }

  @Test
  void testQuotaThatScratchFilesHaveMetLimitsTheFreeSpace(@TempDir Path directory) {
    Volume volume = Volume.of(directory);
    volume.disk().temporaryBytes.set(20 << 20);
    refuse(volume.disk(), new IOException("Disk quota exceeded"));
    volume.disk().temporaryBytes.set(5 << 20);
    assertThat(volume.freeBytes()).isEqualTo(15 << 20);
  }

  @Test
  void testLackOfInodesIsNoQuota() {
    WatchedDisk disk = new WatchedDisk(LocalFile::new);
    refuse(disk, new FileSystemException("spill", null, "No space left on device"));
    assertThat(disk.hasMetAQuota()).isFalse();
  }

  private static void refuse(WatchedDisk disk, IOException failure) {
    assertThatIOException()
        .isThrownBy(
            () ->
                disk.timed(
                    () -> {
                      throw failure;
                    }));
  }

  @Test
  void testScratchFilesMakeNoShortage(@TempDir Path directory) {
    Volume volume = Volume.of(directory);
    try (ScratchFile file = new ScratchFile(volume)) {
      file.append(new byte[1000]);

      assertThat(volume.disk().isShortOfSpace(() -> 1000)).isFalse();
      assertThat(volume.disk().isShortOfSpace(() -> 1001)).isTrue();
    }
  }
}

package org.geoquilt.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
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
    assertThatIOException()
        .isThrownBy(
            () ->
                disk.timed(
                    0,
                    () -> {
                      throw new IOException("No space left on device");
                    }));
    lacking.set(0);

    assertThat(disk.isShortOfSpace(lacking::get)).isEqualTo(isQuota);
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

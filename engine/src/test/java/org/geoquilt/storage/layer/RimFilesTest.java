package org.geoquilt.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.disk.Volume;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code RimPrefetchTest} has rims with rows. */
class RimFilesTest {
  @Test
  void testKeysAndVersionsComeBackUntilTheRimHasGone(@TempDir Path home) {
    CacheFiles files = new CacheFiles(Volume.of(home), "this build");
    RimLayer base = RimLayer.of(KeyRanges.of(10, 20).union(KeyRanges.of(30, 40)), null, null);
    Rim rim = new Rim(base, RimLayer.NONE, RimLayer.of(KeyRanges.of(50, 60), null, null), 3, 7);
    new RimFiles(files).replaceAll(Map.of("name", rim));

    assertThat(new RimFiles(files).read("name")).contains(rim);
    new RimFiles(files).replaceAll(Map.of());
    assertThat(files.names()).isEmpty();
  }
}

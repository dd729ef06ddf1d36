package org.geoquilt.cluster.write.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.storage.disk.Volume;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortSpaceTest {
  @Test
  void testOpenLoadsWithoutRowsTakeNoShareFromALargeOne(@TempDir Path directory) {
    SortSpace room = new SortSpace(Volume.of(directory));
    room.enter();
    long alone = room.heapBytes(0);
    List<PartSorters> feed =
        Stream.generate(() -> new PartSorters(null, null, room, (_, _) -> {})).limit(500).toList();

    assertThat(room.heapBytes(0)).isEqualTo(alone);
    feed.forEach(PartSorters::close);
    assertThat(room.heapBytes(0)).isEqualTo(alone);
  }

  @Test
  void testRunsGrowWithALoadButNotBeyondItsShare(@TempDir Path directory) {
    SortSpace room = new SortSpace(Volume.of(directory));
    room.enter();
    long share = Runtime.getRuntime().maxMemory() / 8;
    long largest = Math.max(room.heapBytes(0), Math.min(share / 3, 256 << 20));

    assertThat(room.heapBytes(100L << 30)).isEqualTo(largest);
    assertThat(room.heapBytes(100 << 20)).isEqualTo(room.heapBytes(0));
  }
}

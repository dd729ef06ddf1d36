package org.geoquilt.cluster.write;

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
    long alone = room.heapBytes();
    List<PartSorters> feed =
        Stream.generate(() -> new PartSorters(null, null, room, (_, _) -> {})).limit(500).toList();

    assertThat(room.heapBytes()).isEqualTo(alone);
    feed.forEach(PartSorters::close);
    assertThat(room.heapBytes()).isEqualTo(alone);
  }
}

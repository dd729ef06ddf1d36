package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeOrderWriterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0, 1, 0",
    "1, 1, 8",
    "100000, 1, 800000",
    "100000, 3, 300000",
    "100000, 500, 3000",
    "102400, 1000000000, 400"
  })
  void testSpillsOneNumberForEachRun(int rows, int meanRun, long mostBytes) {
    SplittableRandom random = new SplittableRandom(meanRun);
    long[] entries = new long[rows];
    for (int row = 0, source = 0; row < rows; row++) {
      source = random.nextInt(meanRun) == 0 ? random.nextInt(1000) : source;
      entries[row] = RowReferences.entry(source, row);
    }
    try (ScratchFile file = new ScratchFile(Volume.of(directory));
        Arena arena = Arena.ofConfined()) {
      SpillStream spilled = new SpillStream(file);
      MergeOrderWriter writer = new MergeOrderWriter(spilled);
      Arrays.stream(entries).forEach(writer::add);
      MergeOrder order = writer.finish(arena);

      assertThat(spilled.size()).isLessThanOrEqualTo(mostBytes);
      assertThat(IntStream.range(0, rows).mapToLong(order::get).toArray()).isEqualTo(entries);
      long[] middle = new long[rows / 3];
      order.entries.copy(rows / 2, rows / 2 + middle.length, middle, 0);
      assertThat(middle).isEqualTo(Arrays.copyOfRange(entries, rows / 2, rows / 2 + middle.length));
    }
  }
}

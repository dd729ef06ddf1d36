package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;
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
      gathered(order).copy(rows / 2, rows / 2 + middle.length, middle, 0);
      assertThat(middle).isEqualTo(Arrays.copyOfRange(entries, rows / 2, rows / 2 + middle.length));
    }
  }

  /** The sources take turns at random, and each leaves out up to so many rows at a time. */
  @ParameterizedTest
  @CsvSource({"0, 21000", "2, 21000", "5, 80000"})
  void testSpillsTwoBytesForEachRowOfAFewSources(int mostLeftOut, long mostBytes) {
    SplittableRandom random = new SplittableRandom(1);
    int[] next = new int[7];
    long[] entries = new long[10_000];
    for (int row = 0; row < entries.length; row++) {
      int source = random.nextInt(next.length);
      next[source] += 1 + random.nextInt(mostLeftOut + 1);
      entries[row] = RowReferences.entry(source, next[source]);
    }
    try (ScratchFile file = new ScratchFile(Volume.of(directory));
        Arena arena = Arena.ofConfined()) {
      SpillStream spilled = new SpillStream(file);
      MergeOrderWriter writer = new MergeOrderWriter(spilled);
      Arrays.stream(entries).forEach(writer::add);
      MergeOrder order = writer.finish(arena);

      assertThat(spilled.size()).isLessThanOrEqualTo(mostBytes);
      assertThat(IntStream.range(0, entries.length).mapToLong(order::get).toArray())
          .isEqualTo(entries);
      long[] all = new long[entries.length];
      gathered(order).copy(0, all.length, all, 0);
      assertThat(all).isEqualTo(entries);
    }
  }

  /** Returns the field of the merged rows, of sources in which each row has its own entry. */
  private static Numbers gathered(MergeOrder order) {
    List<SegmentFields> sources = new ArrayList<>();
    for (int source = 0; source < 1000; source++) {
      long first = RowReferences.entry(source, 0);
      Numbers entries = new NumberPacking.Computed(0, Long.MAX_VALUE, row -> first + row);
      sources.add(new SegmentFields(List.of(entries), List.of()));
    }
    return new RowReferences(sources, order, Map.of()).number(0);
  }
}

package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.buffer.Page;
import org.geoquilt.storage.buffer.PooledFile;
import org.geoquilt.storage.disk.LocalFile;
import org.geoquilt.storage.disk.WatchedDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BufferPoolTest {
  private static final int WORDS = 40 * Blocks.BLOCK_BYTES / Long.BYTES;

  @TempDir Path directory;

  @Test
  @Tag("slow")
  void readersThatEvictEachOthersPagesStillGetTheirOwnBytes() throws Exception {
    Path path = writeWordsThatHoldTheirPosition();
    PooledFile file =
        new PooledFile(new WatchedDisk(LocalFile::new), path, Files.size(path), new BufferPool(2));
    Blocks blocks = new Blocks(file, "words");
    List<Future<?>> readers = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int seed = 0; seed < 8; seed++) {
        Random random = new Random(seed);
        readers.add(threads.submit(() -> readAtRandom(blocks, random)));
      }
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
    file.close(blocks.pages());
  }

  private Path writeWordsThatHoldTheirPosition() throws IOException {
    Path path = directory.resolve("words");
    try (OutputStream stream = Files.newOutputStream(path)) {
      BlockOutput out = new BlockOutput(stream, () -> {});
      for (int word = 1; word < WORDS; word++) {
        out.writeWord(word);
      }
      out.finish(new byte[0]);
    }
    return path;
  }

  private static void readAtRandom(Blocks blocks, Random random) {
    PackedNumbers numbers =
        new PackedNumbers(blocks, new NumberPacking(0, 0, Long.MAX_VALUE), WORDS);
    long[] words = new long[20_000];
    for (int round = 0; round < 1500; round++) {
      int first = random.nextInt(1, WORDS - words.length);
      int[] sparse = IntStream.range(0, words.length / 16).map(i -> first + 16 * i).toArray();
      numbers.copy(first, first + words.length, words, 0);
      long[] picked = numbers.read(RowSelection.of(sparse));
      assertThat(IntStream.range(0, words.length).allMatch(i -> words[i] == first + i)).isTrue();
      assertThat(IntStream.range(0, sparse.length).allMatch(i -> picked[i] == sparse[i])).isTrue();
      assertThat(Arrays.stream(sparse).allMatch(row -> numbers.get(row) == row)).isTrue();
    }
  }

  @Test
  void aScanThatDoesNotFitStillFindsMostOfThePoolUseful() {
    BufferPool pool = new BufferPool(100);
    Page[] pages = new Page[300];
    IntStream.range(0, 20).forEach(_ -> scan(pool, pages));
    assertThat(scan(pool, pages)).isBetween(200, 230);
  }

  @Test
  void blocksThatNobodyReadsAnyMoreMakeRoomInTheEnd() {
    BufferPool pool = new BufferPool(100);
    scan(pool, new Page[100]);
    Page[] pages = new Page[90];
    IntStream.range(0, 100).forEach(_ -> scan(pool, pages));
    assertThat(scan(pool, pages)).isZero();
  }

  /** Reads each block once, and counts the misses. */
  private static int scan(BufferPool pool, Page[] pages) {
    int misses = 0;
    for (int block = 0; block < pages.length; block++) {
      while (pages[block] == null || !pages[block].wasPresent()) {
        pages[block] = pool.load(_ -> {});
        misses++;
      }
    }
    return misses;
  }
}

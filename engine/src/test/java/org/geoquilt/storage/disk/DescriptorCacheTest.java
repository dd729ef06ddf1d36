package org.geoquilt.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorCacheTest {
  private static final int CAPACITY = 8;
  private static final int READERS = 6;

  @TempDir Path directory;
  private final AtomicInteger held = new AtomicInteger();
  private final AtomicInteger opens = new AtomicInteger();
  private final WatchedDisk disk = new WatchedDisk(this::openWithinLimit);
  private final DescriptorCache cache = new DescriptorCache(CAPACITY);
  private volatile int limit = CAPACITY + READERS;

  @Test
  void testManyReadersOfManyFilesStayWithinTheLimit() throws Exception {
    List<DiskFile> files = open(200);
    List<Callable<Void>> readers =
        IntStream.range(0, READERS).mapToObj(seed -> randomReader(files, seed)).toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Void> reader : threads.invokeAll(readers)) {
        reader.get();
      }
    }
    for (DiskFile file : files) {
      file.close();
    }
    assertThat(held).hasValue(0);
    assertThatThrownBy(() -> numberIn(files.getFirst())).isInstanceOf(IOException.class);
  }

  @Test
  void testFilesThatFitAreOpenedOnce() throws Exception {
    List<DiskFile> files = open(CAPACITY);
    randomReader(files, 1).call();
    assertThat(opens).hasValue(CAPACITY);
  }

  @Test
  void testLackOfDescriptorsIsNoFaultOfTheFile() throws IOException {
    List<DiskFile> files = open(3 * CAPACITY);
    limit = 1;
    assertThat(numberIn(files.get(1))).isEqualTo(1);
    limit = 0;
    assertThatThrownBy(() -> numberIn(files.get(2))).isInstanceOf(SqlException.class);
    limit = 1;
    assertThat(numberIn(files.get(2))).isEqualTo(2);
  }

  private Callable<Void> randomReader(List<DiskFile> files, int seed) {
    return () -> {
      for (int number : new Random(seed).ints(3000, 0, files.size()).toArray()) {
        assertThat(numberIn(files.get(number))).isEqualTo(number);
      }
      return null;
    };
  }

  private List<DiskFile> open(int count) throws IOException {
    List<DiskFile> files = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Path path = Files.write(directory.resolve("file-" + number), Longs.toByteArray(number));
      files.add(cache.openForReading(disk, path));
    }
    return files;
  }

  private static long numberIn(DiskFile file) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
    file.read(0, bytes);
    return bytes.getLong(0);
  }

  private DiskFile openWithinLimit(Path path, OpenOption... options) throws IOException {
    if (held.incrementAndGet() > limit) {
      held.decrementAndGet();
      throw new FileSystemException(path.toString(), null, "Too many open files");
    }
    opens.incrementAndGet();
    DiskFile real = new LocalFile(path, options);
    return new DiskFile() {
      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        real.read(position, into);
      }

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        real.write(position, from);
      }

      @Override
      public void sync() throws IOException {
        real.sync();
      }

      @Override
      public void close() throws IOException {
        real.close();
        held.decrementAndGet();
      }
    };
  }
}

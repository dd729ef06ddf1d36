package org.geoquilt.storage.buffer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.geoquilt.storage.disk.DescriptorCache;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.WatchedDisk;

/**
 * A file whose blocks are copied into a {@link BufferPool}. The copy is what is checked and what is
 * read, so nothing that later happens to the file, or to the kernel's cache of it, can be served.
 */
public final class PooledFile implements BlockSource {
  private final BufferPool pool;

  private final DiskFile file;

  private final long size;

  public PooledFile(WatchedDisk disk, Path path, long size, BufferPool pool) throws IOException {
    this.pool = pool;
    this.size = size;
    file = DescriptorCache.OF_PROCESS.openForReading(disk, path);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long position, MemorySegment into) {
    try {
      file.read(position, into.asByteBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Page page(long position, int length, Consumer<MemorySegment> check) {
    return pool.load(
        frame -> {
          MemorySegment block = frame.asSlice(0, length);
          read(position, block);
          check.accept(block);
        });
  }

  /** Closes the file, and frees the frames of the pages that it gave out. */
  public void close(Stream<Page> pages) {
    pages.forEach(pool::discard);
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

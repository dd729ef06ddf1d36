package org.geoquilt.storage;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A file whose blocks are copied into a {@link BufferPool}. The copy is what is checked and what is
 * read, so nothing that later happens to the file, or to the kernel's cache of it, can be served.
 */
final class PooledFile implements BlockSource {
  private final BufferPool pool;

  /** Reads on the caller's thread. An ordinary channel would close if a reader is interrupted. */
  private final AsynchronousFileChannel file;

  private final long size;

  PooledFile(Path path, long size, BufferPool pool) throws IOException {
    this.pool = pool;
    this.size = size;
    file =
        AsynchronousFileChannel.open(path, Set.of(READ), MoreExecutors.newDirectExecutorService());
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long position, MemorySegment into) {
    ByteBuffer buffer = into.asByteBuffer();
    try {
      while (buffer.hasRemaining()) {
        long at = position + buffer.position();
        if (Uninterruptibles.getUninterruptibly(file.read(buffer, at)) < 0) {
          throw new UncheckedIOException(new EOFException("it is cut short"));
        }
      }
    } catch (ExecutionException e) {
      throw new UncheckedIOException(new IOException(e.getCause()));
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

  @Override
  public Optional<MemorySegment> inPlace() {
    return Optional.empty();
  }

  /** Closes the file, and frees the frames of the pages that it gave out. */
  void close(Stream<Page> pages) {
    pages.forEach(pool::discard);
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package org.geoquilt.storage.disk;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** A file of the operating system's. */
public final class LocalFile implements DiskFile {
  /** Works on the caller's thread. An ordinary channel would close if one were interrupted. */
  private final AsynchronousFileChannel channel;

  public LocalFile(Path path, OpenOption... options) throws IOException {
    channel =
        AsynchronousFileChannel.open(
            path, Set.of(options), MoreExecutors.newDirectExecutorService());
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    for (long start = position - into.position(); into.hasRemaining(); ) {
      if (outcome(channel.read(into, start + into.position())) < 0) {
        throw new EOFException("it is cut short");
      }
    }
  }

  @Override
  public void write(long position, ByteBuffer from) throws IOException {
    for (long start = position - from.position(); from.hasRemaining(); ) {
      outcome(channel.write(from, start + from.position()));
    }
  }

  private static int outcome(Future<Integer> transfer) throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(transfer);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  @Override
  public void sync() throws IOException {
    channel.force(true);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

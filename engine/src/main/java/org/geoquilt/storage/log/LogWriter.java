package org.geoquilt.storage.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.WatchedDisk;

/**
 * Appends to one new log file, with group commit: all who wait for a sync share the next one. After
 * any failure it stays failed, since the kernel reports a lost write only once. Thread-safe.
 */
final class LogWriter implements Closeable {
  private final DiskFile file;
  private final long salt;
  private final Object syncing = new Object();
  private volatile long written;
  private volatile IOException failure;
  private long synced;

  /** Creates the file, under a name that survives a loss of power. */
  LogWriter(WatchedDisk disk, Path path, long salt) throws IOException {
    this.salt = salt;
    file = disk.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    try {
      disk.syncDirectory(path.getParent());
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  long size() {
    return written;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns once the records are synced. */
  void append(List<byte[]> payloads) throws IOException {
    long end = write(LogFormat.encode(payloads, salt));
    synchronized (syncing) {
      if (synced < end) {
        long covered = written;
        unlessFailed(
            () -> {
              file.sync();
              return null;
            });
        synced = covered;
      }
    }
  }

  private synchronized long write(ByteBuffer records) throws IOException {
    long end = written + records.remaining();
    unlessFailed(
        () -> {
          file.write(written, records);
          return null;
        });
    written = end;
    return end;
  }

  private void unlessFailed(WatchedDisk.Operation<Void> operation) throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      operation.run();
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

package org.geoquilt.storage.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.WatchedDisk;

/**
 * Incremental fsync: writes a new file, and syncs it every so often. A slow disk then slows the
 * sender down as it goes, rather than keeping it waiting at the end for so long that the disk seems
 * to hang.
 */
final class SyncingOutput extends OutputStream {
  private static final long SYNC_BYTES = 1 << 25;

  /** Free space is looked at whenever the file has grown by this much. */
  private static final long GROWTH_BYTES = 1 << 20;

  private final WatchedDisk disk;
  private final Path directory;
  private final DiskFile file;
  private long size;
  private long synced;

  SyncingOutput(WatchedDisk disk, Path path) throws IOException {
    this.disk = disk;
    directory = path.toAbsolutePath().getParent();
    file = disk.open(path, CREATE_NEW, WRITE);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (size == 0 || (size + length) / GROWTH_BYTES > size / GROWTH_BYTES) {
      disk.requireSpare(directory, length);
    }
    file.write(size, ByteBuffer.wrap(bytes, offset, length));
    size += length;
    disk.temporaryBytes.addAndGet(length);
    if (size - synced >= SYNC_BYTES) {
      sync();
    }
  }

  void sync() throws IOException {
    file.sync();
    synced = size;
  }

  long size() {
    return size;
  }

  @Override
  public void close() throws IOException {
    disk.temporaryBytes.addAndGet(-size);
    file.close();
  }
}

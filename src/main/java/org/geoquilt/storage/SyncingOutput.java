package org.geoquilt.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Writes a file, and syncs it every so often. A slow disk then slows the sender down as it goes,
 * rather than keeping it waiting at the end for so long that the disk seems to hang.
 */
final class SyncingOutput extends OutputStream {
  private static final long SYNC_BYTES = 1 << 25;

  private final DiskFile file;
  private long size;
  private long synced;

  SyncingOutput(DiskFile file) {
    this.file = file;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    file.write(size, ByteBuffer.wrap(bytes, offset, length));
    size += length;
    if (size - synced >= SYNC_BYTES) {
      file.sync();
      synced = size;
    }
  }

  long size() {
    return size;
  }
}

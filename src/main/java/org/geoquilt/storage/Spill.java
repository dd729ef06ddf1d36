package org.geoquilt.storage;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Bytes that are written once and then read in place: on the heap while they are few, and beyond
 * that in a file without a name, which not even a crash leaves behind.
 */
final class Spill extends OutputStream {
  private static final int HEAP_BYTES = 1 << 18;

  private final Path directory;
  private ByteBuffer buffer = ByteBuffer.allocate(1 << 10).order(ByteOrder.LITTLE_ENDIAN);
  private FileChannel file;
  private Arena mapping;

  Spill(Path directory) {
    this.directory = directory;
  }

  void writeLong(long value) throws IOException {
    if (buffer.remaining() < Long.BYTES) {
      makeRoom();
    }
    buffer.putLong(value);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    while (length > 0) {
      if (!buffer.hasRemaining()) {
        makeRoom();
      }
      int taken = Math.min(length, buffer.remaining());
      buffer.put(bytes, offset, taken);
      offset += taken;
      length -= taken;
    }
  }

  private void makeRoom() throws IOException {
    if (buffer.capacity() < HEAP_BYTES) {
      buffer = ByteBuffer.allocate(4 * buffer.capacity()).order(buffer.order()).put(buffer.flip());
      return;
    }
    if (file == null) {
      Path path =
          Files.createTempFile(
              Files.createDirectories(directory), "spill", SegmentDirectory.PARTIAL);
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    buffer.flip();
    while (buffer.hasRemaining()) {
      file.write(buffer);
    }
    buffer.clear();
  }

  /** Ends the writing. The bytes can be read, by any thread, until this is closed. */
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this.
  MemorySegment finish() throws IOException {
    if (file == null) {
      return MemorySegment.ofArray(buffer.array()).asSlice(0, buffer.position());
    }
    makeRoom();
    buffer = null;
    mapping = Arena.ofShared();
    try (FileChannel written = file) {
      return written.map(FileChannel.MapMode.READ_ONLY, 0, written.size(), mapping);
    }
  }

  @Override
  public void close() {
    if (mapping != null) {
      mapping.close();
      mapping = null;
    }
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        throw DiskErrors.of("close a temporary file", directory, e);
      }
    }
  }
}

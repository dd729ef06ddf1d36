package org.geoquilt.storage.buffer;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** Where the bytes of a segment are kept. Reading may throw an UncheckedIOException. */
public interface BlockSource {
  long size();

  /** Fills {@code into} with the bytes from this position on, unchecked. */
  void read(long position, MemorySegment into);

  /** A page of these bytes, once {@code check} has returned for them as they lie in it. */
  Page page(long position, int length, Consumer<MemorySegment> check);

  /** Bytes that this process wrote a moment ago, and reads where they are. */
  record InMemory(MemorySegment bytes) implements BlockSource {
    @Override
    public long size() {
      return bytes.byteSize();
    }

    @Override
    public void read(long position, MemorySegment into) {
      into.copyFrom(bytes.asSlice(position, into.byteSize()));
    }

    @Override
    public Page page(long position, int length, Consumer<MemorySegment> check) {
      MemorySegment block = bytes.asSlice(position, length);
      check.accept(block);
      return new Page(block);
    }
  }
}

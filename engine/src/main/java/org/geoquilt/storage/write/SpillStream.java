package org.geoquilt.storage.write;

import static org.geoquilt.storage.format.Blocks.BLOCK_BYTES;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.storage.buffer.BlockSource;
import org.geoquilt.storage.buffer.Page;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.format.Blocks;

/**
 * A spilling buffer: bytes that are written once and then read: on the heap while they are few, and
 * beyond that as blocks of a {@link ScratchFile}, to which nothing else is appended meanwhile.
 */
final class SpillStream extends OutputStream {
  private static final int HEAP_BYTES = 4 * BLOCK_BYTES;

  private final ScratchFile file;
  private ByteBuffer buffer = ByteBuffer.allocate(1 << 10).order(ByteOrder.LITTLE_ENDIAN);
  private int firstEntry;
  private int blocks;
  private long size;

  /** On the heap, or mapped. */
  private MemorySegment whole;

  SpillStream(ScratchFile file) {
    this.file = file;
  }

  void writeLong(long value) {
    if (buffer.remaining() < Long.BYTES) {
      makeRoom();
    }
    buffer.putLong(value);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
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

  private void makeRoom() {
    if (buffer.capacity() < HEAP_BYTES) {
      buffer = ByteBuffer.allocate(4 * buffer.capacity()).order(buffer.order()).put(buffer.flip());
    } else {
      writeBlocks();
    }
  }

  private void writeBlocks() {
    for (int from = 0; from < buffer.position(); from += BLOCK_BYTES) {
      int entry = file.append(buffer.slice(from, Math.min(BLOCK_BYTES, buffer.position() - from)));
      firstEntry = entry - blocks++;
    }
    size += buffer.position();
    buffer.clear();
  }

  /** Ends the writing. */
  void finish() {
    if (blocks == 0) {
      size = buffer.position();
      whole = MemorySegment.ofBuffer(buffer.flip());
    } else {
      writeBlocks();
    }
    buffer = null;
  }

  /** Lets readers have {@linkplain Reader#page pages}, for as long as the file is open. */
  void map() throws IOException {
    if (blocks > 0) {
      whole = file.map(firstEntry, firstEntry + blocks - 1);
    }
  }

  /** For one thread. It reads through a buffer of one block, which its readers may share. */
  Reader reader(BlockBuffer shared) {
    return new Reader(shared);
  }

  /** The checked copy of the block that was last read. */
  static final class BlockBuffer {
    private ByteBuffer bytes;
    private MemorySegment view;
    private int entry = -1;

    private MemorySegment load(ScratchFile file, int wanted) {
      if (bytes == null) {
        bytes = ByteBuffer.allocate(BLOCK_BYTES);
        view = MemorySegment.ofBuffer(bytes);
      }
      if (entry != wanted) {
        entry = -1;
        file.read(wanted, bytes);
        entry = wanted;
      }
      return view;
    }
  }

  /**
   * What {@link #read} gives is a checked copy. But a merge of hundreds of runs has no room for
   * copies of all the blocks that it is in, so pages are mapped, and validated like an optimistic
   * read: each is checked before its first use, and all again by {@link #validate}.
   */
  final class Reader implements BlockSource {
    private final BlockBuffer copy;
    private final BitSet used = new BitSet();

    private Reader(BlockBuffer copy) {
      this.copy = copy;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(long position, MemorySegment into) {
      for (long done = 0, taken; done < into.byteSize(); done += taken) {
        long offset = (position + done) % BLOCK_BYTES;
        taken = Math.min(into.byteSize() - done, BLOCK_BYTES - offset);
        MemorySegment.copy(
            block((int) ((position + done) / BLOCK_BYTES)), offset, into, done, taken);
      }
    }

    /** Copies the longs [from, to) to an array, from this place on. */
    void copyLongs(int from, int to, long[] values, int at) {
      int perBlock = BLOCK_BYTES / Long.BYTES;
      for (int next = from, taken; next < to; next += taken) {
        taken = Math.min(to - next, perBlock - next % perBlock);
        long offset = (long) Long.BYTES * (next % perBlock);
        MemorySegment.copy(
            block(next / perBlock), Blocks.LONG, offset, values, at + next - from, taken);
      }
    }

    private MemorySegment block(int block) {
      used.set(block);
      return blocks == 0
          ? whole.asSlice((long) block * BLOCK_BYTES)
          : copy.load(file, firstEntry + block);
    }

    /** The scratch file's own checksum takes the place of the caller's check. */
    @Override
    public Page page(long position, int length, Consumer<MemorySegment> check) {
      block((int) (position / BLOCK_BYTES));
      return new Page(whole.asSlice(position, length));
    }

    @Override
    public Optional<MemorySegment> inPlace() {
      return Optional.of(whole);
    }

    /** Throws unless all that was read can be trusted. */
    void validate() {
      copy.entry = -1;
      used.stream().forEach(this::block);
    }
  }
}

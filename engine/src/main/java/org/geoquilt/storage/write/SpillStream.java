package org.geoquilt.storage.write;

import static org.geoquilt.storage.format.Blocks.BLOCK_BYTES;

import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.geoquilt.storage.buffer.BlockSource;
import org.geoquilt.storage.buffer.FrameRing;
import org.geoquilt.storage.buffer.Page;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.format.Blocks;

/**
 * A spilling buffer: bytes that are written once and then read: on the heap while they are few, and
 * beyond that as blocks of a {@link ScratchFile}, to which nothing else is appended meanwhile.
 */
@SuppressWarnings("ByteBufferBackingArray") // Its buffer is allocated here.
final class SpillStream extends OutputStream {
  private static final int USUAL_HEAP_BLOCKS = 4;

  private ScratchFile file;
  private final int heapBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(1 << 10).order(ByteOrder.LITTLE_ENDIAN);
  private int firstEntry;
  private int blocks;
  private long size;

  /** Null unless it is on the heap. A thread that finds it null also sees where the blocks are. */
  private volatile MemorySegment whole;

  SpillStream(ScratchFile file) {
    this(file, USUAL_HEAP_BLOCKS);
  }

  /** It keeps at most so many blocks on the heap, which must be a power of four. */
  SpillStream(ScratchFile file, int heapBlocks) {
    this.file = file;
    heapBytes = heapBlocks * BLOCK_BYTES;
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
    if (buffer.capacity() < heapBytes) {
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
      whole = MemorySegment.ofArray(Arrays.copyOf(buffer.array(), buffer.position()));
    } else {
      writeBlocks();
    }
    buffer = null;
  }

  long size() {
    return size;
  }

  /** Returns what it keeps on the heap, once it is finished. */
  long heapBytes() {
    return whole == null ? 0 : size;
  }

  /**
   * Moves a finished stream off the heap, beside any readers. Other streams may share that file, if
   * one thread moves them all.
   */
  void moveTo(ScratchFile shared) {
    MemorySegment kept = whole;
    if (kept == null) {
      return;
    }
    int count = 0;
    for (long from = 0; from < size; from += BLOCK_BYTES) {
      MemorySegment block = kept.asSlice(from, Math.min(BLOCK_BYTES, size - from));
      firstEntry = shared.append(block.asByteBuffer()) - count++;
    }
    file = shared;
    blocks = count;
    whole = null;
  }

  /** All of it, once it is finished. */
  MemorySegment onHeap() {
    MemorySegment kept = whole;
    if (kept != null) {
      return kept;
    }
    byte[] all = new byte[Math.toIntExact(size)];
    for (int block = 0; block < blocks; block++) {
      int from = block * BLOCK_BYTES;
      file.read(
          firstEntry + block,
          ByteBuffer.wrap(all).slice(from, Math.min(BLOCK_BYTES, all.length - from)));
    }
    return MemorySegment.ofArray(all);
  }

  /** For one thread. Its pages lie in the arena, and take at most so many blocks of it. */
  Reader reader(Arena arena, int frames) {
    return new Reader(new FrameRing(arena, frames, (int) Math.min(BLOCK_BYTES, size)));
  }

  /** All that it gives is a copy, which was checked after it had come from the disk. */
  final class Reader implements BlockSource {
    private final FrameRing frames;
    private Page last;
    private int lastBlock;

    private Reader(FrameRing frames) {
      this.frames = frames;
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
        MemorySegment block = block((int) ((position + done) / BLOCK_BYTES)).bytes;
        MemorySegment.copy(block, offset, into, done, taken);
      }
    }

    /** Copies the longs [from, to) to an array, from this place on. */
    void copyLongs(int from, int to, long[] values, int at) {
      int perBlock = BLOCK_BYTES / Long.BYTES;
      for (int next = from, taken; next < to; next += taken) {
        taken = Math.min(to - next, perBlock - next % perBlock);
        long offset = (long) Long.BYTES * (next % perBlock);
        MemorySegment.copy(
            block(next / perBlock).bytes, Blocks.LONG, offset, values, at + next - from, taken);
      }
    }

    private Page block(int block) {
      if (last == null || lastBlock != block || last.isEvicted()) {
        last = frames.load(frame -> fill(block, frame));
        lastBlock = block;
      }
      return last;
    }

    private void fill(int block, MemorySegment frame) {
      MemorySegment kept = whole;
      if (kept != null) {
        long from = (long) block * BLOCK_BYTES;
        frame.copyFrom(kept.asSlice(from, Math.min(BLOCK_BYTES, size - from)));
      } else {
        file.read(firstEntry + block, frame.asByteBuffer());
      }
    }

    @Override
    public Page page(long position, int length, Consumer<MemorySegment> check) {
      Page page = block((int) (position / BLOCK_BYTES));
      check.accept(page.bytes.asSlice(0, length));
      return page;
    }
  }
}

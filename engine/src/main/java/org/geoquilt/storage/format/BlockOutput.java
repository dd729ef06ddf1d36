package org.geoquilt.storage.format;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Writes the file that {@link Blocks} reads, front to back, so that it can go to a socket. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is allocated here.
public final class BlockOutput {
  private final OutputStream out;
  private final Runnable afterBlock;
  private final ByteBuffer block = littleEndian(Blocks.BLOCK_BYTES);
  private final IntArrayList checksums = new IntArrayList();

  /** Null once its table is being written. */
  private SectorChecksums sectors = new SectorChecksums();

  /** Null unless it must be repeated. */
  private final Blocks original;

  public BlockOutput(OutputStream out, Runnable afterBlock) {
    this(out, afterBlock, null);
  }

  /** One that fails with XX001 unless it is given the body that this file's checksums describe. */
  public static BlockOutput repeating(Blocks original, OutputStream out) {
    return new BlockOutput(out, () -> {}, original);
  }

  /** Writes a file that has no {@link SectorChecksums} again, with them. No position changes. */
  public static void addSectorChecksums(Blocks file, OutputStream out, Runnable afterBlock)
      throws IOException {
    BlockOutput copy = new BlockOutput(out, afterBlock);
    long end = file.bodyBytes() - Long.BYTES;
    for (int block = 0; copy.position() < end; block++) {
      MemorySegment rest = file.readChecked(block).asSlice(copy.position() % Blocks.BLOCK_BYTES);
      copy.write(rest.asSlice(0, Math.min(rest.byteSize(), end - copy.position())));
    }
    copy.finish(file.descriptor());
  }

  private BlockOutput(OutputStream out, Runnable afterBlock, Blocks original) {
    this.original = original;
    this.afterBlock = afterBlock;
    this.out = out;
    block.putInt(Blocks.MAGIC).putInt(Blocks.VERSION);
  }

  long position() {
    return (long) checksums.size() * Blocks.BLOCK_BYTES + block.position();
  }

  /**
   * Pads to a multiple of eight bytes, so that no word lies in two blocks; returns the position.
   */
  public long align() {
    while (block.position() % Long.BYTES != 0) {
      block.put((byte) 0);
    }
    return position();
  }

  /** Writes at an aligned position. */
  public void writeWord(long word) throws IOException {
    if (!block.hasRemaining()) {
      flushBlock();
    }
    block.putLong(word);
  }

  void writeWords(long[] words, int count) throws IOException {
    for (int from = 0, taken; from < count; from += taken) {
      if (!block.hasRemaining()) {
        flushBlock();
      }
      taken = Math.min(count - from, block.remaining() / Long.BYTES);
      block.asLongBuffer().put(words, from, taken);
      block.position(block.position() + Long.BYTES * taken);
    }
  }

  public void write(MemorySegment bytes) throws IOException {
    long at = 0;
    while (at < bytes.byteSize()) {
      if (!block.hasRemaining()) {
        flushBlock();
      }
      int length = (int) Math.min(block.remaining(), bytes.byteSize() - at);
      MemorySegment.copy(bytes, JAVA_BYTE, at, block.array(), block.position(), length);
      block.position(block.position() + length);
      at += length;
    }
  }

  /** Ends the body, and writes the footer and the trailer. */
  public void finish(byte[] described) throws IOException {
    byte[] descriptor = original == null ? described : original.descriptor();
    long end = align();
    sectors.add(block.array(), block.position());
    long[] table = sectors.table(descriptor);
    sectors = null;
    // The files of earlier builds have no table.
    if (original == null || original.bodyBytes() != end + Long.BYTES) {
      writeWords(table, table.length);
    }
    // A last word of padding keeps the position of an empty field inside the body.
    writeWord(0);
    long bodyBytes = position();
    flushBlock();
    if (original != null && bodyBytes != original.bodyBytes()) {
      throw original.corruption("it was rebuilt with another length");
    }
    writeFooter(checksums, descriptor, bodyBytes, out);
  }

  static void writeFooter(IntList checksums, byte[] descriptor, long bodyBytes, OutputStream out)
      throws IOException {
    ByteBuffer rest =
        littleEndian(Integer.BYTES * checksums.size() + descriptor.length + Blocks.TRAILER_BYTES);
    checksums.forEach(rest::putInt);
    rest.put(descriptor).putLong(bodyBytes);
    rest.putInt(checksum(rest)).putInt(Blocks.MAGIC);
    out.write(rest.array());
  }

  private void flushBlock() throws IOException {
    if (original != null) {
      original.verify(
          checksums.size(), MemorySegment.ofArray(block.array()).asSlice(0, block.position()));
    }
    if (sectors != null) {
      sectors.add(block.array(), block.position());
    }
    checksums.add(checksum(block));
    out.write(block.array(), 0, block.position());
    block.clear();
    afterBlock.run();
  }

  private static int checksum(ByteBuffer written) {
    CRC32C checksum = new CRC32C();
    checksum.update(written.array(), 0, written.position());
    return (int) checksum.getValue();
  }

  private static ByteBuffer littleEndian(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}

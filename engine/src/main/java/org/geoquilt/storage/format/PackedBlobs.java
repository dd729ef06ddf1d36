package org.geoquilt.storage.format;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.geoquilt.storage.buffer.Page;

/** Strings of bytes in a segment file. */
final class PackedBlobs implements Blobs {
  private final Blocks blocks;
  private final BlobPacking packing;
  private final PackedNumbers starts;
  private final PackedNumbers ids;

  PackedBlobs(Blocks blocks, BlobPacking packing, int size) {
    this.blocks = blocks;
    this.packing = packing;
    starts = new PackedNumbers(blocks, packing.starts(), packing.entries() + 1);
    ids = packing.dictionary() ? new PackedNumbers(blocks, packing.ids(), size) : null;
  }

  @Override
  public boolean isBlank() {
    return starts.greatest() == 0;
  }

  @Override
  public MemorySegment get(int row) {
    int entry = entryOf(row);
    long from = start(entry);
    return blocks.slice(from, end(entry, from));
  }

  @Override
  public SoundBytes soundBytes(int row) {
    int entry = entryOf(row);
    long from = start(entry);
    return SoundBytes.of(blocks, from, end(entry, from));
  }

  /** A row's bytes, as an array of the caller's own. */
  byte[] copy(int row) {
    return entry(entryOf(row));
  }

  /** Takes an entry's bytes where they lie, perhaps more than once. False stops the visit. */
  interface Visitor {
    boolean visit(int position, MemorySegment bytes, long offset, long length);
  }

  /** Visits some rows, none of them -1, if there is no dictionary. Returns whether it saw all. */
  boolean visit(int[] rows, Visitor visitor) {
    int[] next = new int[rows.length];
    Arrays.setAll(next, i -> rows[i] + 1);
    long[] from = starts.read(RowSelection.of(rows));
    long[] to = starts.read(RowSelection.of(next));
    for (int i = 0; i < rows.length; ) {
      long start = packing.offset() + from[i];
      long length = to[i] - from[i];
      long inPage = start & (Blocks.BLOCK_BYTES - 1);
      boolean wanted;
      if (inPage + length > Blocks.BLOCK_BYTES || !blocks.holds(start, length)) {
        wanted = visitor.visit(i, get(rows[i]), 0, length);
      } else {
        Page page = blocks.page(start);
        wanted = visitor.visit(i, page.bytes, inPage, length);
        if (!page.wasPresent()) {
          continue;
        }
      }
      if (!wanted) {
        return false;
      }
      i++;
    }
    return true;
  }

  /** The length of a row's bytes, which are not read. */
  long length(int row) {
    int entry = entryOf(row);
    return starts.get(entry + 1) - starts.get(entry);
  }

  private int entryOf(int row) {
    return ids == null ? row : requireEntry(ids.get(row));
  }

  /** A number from {@link #ids}, checked. */
  int requireEntry(long id) {
    if (id < 0 || id >= packing.entries()) {
      throw blocks.corruption("a row is not in its dictionary");
    }
    return (int) id;
  }

  /** Each row's entry, or null if there is no dictionary. */
  PackedNumbers ids() {
    return ids;
  }

  @Override
  public Numbers codes() {
    return ids;
  }

  long bytes() {
    return starts.greatest();
  }

  int entries() {
    return packing.entries();
  }

  byte[] entry(int entry) {
    long from = start(entry);
    return blocks.bytes(from, end(entry, from));
  }

  private long start(int entry) {
    return packing.offset() + starts.get(entry);
  }

  private long end(int entry, long from) {
    long to = start(entry + 1);
    if (!blocks.holds(from, to - from)) {
      throw blocks.corruption("a value lies outside its body");
    }
    return to;
  }
}

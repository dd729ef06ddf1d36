package org.geoquilt.storage.format;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.geoquilt.data.raster.RasterBytes;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.storage.buffer.Page;

/** Strings of bytes in a segment file. */
final class PackedBlobs implements Blobs {
  private static final int PIECE_BYTES = 1 << 20;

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

  /** Returns the string of the only row, for so many rows. */
  PackedBlobs repeated(int rows) {
    return new PackedBlobs(
        blocks,
        isBlank()
            ? BlobPacking.blank(rows)
            : new BlobPacking(
                packing.offset(), 1, true, packing.starts(), new NumberPacking(0, 0, 0)),
        rows);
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
  public void copyLengths(int from, int to, long[] lengths, int at) {
    if (ids != null) {
      for (int row = from; row < to; row++) {
        lengths[at + row - from] = length(row);
      }
      return;
    }
    starts.copy(from + 1, to + 1, lengths, at);
    long start = starts.get(from);
    for (int i = at; i < at + to - from; i++) {
      lengths[i] -= start;
      start += lengths[i];
      if (lengths[i] < 0) {
        throw blocks.corruption("a value lies outside its body");
      }
    }
  }

  @Override
  public byte[] concatenate(int from, int to, int length) {
    return ids != null
        ? Blobs.super.concatenate(from, to, length)
        : blocks.bytes(start(from), end(to - 1, start(from)));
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

  /** A row's bytes, of which only the ranges that are asked for are read. */
  RasterBytes inPlace(int row) {
    int entry = entryOf(row);
    long start = start(entry);
    int size = Math.toIntExact(end(entry, start) - start);
    return new RasterBytes() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public void read(int from, byte[] into, int at, int length) {
        Objects.checkFromToIndex(from, from + length, size);
        blocks.copy(start + from, into, at, length);
      }
    };
  }

  /** Takes an entry's bytes where they lie, perhaps more than once. False stops the visit. */
  interface Visitor {
    boolean visit(int position, MemorySegment bytes, long offset, long length);
  }

  /** Visits some rows, none of them -1, if there is no dictionary. Returns whether it saw all. */
  boolean visit(int[] rows, Visitor visitor) {
    Extents extents = extents(RowSelection.of(rows));
    for (int i = 0; i < rows.length; ) {
      long start = packing.offset() + extents.from[i];
      long length = extents.to[i] - extents.from[i];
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

  /** Where the bytes of some rows lie, if there is no dictionary. Row -1 stands for any row. */
  Extents extents(RowSelection rows) {
    int[] next = new int[rows.rows().length];
    int[] existing = rows.existing();
    for (int i = 0; i < next.length; i++) {
      next[i] = existing[i] + 1;
    }
    return new Extents(starts.read(rows), starts.read(RowSelection.of(next)));
  }

  /** The bounds of some rows' bytes. They are read together, so their cache misses overlap. */
  final class Extents {
    /** Copying this much for each wanted row costs less than copying the rows one by one. */
    private static final int DENSE_BYTES_A_ROW = 192;

    private static final int MOST_SPAN_BYTES = 1 << 18;

    private final long[] from;
    private final long[] to;

    /** All the bytes from the first row to the last, if the rows lie densely in them; or null. */
    private byte[] span;

    private long spanStart = Long.MAX_VALUE;

    private Extents(long[] from, long[] to) {
      this.from = from;
      this.to = to;
    }

    /** The bytes of the row at this position, as an array of the caller's own. */
    byte[] copy(int position) {
      if (spanStart == Long.MAX_VALUE) {
        copySpan();
      }
      long start = from[position];
      long end = to[position];
      return span == null || end < start
          ? checkedBytes(start, end)
          : Arrays.copyOfRange(span, (int) (start - spanStart), (int) (end - spanStart));
    }

    private void copySpan() {
      long end = Long.MIN_VALUE;
      for (int i = 0; i < from.length; i++) {
        spanStart = Math.min(spanStart, from[i]);
        end = Math.max(end, to[i]);
      }
      if (from.length > 1
          && end - spanStart <= Math.min(MOST_SPAN_BYTES, (long) DENSE_BYTES_A_ROW * from.length)) {
        span = checkedBytes(spanStart, end);
      }
    }

    private byte[] checkedBytes(long start, long end) {
      if (!blocks.holds(packing.offset() + start, end - start)) {
        throw blocks.corruption("a value lies outside its body");
      }
      return blocks.bytes(packing.offset() + start, packing.offset() + end);
    }
  }

  /** See {@code Segment.longValues}. A dictionary holds only short values. */
  Map<Integer, UnreadValue> longValues(Type type, int[] rows, long bytes) {
    if (ids != null || bytes() <= bytes || bytesSpannedBy(rows) <= bytes) {
      return Map.of();
    }
    Map<Integer, UnreadValue> byRow = new HashMap<>();
    Map<Integer, UnreadValue> byPosition = new HashMap<>();
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] >= 0 && length(rows[i]) > bytes) {
        byPosition.put(i, byRow.computeIfAbsent(rows[i], row -> unread(type, row)));
      }
    }
    return byPosition;
  }

  private long bytesSpannedBy(int[] rows) {
    int least = Integer.MAX_VALUE;
    int greatest = -1;
    for (int row : rows) {
      least = Math.min(least, row & Integer.MAX_VALUE);
      greatest = Math.max(greatest, row);
    }
    return greatest < 0 ? 0 : bytesBetween(least, greatest + 1);
  }

  /** Of the rows [from, to), which must not be in a dictionary. */
  long bytesBetween(int from, int to) {
    return starts.get(to) - starts.get(from);
  }

  private UnreadValue unread(Type type, int row) {
    long from = start(row);
    long to = end(row, from);
    return new UnreadValue(
        type,
        to - from,
        out -> {
          for (long at = from; at < to; at += PIECE_BYTES) {
            out.accept(blocks.bytes(at, Math.min(to, at + PIECE_BYTES)));
          }
        });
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

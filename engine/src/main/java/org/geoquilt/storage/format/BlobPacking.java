package org.geoquilt.storage.format;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Offset and dictionary encoding: where strings of bytes lie in a file: entries, end to end.
 *
 * @param dictionary whether rows name their entry in {@code ids}; otherwise each has its own
 * @param starts for each entry, and one past the last, its distance from the offset
 */
public record BlobPacking(
    long offset, int entries, boolean dictionary, NumberPacking starts, NumberPacking ids) {
  private static final int MAX_DICTIONARY_ENTRIES = 4096;
  private static final int MAX_DICTIONARY_BYTES = 1 << 17;
  private static final NumberPacking UNUSED = new NumberPacking(0, 0, 0);

  public static BlobPacking blank(int count) {
    return new BlobPacking(0, count, false, UNUSED, UNUSED);
  }

  boolean liesIn(Blocks blocks, int rows) {
    return (dictionary ? entries >= 0 && entries <= MAX_DICTIONARY_ENTRIES : entries == rows)
        && starts.liesIn(blocks, entries + 1L)
        && ids.liesIn(blocks, rows);
  }

  /** Writes an entry for each row, given in pieces. Asks for each twice. */
  public static BlobPacking write(
      BlockOutput out, int count, IntFunction<List<MemorySegment>> entries) throws IOException {
    long offset = out.position();
    for (int entry = 0; entry < count; entry++) {
      for (MemorySegment piece : entries.apply(entry)) {
        out.write(piece);
      }
    }
    long[] start = {0};
    IntToLongFunction starts =
        entry -> {
          if (entry > 0) {
            entries.apply(entry - 1).forEach(piece -> start[0] += piece.byteSize());
          }
          return start[0];
        };
    NumberPacking packed = NumberPacking.write(out, count + 1, 0, out.position() - offset, starts);
    return new BlobPacking(offset, count, false, packed, UNUSED);
  }

  /** Writes each distinct value once if they are few, and otherwise an entry for each row. */
  public static BlobPacking writeText(BlockOutput out, int count, IntFunction<MemorySegment> values)
      throws IOException {
    Map<ByteBuffer, Integer> ids = new HashMap<>();
    List<MemorySegment> distinct = new ArrayList<>();
    long bytes = 0;
    for (int row = 0; row < count; row++) {
      MemorySegment value = values.apply(row);
      if (ids.putIfAbsent(value.asByteBuffer(), distinct.size()) == null) {
        distinct.add(value);
        bytes += value.byteSize();
        if (distinct.size() > MAX_DICTIONARY_ENTRIES || bytes > MAX_DICTIONARY_BYTES) {
          return write(out, count, each -> List.of(values.apply(each)));
        }
      }
    }
    BlobPacking entries = write(out, distinct.size(), id -> List.of(distinct.get(id)));
    NumberPacking packedIds =
        NumberPacking.write(
            out,
            count,
            0,
            Math.max(0, distinct.size() - 1),
            row -> ids.get(values.apply(row).asByteBuffer()));
    return new BlobPacking(entries.offset, entries.entries, true, entries.starts, packedIds);
  }
}

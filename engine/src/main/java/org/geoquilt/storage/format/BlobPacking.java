package org.geoquilt.storage.format;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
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
  private static final NumberPacking UNUSED = new NumberPacking(0, 0, 0);
  private static final int MAX_CHUNK_BYTES = 1 << 19;

  public static BlobPacking blank(int count) {
    return new BlobPacking(0, count, false, UNUSED, UNUSED);
  }

  boolean liesIn(Blocks blocks, int rows) {
    return (dictionary ? entries >= 0 && entries <= TextDictionary.MOST_ENTRIES : entries == rows)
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
    return withStarts(out, offset, count, starts);
  }

  /** Writes an entry for each row. Short strings are moved a chunk of rows at a time. */
  public static BlobPacking write(BlockOutput out, int count, Blobs values) throws IOException {
    long offset = out.position();
    long[] lengths = new long[Math.min(count, Numbers.CHUNK)];
    for (int from = 0, rows; from < count; from += rows) {
      rows = Math.min(lengths.length, count - from);
      values.copyLengths(from, from + rows, lengths, 0);
      long bytes = Arrays.stream(lengths, 0, rows).sum();
      if (bytes > MAX_CHUNK_BYTES) {
        for (int row = from; row < from + rows; row++) {
          out.write(values.get(row));
        }
      } else if (bytes > 0) {
        out.write(MemorySegment.ofArray(values.concatenate(from, from + rows, (int) bytes)));
      }
    }
    long[] start = {0};
    IntToLongFunction starts =
        entry -> {
          int inChunk = entry % Numbers.CHUNK;
          if (inChunk == 0 && entry < count) {
            values.copyLengths(entry, Math.min(count, entry + Numbers.CHUNK), lengths, 0);
          }
          long own = start[0];
          start[0] += entry < count ? lengths[inChunk] : 0;
          return own;
        };
    return withStarts(out, offset, count, starts);
  }

  private static BlobPacking withStarts(
      BlockOutput out, long offset, int count, IntToLongFunction starts) throws IOException {
    NumberPacking ofEntries =
        NumberPacking.write(out, count + 1, 0, out.position() - offset, starts);
    return new BlobPacking(offset, count, false, ofEntries, UNUSED);
  }

  /** Writes each distinct value once if they are few, and otherwise an entry for each row. */
  public static BlobPacking writeText(BlockOutput out, int count, Blobs values) throws IOException {
    TextDictionary dictionary = new TextDictionary(values);
    long[] ids = new long[Math.min(count, Numbers.CHUNK)];
    for (int from = 0, rows; from < count; from += rows) {
      rows = Math.min(ids.length, count - from);
      dictionary.copy(from, from + rows, ids, 0);
      if (dictionary.isFull()) {
        return write(out, count, values);
      }
    }
    BlobPacking entries = write(out, dictionary.size(), id -> List.of(dictionary.entry(id)));
    NumberPacking packedIds = NumberPacking.write(out, count, dictionary);
    return new BlobPacking(entries.offset, entries.entries, true, entries.starts, packedIds);
  }
}

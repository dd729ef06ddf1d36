package org.geoquilt.storage.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.SegmentFile;

/**
 * A copy in memory of some rows of a segment, with its part and its coverage.
 *
 * @param bytes what the copy takes of the heap
 */
public record SegmentExcerpt(SegmentFile segment, long bytes) {
  /** Returns at least what a copy of these rows takes, apart from a small footer. */
  public static long mostBytes(SegmentFile source, int[] rows) {
    long bytes = (long) Long.BYTES * source.fields().numbers().size() * rows.length;
    long[] length = new long[1];
    for (Blobs field : source.fields().blobs()) {
      for (int at = 0; at < rows.length && !field.isBlank(); at++) {
        field.copyLengths(rows[at], rows[at] + 1, length, 0);
        bytes += length[0];
      }
    }
    return bytes;
  }

  /** Copies the rows, which ascend. It reads no others. */
  public static SegmentExcerpt of(SegmentFile source, int[] rows) {
    MergeOrder order = MergeOrder.of(rows);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      SegmentWriter.write(
          source.identity(),
          source.schema().ofTable(),
          source.coverage(),
          new RowReferences(List.of(source.fields()), order, Map.of()),
          new BlockOutput(out, Checkpoint::poll));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SegmentExcerpt(
        new SegmentFile(MemorySegment.ofArray(out.toByteArray()), "an excerpt"), out.size());
  }
}

package org.geoquilt.client.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.format.columns.ColumnBlock;

/** How a backup's file holds its rows, once it is decompressed. */
public enum RowEncoding {
  /** COPY's text, with the columns that are not generated. Only format 1 has it. */
  TEXT,

  /** COPY's text, with each row's id and then all its columns. Formats 2 to 5 have it. */
  NUMBERED_TEXT,

  /** The same values, as {@link ColumnBlock}s. */
  COLUMNS;

  /** A row that is given this number is not copied. */
  static final long LEFT_OUT = Long.MIN_VALUE;

  private static final int BUFFER_BYTES = 1 << 16;

  /** Returns the name of the format in which COPY takes such rows. */
  String copyFormat() {
    return this == COLUMNS ? "backup_columns" : "backup";
  }

  /** Whether each write of {@link #copy} has whole rows, so that several files may share a COPY. */
  boolean writesWholeRows() {
    return this == COLUMNS;
  }

  /**
   * Copies rows with other numbers in place of their ids, and returns how many it has read. The
   * numbers must lie no further apart than the ids.
   */
  long copy(InputStream in, OutputStream out, LongUnaryOperator renumber) throws IOException {
    return this == COLUMNS ? copyBlocks(in, out, renumber) : copyLines(in, out, renumber);
  }

  private static long copyBlocks(InputStream in, OutputStream out, LongUnaryOperator renumber)
      throws IOException {
    long rows = 0;
    for (byte[] frame; (frame = ColumnBlock.nextFrame(in)) != null; ) {
      long[] ids = ColumnBlock.idsOf(frame);
      int kept = 0;
      for (int row = 0; row < ids.length; row++) {
        ids[row] = renumber.applyAsLong(ids[row]);
        kept += ids[row] == LEFT_OUT ? 0 : 1;
      }
      rows += ids.length;
      if (kept == ids.length) {
        ColumnBlock.replaceIds(frame, ids);
        out.write(frame);
      } else if (kept > 0) {
        out.write(withoutLeftOut(frame, ids));
      }
    }
    return rows;
  }

  private static byte[] withoutLeftOut(byte[] frame, long[] numbers) {
    int[] kept = IntStream.range(0, numbers.length).filter(at -> numbers[at] != LEFT_OUT).toArray();
    byte[] rest = ColumnBlock.parse(frame).take(kept).toBytes();
    ColumnBlock.replaceIds(rest, IntStream.of(kept).mapToLong(at -> numbers[at]).toArray());
    return rest;
  }

  private long copyLines(InputStream in, OutputStream out, LongUnaryOperator renumber)
      throws IOException {
    boolean numbered = this == NUMBERED_TEXT;
    byte[] bytes = new byte[BUFFER_BYTES];
    long lines = 0;
    long id = 0;
    boolean inId = numbered;
    OutputStream line = out;
    for (int end = in.read(bytes); end >= 0; end = in.read(bytes)) {
      int unwritten = 0;
      for (int at = 0; at < end; at++) {
        if (inId && bytes[at] >= '0' && bytes[at] <= '9') {
          id = id * 10 + bytes[at] - '0';
          unwritten = at + 1;
          continue;
        }
        if (inId) {
          long number = renumber.applyAsLong(id);
          line = number == LEFT_OUT ? OutputStream.nullOutputStream() : out;
          line.write(Long.toString(number).getBytes(US_ASCII));
          id = 0;
          inId = false;
        }
        if (bytes[at] == '\n') {
          line.write(bytes, unwritten, at + 1 - unwritten);
          unwritten = at + 1;
          lines++;
          inId = numbered;
        }
      }
      line.write(bytes, unwritten, end - unwritten);
    }
    return lines;
  }
}

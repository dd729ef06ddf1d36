package org.geoquilt.client.read;

import com.google.common.base.Suppliers;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Supplier;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;

/**
 * A cursor in the pages of one column of one row group. It only reads their bytes. A page is
 * decoded by the first thread that needs it, so memory does not grow with the size of a row group.
 */
final class ParquetChunk {
  /** The rows of a page from some row on. */
  record Place(Supplier<ParquetPage> page, int row) {}

  private static final int HEADER_BUFFER_BYTES = 1 << 10;

  private final FileChannel file;
  private final InputStream in;
  private final ParquetPageDecoder decoder;
  private Supplier<ParquetPage> dictionary;
  private int bytesOfEntry;
  private Supplier<ParquetPage> page;
  private int rows;
  private int taken;
  private double bytesOfRow;

  ParquetChunk(FileChannel file, ColumnDescriptor column, ColumnChunkMetaData chunk) {
    this.file = file;
    decoder = new ParquetPageDecoder(column, chunk.getCodec());
    in = new BufferedInputStream(streamFrom(chunk.getStartingPos()), HEADER_BUFFER_BYTES);
  }

  /** Moves to a page that has rows left, and returns how many. */
  int rowsInPage() throws IOException {
    while (taken == rows) {
      PageHeader header = Util.readPageHeader(in);
      int size = header.compressed_page_size;
      byte[] stored = new byte[(int) ParquetRecords.requireWithin(size, file.size())];
      if (in.readNBytes(stored, 0, size) < size) {
        throw new IOException("it ends within a page");
      }
      if (header.type != PageType.INDEX_PAGE) {
        open(header, stored);
      }
    }
    return rows - taken;
  }

  private void open(PageHeader header, byte[] stored) throws IOException {
    Supplier<ParquetPage> entries = dictionary;
    Supplier<ParquetPage> decoded =
        Suppliers.memoize(
            () -> ParquetRecords.unchecked(() -> decoder.decode(header, stored, entries)));
    double unpacked = Math.max(stored.length, header.uncompressed_page_size);
    if (header.type == PageType.DICTIONARY_PAGE) {
      dictionary = decoded;
      // Every row may have the longest entry, as when a join repeats one large shape.
      bytesOfEntry = decoder.hasVaryingLengths() ? decoded.get().longestValue() : 0;
      return;
    }
    page = decoded;
    taken = 0;
    rows =
        header.type == PageType.DATA_PAGE
            ? header.data_page_header.num_values
            : header.data_page_header_v2.num_values;
    ParquetRecords.requireWithin(rows, Integer.MAX_VALUE);
    Encoding encoding =
        header.type == PageType.DATA_PAGE
            ? header.data_page_header.encoding
            : header.data_page_header_v2.encoding;
    boolean hasIds = encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    bytesOfRow = Math.max(Long.BYTES, hasIds ? bytesOfEntry : unpacked / Math.max(1, rows));
  }

  /** About how much a row of the present page takes once it is decoded. */
  double bytesOfRow() {
    return bytesOfRow;
  }

  /** Passes so many rows of the present page, and returns where they start. */
  Place take(int count) {
    taken += count;
    return new Place(page, taken - count);
  }

  boolean isAtEndOfPage() {
    return taken == rows;
  }

  private InputStream streamFrom(long start) {
    return new InputStream() {
      private long position = start;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 1 ? -1 : one[0] & 0xFF;
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = file.read(ByteBuffer.wrap(into, offset, length), position);
        position += Math.max(0, count);
        return count;
      }
    };
  }
}

package org.geoquilt.client.export;

import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.format.columns.DistinctBytes;
import org.geoquilt.data.vector.RowNumbers;
import org.xerial.snappy.Snappy;

/**
 * One column of a Parquet row group, with a page for each block. Its pages point into a dictionary
 * until that grows too large, and are plain from then on.
 */
@SuppressWarnings("ByteBufferBackingArray") // This class allocates its buffers itself.
final class ParquetChunkWriter {
  private static final int MOST_ENTRIES = 1 << 15;
  private static final int MOST_DICTIONARY_BYTES = 1 << 20;
  private static final int PACKED_AT_ONCE = 8;

  private final SchemaElement field;
  private final Type type;
  private final boolean hasShapes;
  private final ParquetBounds bounds;
  private final List<byte[]> pages = new ArrayList<>();
  private final Long2IntOpenHashMap idOfNumber = new Long2IntOpenHashMap();
  private final LongArrayList numbers = new LongArrayList();
  private DistinctBytes strings;
  private boolean isPlain;
  private long rows;
  private long heldBytes;
  private long uncompressedBytes;

  ParquetChunkWriter(SchemaElement field, boolean hasShapes) {
    this.field = field;
    this.hasShapes = hasShapes;
    type = field.getType();
    bounds = new ParquetBounds(field);
    isPlain = type == Type.BOOLEAN || type == Type.FIXED_LEN_BYTE_ARRAY;
  }

  long heldBytes() {
    return heldBytes + (strings == null ? 0 : strings.bytes());
  }

  /** The values are those of {@link ParquetField#valuesOf}. */
  void addPage(BlockColumn values) throws IOException {
    int[] present = presentRows(values);
    bounds.add(values, present);
    byte[] runs =
        present.length == values.size() ? repeated(present.length) : levels(present, values.size());
    ByteBuffer page =
        values instanceof BlockColumn.Dictionary bytes
            ? page(runs, bytes, present)
            : page(runs, bitsOf(values, present));
    Encoding encoding = isPlain ? Encoding.PLAIN : Encoding.RLE_DICTIONARY;
    DataPageHeader header = new DataPageHeader(values.size(), encoding, Encoding.RLE, Encoding.RLE);
    pages.addAll(
        compressed(new PageHeader().setType(PageType.DATA_PAGE).setData_page_header(header), page));
    rows += values.size();
  }

  private static int[] presentRows(BlockColumn values) {
    boolean hasNulls =
        switch (values) {
          case BlockColumn.Longs longs -> longs.nulls() != null;
          case BlockColumn.Doubles doubles -> doubles.nulls() != null;
          default -> Ints.contains(((BlockColumn.Dictionary) values).ids(), -1);
        };
    int[] rows = RowNumbers.range(0, values.size());
    if (!hasNulls) {
      return rows;
    }
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += values.isNull(row) ? 0 : 1;
    }
    return Arrays.copyOf(rows, count);
  }

  /** Returns the definition levels, which are 0 for NULL and otherwise 1. */
  private static byte[] levels(int[] present, int rows) {
    int[] levels = new int[rows];
    for (int row : present) {
      levels[row] = 1;
    }
    return packed(levels, 1);
  }

  private long[] bitsOf(BlockColumn values, int[] present) {
    if (values instanceof BlockColumn.Longs longs && present.length == longs.size()) {
      return longs.values();
    }
    long[] bits = new long[present.length];
    for (int at = 0; at < bits.length; at++) {
      if (values instanceof BlockColumn.Doubles doubles) {
        double value = doubles.values()[present[at]];
        bits[at] =
            type == Type.FLOAT
                ? Float.floatToIntBits((float) value)
                : Double.doubleToLongBits(value);
      } else {
        bits[at] = ((BlockColumn.Longs) values).values()[present[at]];
      }
    }
    return bits;
  }

  private ByteBuffer page(byte[] levels, long[] bits) {
    // A page of ids needs a dictionary, even if it has only NULLs.
    isPlain |= numbers.size() > MOST_ENTRIES || (bits.length == 0 && numbers.isEmpty());
    if (isPlain) {
      return putPlain(bits, begin(levels, (long) Long.BYTES * bits.length));
    }
    return pageOfIds(levels, idsOf(bits), numbers.size());
  }

  private int[] idsOf(long[] bits) {
    int[] ids = new int[bits.length];
    for (int at = 0; at < ids.length; at++) {
      int known = idOfNumber.putIfAbsent(bits[at], numbers.size() + 1);
      if (known == 0) {
        numbers.add(bits[at]);
      }
      ids[at] = (known == 0 ? numbers.size() : known) - 1;
    }
    return ids;
  }

  private ByteBuffer page(byte[] levels, BlockColumn.Dictionary values, int[] present) {
    int[] ids =
        present.length == values.size() ? values.ids() : RowNumbers.take(values.ids(), present);
    isPlain |=
        strings == null
            ? ids.length == 0 || (hasShapes && 2 * values.entries().size() > ids.length)
            : strings.size() > MOST_ENTRIES || strings.bytes() > MOST_DICTIONARY_BYTES;
    if (isPlain) {
      return plainPage(levels, values.entries(), ids);
    }
    strings = strings == null ? new DistinctBytes(MOST_ENTRIES + ColumnBlock.MAX_ROWS) : strings;
    int[] numbered = new int[ids.length];
    strings.number(new BlockColumn.Dictionary(ids, values.entries()), numbered, 0);
    return pageOfIds(levels, numbered, strings.size());
  }

  /** A dictionary's page has no levels, for which it gives null. */
  private static ByteBuffer begin(byte[] levels, long room) {
    int capacity = Math.toIntExact(room + (levels == null ? 0 : Integer.BYTES + levels.length));
    ByteBuffer page = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    return levels == null ? page : page.putInt(levels.length).put(levels);
  }

  private ByteBuffer putPlain(long[] bits, ByteBuffer page) {
    if (type == Type.BOOLEAN) {
      BitSet truths = new BitSet();
      IntStream.range(0, bits.length).forEach(at -> truths.set(at, bits[at] != 0));
      return page.put(Arrays.copyOf(truths.toByteArray(), Math.ceilDiv(bits.length, Byte.SIZE)));
    } else if (type == Type.INT64 || type == Type.DOUBLE) {
      page.asLongBuffer().put(bits);
      return page.position(page.position() + Long.BYTES * bits.length);
    }
    for (long value : bits) {
      page.putInt(Math.toIntExact(value));
    }
    return page;
  }

  private ByteBuffer plainPage(byte[] levels, BlockColumn.Bytes entries, int[] ids) {
    int[] offsets = entries.offsets();
    long room = (long) Integer.BYTES * ids.length;
    for (int id : ids) {
      room += offsets[id + 1] - offsets[id];
    }
    ByteBuffer page = begin(levels, room);
    for (int id : ids) {
      if (type == Type.BYTE_ARRAY) {
        page.putInt(offsets[id + 1] - offsets[id]);
      }
      page.put(entries.data(), offsets[id], offsets[id + 1] - offsets[id]);
    }
    return page;
  }

  private static ByteBuffer pageOfIds(byte[] levels, int[] ids, int entries) {
    int width = Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(entries - 1));
    byte[] runs = packed(ids, width);
    return begin(levels, 1L + runs.length).put((byte) width).put(runs);
  }

  /** Returns a run of so many ones, in Parquet's hybrid of runs and packed bits. */
  private static byte[] repeated(int count) {
    ByteBuffer run = runHeader(count << 1, 1).put((byte) 1);
    return Arrays.copyOf(run.array(), run.position());
  }

  /** Returns the values as one run of packed bits. */
  private static byte[] packed(int[] values, int width) {
    int groups = Math.ceilDiv(values.length, PACKED_AT_ONCE);
    ByteBuffer run = runHeader(groups << 1 | 1, groups * width + Long.BYTES);
    int end = run.position() + groups * width;
    long pending = 0;
    int bits = 0;
    for (int value : values) {
      pending |= (long) value << bits;
      bits += width;
      if (bits >= Integer.SIZE) {
        run.putInt((int) pending);
        pending >>>= Integer.SIZE;
        bits -= Integer.SIZE;
      }
    }
    return Arrays.copyOf(run.putInt((int) pending).array(), end);
  }

  private static ByteBuffer runHeader(int header, int room) {
    ByteBuffer run = ByteBuffer.allocate(Long.BYTES + room).order(ByteOrder.LITTLE_ENDIAN);
    int rest = header;
    for (; rest >= 0x80; rest >>>= 7) {
      run.put((byte) (rest | 0x80));
    }
    return run.put((byte) rest);
  }

  /** Returns the page's header, and then its bytes. */
  private List<byte[]> compressed(PageHeader header, ByteBuffer page) throws IOException {
    byte[] room = new byte[Snappy.maxCompressedLength(page.position())];
    byte[] bytes = Arrays.copyOf(room, Snappy.compress(page.array(), 0, page.position(), room, 0));
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    header
        .setUncompressed_page_size(page.position())
        .setCompressed_page_size(bytes.length)
        .setCrc((int) checksum.getValue());
    ByteArrayOutputStream before = new ByteArrayOutputStream();
    Util.writePageHeader(header, before);
    heldBytes += before.size() + bytes.length;
    uncompressedBytes += before.size() + page.position();
    return List.of(before.toByteArray(), bytes);
  }

  ColumnChunk writeTo(CountingOutputStream out) throws IOException {
    long start = out.getCount();
    int entries = strings == null ? numbers.size() : strings.size();
    if (entries > 0) {
      ByteBuffer page =
          strings == null
              ? putPlain(numbers.toLongArray(), begin(null, (long) Long.BYTES * entries))
              : plainPage(null, strings.build(), RowNumbers.range(0, entries));
      PageHeader header =
          new PageHeader()
              .setType(PageType.DICTIONARY_PAGE)
              .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN));
      for (byte[] bytes : compressed(header, page)) {
        out.write(bytes);
      }
    }
    List<Encoding> encodings =
        entries > 0
            ? List.of(Encoding.RLE, Encoding.PLAIN, Encoding.RLE_DICTIONARY)
            : List.of(Encoding.RLE, Encoding.PLAIN);
    ColumnMetaData chunk =
        new ColumnMetaData(
            type,
            encodings,
            List.of(field.getName()),
            CompressionCodec.SNAPPY,
            rows,
            uncompressedBytes,
            heldBytes,
            out.getCount());
    for (byte[] bytes : pages) {
      out.write(bytes);
    }
    if (entries > 0) {
      chunk.setDictionary_page_offset(start);
    }
    return new ColumnChunk(0).setMeta_data(chunk.setStatistics(bounds.statistics()));
  }
}

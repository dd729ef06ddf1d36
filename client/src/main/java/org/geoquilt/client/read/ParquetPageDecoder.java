package org.geoquilt.client.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;

/**
 * Decodes the pages of a column that is not nested into arrays. Plain values and dictionaries,
 * which nearly all files have, are read here in one loop each, and the library reads other
 * encodings. Damage shows as an exception of any kind. For any threads.
 */
record ParquetPageDecoder(ColumnDescriptor column, CompressionCodecName codec) {
  private static final int INT96_BYTES = 12;

  /** The dictionary is that of the page's chunk, or null if the chunk has none. */
  ParquetPage decode(PageHeader header, byte[] stored, Supplier<ParquetPage> dictionary)
      throws IOException {
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(stored);
      require((int) checksum.getValue() == header.crc, "CRC checksum verification failed");
    }
    if (header.isSetData_page_header_v2()) {
      return decodeSecondVersion(header, stored, dictionary);
    }
    ByteBuffer page =
        littleEndian(ParquetCodecs.unpack(codec, stored, header.uncompressed_page_size));
    if (header.isSetDictionary_page_header()) {
      return plain(page, header.dictionary_page_header.num_values);
    }
    int rows = header.data_page_header.num_values;
    int[] levels = null;
    if (column.getMaxDefinitionLevel() > 0) {
      int length = page.getInt();
      levels = runs(page.slice(page.position(), length), 1, rows);
      page.position(page.position() + length);
    }
    return values(header.data_page_header.encoding.name(), page, rows, levels, dictionary);
  }

  /** Its levels come first, and are never compressed. */
  private ParquetPage decodeSecondVersion(
      PageHeader header, byte[] stored, Supplier<ParquetPage> dictionary) throws IOException {
    DataPageHeaderV2 data = header.data_page_header_v2;
    ByteBuffer ofLevels =
        ByteBuffer.wrap(stored)
            .slice(data.repetition_levels_byte_length, data.definition_levels_byte_length);
    int[] levels = column.getMaxDefinitionLevel() > 0 ? runs(ofLevels, 1, data.num_values) : null;
    int start = data.repetition_levels_byte_length + data.definition_levels_byte_length;
    byte[] values = Arrays.copyOfRange(stored, start, stored.length);
    if (data.is_compressed) {
      values = ParquetCodecs.unpack(codec, values, header.uncompressed_page_size - start);
    }
    return values(data.encoding.name(), littleEndian(values), data.num_values, levels, dictionary);
  }

  /** A level is 1 where a row has a value, and 0 where it is NULL. */
  private ParquetPage values(
      String name, ByteBuffer page, int rows, int[] levels, Supplier<ParquetPage> dictionary)
      throws IOException {
    int count = 0;
    for (int row = 0; levels != null && row < rows; row++) {
      count += levels[row];
    }
    count = levels == null ? rows : count;
    Encoding encoding = Encoding.valueOf(name);
    if (count > 0 && encoding.usesDictionary()) {
      require(dictionary != null, "a page needs a dictionary, and its column has none");
      int width = page.get();
      return pick(dictionary.get(), runs(page.slice(), width, count), levels, rows);
    }
    boolean isBoolean = field().getPrimitiveTypeName() == PrimitiveTypeName.BOOLEAN;
    ParquetPage present =
        count == 0 || (encoding == Encoding.PLAIN && !isBoolean)
            ? plain(page, count)
            : byLibrary(encoding, page, count);
    return count == rows ? present : pick(present, null, levels, rows);
  }

  boolean hasVaryingLengths() {
    return field().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
  }

  private PrimitiveType field() {
    return column.getPrimitiveType();
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
  private ParquetPage plain(ByteBuffer page, int count) throws IOException {
    require(count >= 0 && count <= page.remaining(), "a page is shorter than it claims");
    PrimitiveTypeName type = field().getPrimitiveTypeName();
    if (!isHeldInBytes()) {
      long[] numbers = new long[count];
      if (type == PrimitiveTypeName.INT64 || type == PrimitiveTypeName.DOUBLE) {
        page.asLongBuffer().get(numbers);
      } else {
        int[] words = new int[count];
        page.asIntBuffer().get(words);
        widen(words, type == PrimitiveTypeName.FLOAT, numbers);
      }
      return new ParquetPage(field(), new LongVector(numbers), null);
    }
    int[] starts = new int[count];
    int[] ends = new int[count];
    int fixed = type == PrimitiveTypeName.INT96 ? INT96_BYTES : field().getTypeLength();
    for (int row = 0, at = page.position(); row < count; at = ends[row++]) {
      int length = type == PrimitiveTypeName.BINARY ? page.getInt(at) : fixed;
      starts[row] = type == PrimitiveTypeName.BINARY ? at + Integer.BYTES : at;
      require(length >= 0 && length <= page.limit() - starts[row], "a value exceeds its page");
      ends[row] = starts[row] + length;
    }
    return strings(page.array(), starts, ends);
  }

  private static void widen(int[] words, boolean areFloats, long[] numbers) {
    for (int row = 0; row < words.length; row++) {
      numbers[row] = areFloats ? bitsOf(Float.intBitsToFloat(words[row])) : words[row];
    }
  }

  private ParquetPage byLibrary(Encoding encoding, ByteBuffer page, int count) throws IOException {
    ValuesReader reader = encoding.getValuesReader(column, ValuesType.VALUES);
    reader.initFromPage(count, ByteBufferInputStream.wrap(page.slice()));
    if (isHeldInBytes()) {
      BytesBuilder values = new BytesBuilder(count);
      for (int row = 0; row < count; row++) {
        values.add(reader.readBytes().getBytes());
      }
      BlockColumn.Bytes all = values.build();
      return strings(all.data(), all.offsets(), Arrays.copyOfRange(all.offsets(), 1, count + 1));
    }
    long[] numbers = new long[count];
    for (int row = 0; row < count; row++) {
      numbers[row] =
          switch (field().getPrimitiveTypeName()) {
            case BOOLEAN -> reader.readBoolean() ? 1 : 0;
            case INT32 -> reader.readInteger();
            case FLOAT -> bitsOf(reader.readFloat());
            case DOUBLE -> bitsOf(reader.readDouble());
            default -> reader.readLong();
          };
    }
    return new ParquetPage(field(), new LongVector(numbers), null);
  }

  /** Gives the rows that have a value the entries with these ids, or else one after another. */
  private ParquetPage pick(ParquetPage entries, int[] ids, int[] levels, int rows) {
    int[] places = ids;
    if (ids == null || ids.length < rows) {
      places = new int[rows];
      for (int row = 0, next = 0; row < rows; next += levels[row++]) {
        places[row] = levels[row] == 0 ? -1 : ids == null ? next : ids[next];
      }
    }
    if (entries.numbers() != null) {
      return new ParquetPage(field(), entries.numbers().take(places), null);
    }
    return new ParquetPage(field(), null, entries.strings().take(places));
  }

  /** Reads Parquet's hybrid of runs and bit packing. No number that it returns is negative. */
  private static int[] runs(ByteBuffer in, int width, int count) throws IOException {
    require(width >= 0 && width <= Integer.SIZE, "a page has an invalid width");
    int[] values = new int[count];
    for (int filled = 0, length; filled < count; filled += length) {
      long header = 0;
      for (int shift = 0, next = 0x80; (next & 0x80) != 0; shift += 7) {
        require(shift <= Integer.SIZE, "a run is too long");
        next = in.get();
        header |= (next & 0x7FL) << shift;
      }
      if ((header & 1) == 0) {
        length = (int) Math.min(header >>> 1, count - filled);
        long value = 0;
        for (int shift = 0; shift < width; shift += Byte.SIZE) {
          value |= (in.get() & 0xFFL) << shift;
        }
        require(value >>> Math.min(width, Integer.SIZE - 1) == 0, "a run has an invalid value");
        Arrays.fill(values, filled, filled + length, (int) value);
      } else {
        length = (int) Math.min((header >>> 1) * Byte.SIZE, count - filled);
        require(unpack(in, width, values, filled, filled + length) >= 0, "an id is too large");
      }
    }
    return values;
  }

  /** Returns the union of the numbers' bits. */
  private static int unpack(ByteBuffer in, int width, int[] values, int from, int to) {
    long mask = (1L << width) - 1;
    long bits = 0;
    int have = 0;
    int at = in.position();
    int union = 0;
    for (int row = from; row < to; row++) {
      for (; have < width; have += Byte.SIZE) {
        bits |= (in.get(at++) & 0xFFL) << have;
      }
      values[row] = (int) (bits & mask);
      union |= values[row];
      bits >>>= width;
      have -= width;
    }
    in.position(at);
    return union;
  }

  private boolean isHeldInBytes() {
    return switch (field().getPrimitiveTypeName()) {
      case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> true;
      case BOOLEAN, INT32, INT64, FLOAT, DOUBLE -> false;
    };
  }

  private ParquetPage strings(byte[] bytes, int[] starts, int[] ends) {
    int[] ofRows = starts.length == ends.length ? starts : Arrays.copyOf(starts, ends.length);
    return new ParquetPage(field(), null, new FieldValues.Slices(Type.BYTEA, bytes, ofRows, ends));
  }

  private static long bitsOf(double value) {
    return Double.doubleToRawLongBits(value);
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }
}

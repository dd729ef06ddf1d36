package org.geoquilt.client.read;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Unpacks Parquet's pages without Hadoop, and takes no room on the word of a page's header. */
final class ParquetCodecs implements CompressionCodecFactory {
  private static final long MAX_LZ4_RATIO = 255;
  private static final long MAX_SNAPPY_RATIO = 22;

  /** Returns the so many bytes of a page. */
  static byte[] unpack(CompressionCodecName codec, byte[] packed, int size) throws IOException {
    byte[] bytes = size == 0 ? new byte[0] : new Decompressor(codec).unpacked(packed, size);
    if (bytes.length < size) {
      throw new IOException("a page is shorter than it claims");
    }
    return bytes.length == size ? bytes : Arrays.copyOf(bytes, size);
  }

  private record Decompressor(CompressionCodecName codec) implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int size) throws IOException {
      return BytesInput.from(unpack(codec, page.toInputStream().readAllBytes(), size));
    }

    private byte[] unpacked(byte[] packed, int size) throws IOException {
      InputStream stream = new ByteArrayInputStream(packed);
      return switch (codec) {
        case UNCOMPRESSED -> packed;
        case GZIP -> first(size, new GZIPInputStream(stream));
        case ZSTD -> first(size, new ZstdInputStream(stream));
        case SNAPPY -> fromSnappy(packed);
        case BROTLI -> first(size, new BrotliInputStream(stream));
        case LZ4_RAW, LZ4 -> fromLz4(packed, size);
        case LZO -> throw new IOException("it is compressed with LZO; use Snappy or Zstandard");
      };
    }

    private static byte[] first(int count, InputStream unpacked) throws IOException {
      try (unpacked) {
        return unpacked.readNBytes(count);
      }
    }

    /** The older of the two codecs has Hadoop's frames, or with some writers one bare block. */
    private byte[] fromLz4(byte[] packed, int size) throws IOException {
      if (size > MAX_LZ4_RATIO * packed.length) {
        throw new IOException("a page is shorter than it claims");
      }
      LZ4SafeDecompressor blocks = LZ4Factory.safeInstance().safeDecompressor();
      if (codec == CompressionCodecName.LZ4_RAW || !hasHadoopFrames(packed)) {
        return blocks.decompress(packed, size);
      }
      byte[] unpacked = new byte[size];
      int filled = 0;
      for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
        int length = (int) in.getLong();
        filled += blocks.decompress(packed, in.position(), length, unpacked, filled);
        in.position(in.position() + length);
      }
      return Arrays.copyOf(unpacked, filled);
    }

    /** Each frame starts with its unpacked and its packed size, and the last ends with the page. */
    private static boolean hasHadoopFrames(byte[] packed) {
      long at = 0;
      while (at + Long.BYTES <= packed.length) {
        at +=
            Long.BYTES
                + Integer.toUnsignedLong(ByteBuffer.wrap(packed).getInt((int) at + Integer.BYTES));
      }
      return at == packed.length;
    }

    private static byte[] fromSnappy(byte[] packed) throws IOException {
      int size = Snappy.uncompressedLength(packed);
      if (size < 0 || size > MAX_SNAPPY_RATIO * packed.length) {
        throw new IOException("a page is not valid Snappy");
      }
      return Snappy.uncompress(packed);
    }

    @Override
    public void decompress(ByteBuffer page, int packedSize, ByteBuffer into, int size) {
      throw new UnsupportedOperationException("pages are read on the heap");
    }

    @Override
    public void release() {}
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
    return new Decompressor(codec);
  }

  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codec) {
    throw new UnsupportedOperationException("these codecs only read");
  }

  @Override
  public void release() {}
}

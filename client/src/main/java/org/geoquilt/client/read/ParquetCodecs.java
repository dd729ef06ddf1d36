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

  private record Decompressor(CompressionCodecName codec) implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int size) throws IOException {
      if (size == 0) {
        return BytesInput.empty();
      }
      try (InputStream unpacked = open(page.toInputStream(), size)) {
        byte[] bytes = unpacked.readNBytes(size);
        if (bytes.length < size) {
          throw new IOException("a page is shorter than it claims");
        }
        return BytesInput.from(bytes);
      }
    }

    private InputStream open(InputStream packed, int size) throws IOException {
      return switch (codec) {
        case UNCOMPRESSED -> packed;
        case GZIP -> new GZIPInputStream(packed);
        case ZSTD -> new ZstdInputStream(packed);
        case SNAPPY -> new ByteArrayInputStream(fromSnappy(packed.readAllBytes()));
        case BROTLI -> new BrotliInputStream(packed);
        case LZ4_RAW, LZ4 -> new ByteArrayInputStream(fromLz4(packed.readAllBytes(), size));
        case LZO -> throw new IOException("it is compressed with LZO; use Snappy or Zstandard");
      };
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
      if (!Snappy.isValidCompressedBuffer(packed)) {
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

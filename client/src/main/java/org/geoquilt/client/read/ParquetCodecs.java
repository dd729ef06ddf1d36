package org.geoquilt.client.read;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.xerial.snappy.Snappy;

/** Unpacks Parquet's pages without Hadoop, and takes no room on the word of a page's header. */
final class ParquetCodecs implements CompressionCodecFactory {
  private record Decompressor(CompressionCodecName codec) implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int size) throws IOException {
      try (InputStream unpacked = open(page.toInputStream())) {
        byte[] bytes = unpacked.readNBytes(size);
        if (bytes.length < size) {
          throw new IOException("a page is shorter than it claims");
        }
        return BytesInput.from(bytes);
      }
    }

    private InputStream open(InputStream packed) throws IOException {
      return switch (codec) {
        case UNCOMPRESSED -> packed;
        case GZIP -> new GZIPInputStream(packed);
        case ZSTD -> new ZstdInputStream(packed);
        case SNAPPY -> new ByteArrayInputStream(fromSnappy(packed.readAllBytes()));
        default -> throw new IOException("use Snappy, Zstandard or gzip, and not " + codec);
      };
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

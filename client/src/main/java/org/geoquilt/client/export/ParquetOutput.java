package org.geoquilt.client.export;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.DelegatingWriteSupport;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.geoquilt.export.RowWriter;

/** Parquet with Snappy, in row groups small enough to hold in memory. */
final class ParquetOutput implements RowWriter {
  private static final long ROW_GROUP_BYTES = 64 << 20;

  private final ParquetRows rows;
  private final OutputStream out;
  private final ParquetWriter<List<Object>> writer;

  /** Once the rows are written, this holds back the end of the file. Until then it is null. */
  private ByteArrayOutputStream end;

  ParquetOutput(ParquetRows rows, OutputStream out) throws IOException {
    this.rows = rows;
    this.out = out;
    WriteSupport<List<Object>> holdingBackTheEnd =
        new DelegatingWriteSupport<>(rows) {
          @Override
          public FinalizedWriteContext finalizeWrite() {
            end = new ByteArrayOutputStream();
            return super.finalizeWrite();
          }
        };
    writer =
        new Builder(new Stream(() -> end == null ? out : end), holdingBackTheEnd)
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withRowGroupSize(ROW_GROUP_BYTES)
            .build();
  }

  @Override
  public void row(List<Object> values) throws IOException {
    writer.write(values);
  }

  @Override
  public void finish() throws IOException {
    writer.close();
    ParquetFooter.writeWithTypes(end.toByteArray(), rows.lateTypes(), out);
  }

  private static final class Builder extends ParquetWriter.Builder<List<Object>, Builder> {
    private final WriteSupport<List<Object>> rows;

    Builder(OutputFile file, WriteSupport<List<Object>> rows) {
      super(file);
      this.rows = rows;
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation")
    protected WriteSupport<List<Object>> getWriteSupport(Configuration unused) {
      return rows;
    }
  }

  /** A stream as the library wants it. */
  private record Stream(Supplier<OutputStream> target) implements OutputFile {
    @Override
    public PositionOutputStream create(long blockSize) {
      return new PositionOutputStream() {
        private long position;

        @Override
        public long getPos() {
          return position;
        }

        @Override
        public void write(int value) throws IOException {
          target.get().write(value);
          position++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          target.get().write(bytes, offset, length);
          position += length;
        }
      };
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSize) {
      return create(blockSize);
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}

package org.geoquilt.files.read;

import com.google.common.base.Throwables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** The records of a Parquet file, one after another. Any damage is an IOException. */
final class ParquetRecords implements Closeable {
  private final long fileBytes;
  private final ParquetFileReader file;
  private final MessageType schema;
  private RecordReader<Group> group;
  private long leftInGroup;

  ParquetRecords(Path path) throws IOException {
    fileBytes = Files.size(path);
    ParquetReadOptions options =
        ParquetReadOptions.builder(new PlainParquetConfiguration())
            .withCodecFactory(new ParquetCodecs())
            .usePageChecksumVerification(true)
            .build();
    file = guarded(() -> ParquetFileReader.open(new LocalInputFile(path), options));
    schema = file.getFileMetaData().getSchema();
  }

  Optional<String> metadata(String key) {
    return Optional.ofNullable(file.getFileMetaData().getKeyValueMetaData().get(key));
  }

  List<Type> fields() {
    return schema.getFields();
  }

  boolean hasNext() throws IOException {
    return leftInGroup > 0 || guarded(this::openNextGroup);
  }

  <T> T next(Function<Group, T> conversion) throws IOException {
    leftInGroup--;
    return guarded(() -> conversion.apply(group.read()));
  }

  private boolean openNextGroup() throws IOException {
    if (group == null) {
      requireChunksToFit();
    }
    PageReadStore pages = file.readNextRowGroup();
    if (pages != null) {
      group =
          new ColumnIOFactory(file.getFileMetaData().getCreatedBy())
              .getColumnIO(schema)
              .getRecordReader(pages, new GroupRecordConverter(schema));
      leftInGroup = pages.getRowCount();
    }
    return pages != null;
  }

  /** The library makes room for a chunk before it reads any of it. */
  private void requireChunksToFit() throws IOException {
    long left = fileBytes;
    for (BlockMetaData rows : file.getRowGroups()) {
      for (ColumnChunkMetaData chunk : rows.getColumns()) {
        if (rows.getRowCount() < 0 || chunk.getTotalSize() < 0 || chunk.getTotalSize() > left) {
          throw new IOException("its footer does not fit the rest");
        }
        left -= chunk.getTotalSize();
      }
    }
  }

  /**
   * The library believes the counts and the nesting that a file claims, and fails in any way when
   * they are wrong. This process only reads the file, so even a refused allocation harms nothing.
   */
  private static <T> T guarded(Callable<T> read) throws IOException {
    try {
      return read.call();
    } catch (Exception | OutOfMemoryError | StackOverflowError e) {
      throw new IOException("it cannot be read: " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

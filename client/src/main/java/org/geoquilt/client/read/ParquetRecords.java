package org.geoquilt.client.read;

import com.google.common.base.Throwables;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * An open Parquet file: its footer, its chunks and its records. No two of its fields have one name;
 * see {@link ParquetFooter}. Any damage is an IOException.
 */
final class ParquetRecords implements Closeable {
  private final LocalInputFile input;
  private final ParquetFileReader file;
  private final MessageType schema;
  private final List<String> names;
  private final FileChannel bytes;

  ParquetRecords(Path path) throws IOException {
    input = new LocalInputFile(path);
    ParquetReadOptions options =
        ParquetReadOptions.builder(new PlainParquetConfiguration())
            .withCodecFactory(new ParquetCodecs())
            .usePageChecksumVerification(true)
            .build();
    SeekableInputStream in = input.newStream();
    try {
      ParquetFooter footer = guarded(() -> ParquetFooter.read(in, input.getLength(), options));
      names = footer.names();
      file = guarded(() -> ParquetFileReader.open(input, footer.metadata(), options, in));
    } catch (IOException failure) {
      in.close();
      throw failure;
    }
    schema = file.getFileMetaData().getSchema();
    bytes = FileChannel.open(path);
  }

  Optional<String> metadata(String key) {
    return Optional.ofNullable(file.getFileMetaData().getKeyValueMetaData().get(key));
  }

  List<Type> fields() {
    return schema.getFields();
  }

  /** Returns the names that the file itself gives the {@link #fields}, which may repeat. */
  List<String> names() {
    return names;
  }

  long rows() {
    return file.getRecordCount();
  }

  List<BlockMetaData> groups() {
    return file.getRowGroups();
  }

  String writer() {
    return file.getFileMetaData().getCreatedBy();
  }

  /** Returns the pages of a field that is not nested. */
  ParquetChunk chunk(BlockMetaData group, String field) throws IOException {
    ColumnPath path = ColumnPath.get(field);
    for (ColumnChunkMetaData chunk : group.getColumns()) {
      if (chunk.getPath().equals(path) && chunk.getValueCount() == group.getRowCount()) {
        return new ParquetChunk(bytes, schema.getColumnDescription(path.toArray()), chunk);
      }
    }
    throw new IOException("a group lacks values of " + field);
  }

  /** Returns the records of a row group, with these fields alone. */
  RecordReader<Group> records(int group, List<Type> fields) throws IOException {
    MessageType wanted = new MessageType(schema.getName(), fields);
    return new ColumnIOFactory(writer())
        .getColumnIO(wanted)
        .getRecordReader(pages(group, wanted), new GroupRecordConverter(wanted));
  }

  /** Returns the values of one column of a row group, at any depth, without their records. */
  ColumnReader values(int group, ColumnPath column) throws IOException {
    String[] path = column.toArray();
    MessageType wanted = new MessageType(schema.getName(), only(schema, path, 0));
    return new ColumnReadStoreImpl(
            pages(group, wanted),
            new GroupRecordConverter(wanted).getRootConverter(),
            wanted,
            writer())
        .getColumnReader(wanted.getColumnDescription(path));
  }

  /** Returns the member that the path names at this depth, without what the path leaves aside. */
  private static Type only(GroupType parent, String[] path, int depth) {
    Type member = parent.getType(path[depth]);
    return member.isPrimitive()
        ? member
        : member.asGroupType().withNewFields(only(member.asGroupType(), path, depth + 1));
  }

  private PageReadStore pages(int group, MessageType wanted) throws IOException {
    requirePiecesToFit(chunksOf(groups().get(group), wanted.getFields()));
    file.setRequestedSchema(wanted);
    return new FilledPages(file.readRowGroup(group));
  }

  static List<ColumnChunkMetaData> chunksOf(BlockMetaData group, List<Type> fields) {
    Set<String> names = fields.stream().map(Type::getName).collect(Collectors.toSet());
    return group.getColumns().stream()
        .filter(chunk -> names.contains(chunk.getPath().toArray()[0]))
        .toList();
  }

  /** Leaves out pages without values, which the format allows and the library's reader does not. */
  private record FilledPages(PageReadStore all) implements PageReadStore {
    @Override
    public long getRowCount() {
      return all.getRowCount();
    }

    @Override
    public PageReader getPageReader(ColumnDescriptor column) {
      PageReader pages = all.getPageReader(column);
      return new PageReader() {
        @Override
        public DictionaryPage readDictionaryPage() {
          return pages.readDictionaryPage();
        }

        @Override
        public long getTotalValueCount() {
          return pages.getTotalValueCount();
        }

        @Override
        public DataPage readPage() {
          DataPage page = pages.readPage();
          while (page != null && page.getValueCount() == 0) {
            page = pages.readPage();
          }
          return page;
        }
      };
    }
  }

  /** The library makes room for a chunk or a page before it reads any of it. */
  private void requirePiecesToFit(List<ColumnChunkMetaData> chunks) throws IOException {
    long left = input.getLength();
    try (SeekableInputStream in = input.newStream()) {
      for (ColumnChunkMetaData chunk : chunks) {
        left -= requireWithin(chunk.getTotalSize(), left);
        requirePagesToFit(chunk, in);
      }
    }
  }

  private void requirePagesToFit(ColumnChunkMetaData chunk, SeekableInputStream in)
      throws IOException {
    long length = input.getLength();
    in.seek(chunk.getStartingPos());
    for (long values = 0; values < chunk.getValueCount(); ) {
      PageHeader page = Util.readPageHeader(in);
      in.seek(in.getPos() + requireWithin(page.compressed_page_size, length));
      values +=
          switch (page.type) {
            case DATA_PAGE -> page.data_page_header.num_values;
            case DATA_PAGE_V2 -> page.data_page_header_v2.num_values;
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
          };
    }
  }

  static long requireWithin(long size, long room) throws IOException {
    if (size < 0 || size > room) {
      throw new IOException("a piece claims to be larger than the file");
    }
    return size;
  }

  /**
   * The library believes the counts and the nesting that a file claims, and fails in any way when
   * they are wrong. This process only reads the file, so even a refused allocation harms nothing.
   */
  static <T> T guarded(Callable<T> read) throws IOException {
    try {
      return read.call();
    } catch (Exception | OutOfMemoryError | StackOverflowError e) {
      throw new IOException("it cannot be read: " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  /** Does the same where no checked exception can be thrown. */
  static <T> T unchecked(Callable<T> read) {
    try {
      return guarded(read);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (bytes) {
      file.close();
    }
  }
}

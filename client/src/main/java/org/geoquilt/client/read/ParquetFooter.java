package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.SeekableInputStream;

/**
 * A Parquet file's footer, in which every name stands for one position. The format ties a row
 * group's chunks to the schema by their order, and Arrow writes several fields of one name after a
 * join. The library finds everything by name, so it is shown {@link DistinctNames} at every level,
 * and each chunk gets the path of the column at its position.
 *
 * @param names those that the file itself gives its outermost fields
 */
record ParquetFooter(ParquetMetadata metadata, List<String> names) {
  private static final String MAGIC = "PAR1";

  /** The footer's length and the magic number end the file. */
  private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length();

  private record Field(SchemaElement element, List<Field> members) {
    static Field read(Iterator<SchemaElement> elements) {
      Field field = new Field(elements.next(), new ArrayList<>());
      for (int left = field.isColumn() ? 0 : field.element.num_children; left > 0; left--) {
        field.members.add(read(elements));
      }
      return field;
    }

    boolean isColumn() {
      return element.isSetType() && element.num_children == 0;
    }

    List<String> memberNames() {
      return List.copyOf(Lists.transform(members, member -> member.element.name));
    }

    void makeNamesDistinct() {
      List<String> distinct = DistinctNames.of(memberNames());
      for (int at = 0; at < members.size(); at++) {
        members.get(at).element.name = distinct.get(at);
        members.get(at).makeNamesDistinct();
      }
    }

    /** Returns the paths of the columns below this field, whose own path is given. */
    Stream<List<String>> columnPaths(List<String> path) {
      return isColumn()
          ? Stream.of(path)
          : members.stream()
              .flatMap(
                  member ->
                      member.columnPaths(
                          Stream.concat(path.stream(), Stream.of(member.element.name)).toList()));
    }
  }

  static ParquetFooter read(SeekableInputStream in, long length, ParquetReadOptions options)
      throws IOException {
    FileMetaData stored = Util.readFileMetaData(new ByteArrayInputStream(bytes(in, length)));
    Field root = Field.read(stored.schema.iterator());
    List<String> names = root.memberNames();
    List<List<String>> given = root.columnPaths(List.of()).toList();
    root.makeNamesDistinct();
    List<List<String>> distinct = root.columnPaths(List.of()).toList();
    Set<List<String>> known = Set.copyOf(given);
    stored.row_groups.removeIf(group -> group.num_rows == 0);
    for (RowGroup group : stored.row_groups) {
      if (group.columns.size() != given.size()) {
        throw new IOException("a group has more or fewer columns than the schema");
      }
      for (int at = 0; at < given.size(); at++) {
        ColumnMetaData chunk = group.columns.get(at).meta_data;
        if (!chunk.path_in_schema.equals(given.get(at)) && known.contains(chunk.path_in_schema)) {
          throw new IOException("a group has its columns in another order than the schema");
        }
        chunk.path_in_schema = distinct.get(at);
      }
    }
    return new ParquetFooter(
        new ParquetMetadataConverter(options).fromParquetMetadata(stored), names);
  }

  private static byte[] bytes(SeekableInputStream in, long length) throws IOException {
    byte[] tail = new byte[TAIL_BYTES];
    if (length >= TAIL_BYTES) {
      in.seek(length - TAIL_BYTES);
      in.readFully(tail);
    }
    if (!new String(tail, Integer.BYTES, MAGIC.length(), US_ASCII).equals(MAGIC)) {
      throw new IOException("it is cut short or encrypted, or is not a Parquet file");
    }
    int size = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt();
    byte[] footer = new byte[(int) ParquetRecords.requireWithin(size, length - TAIL_BYTES)];
    in.seek(length - TAIL_BYTES - size);
    in.readFully(footer);
    return footer;
  }
}

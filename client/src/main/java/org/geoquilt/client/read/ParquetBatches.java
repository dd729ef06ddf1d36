package org.geoquilt.client.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.parquet.CorruptDeltaByteArrays;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.Type;
import org.geoquilt.data.vector.Batch;

/**
 * Cuts the rows of a Parquet file into batches that any thread can decode. A batch lies in one page
 * of each flat column. The library assembles the nested fields, on the thread that cuts.
 */
final class ParquetBatches {
  private static final int BATCH_BYTES = 1 << 20;

  /** The library's objects for a nested value take about so many times its bytes. */
  private static final int GROWTH_OF_RECORDS = 16;

  /**
   * Some rows.
   *
   * @param first the number of rows before them in the file
   * @param places for each field where its values lie, or null if they are in the records
   */
  record Rows(
      long first, int size, long bytes, List<ParquetChunk.Place> places, List<Group> records) {
    /** Returns what {@link ParquetValues#value} would. */
    Object value(int row, int field, String name) {
      ParquetChunk.Place place = places.get(field);
      return place == null
          ? ParquetValues.value(records.get(row), records.get(row).getType().getFieldIndex(name))
          : place.page().get().value(place.row() + row);
    }

    FieldValues values(int field) {
      ParquetChunk.Place place = places.get(field);
      return place == null
          ? new FieldValues.ByRow()
          : place.page().get().slice(place.row(), place.row() + size);
    }
  }

  private final ParquetRecords file;
  private final List<Type> fields;
  private final List<Type> assembled;
  private final IntPredicate isWanted;
  private final List<ParquetChunk> chunks = new ArrayList<>();
  private RecordReader<Group> records;
  private double bytesOfRecord;
  private int nextGroup;
  private long nextRow;
  private long leftInGroup;

  /** It passes over the row groups whose numbers are not wanted. */
  ParquetBatches(ParquetRecords file, List<Type> fields, IntPredicate isWanted) {
    this.file = file;
    this.fields = fields;
    this.isWanted = isWanted;
    Set<String> unusual = new HashSet<>();
    for (BlockMetaData group : file.groups()) {
      for (ColumnChunkMetaData chunk : group.getColumns()) {
        if (isUnusual(chunk)) {
          unusual.add(chunk.getPath().toArray()[0]);
        }
      }
    }
    assembled =
        fields.stream()
            .filter(
                field ->
                    !field.isPrimitive()
                        || field.isRepetition(Type.Repetition.REPEATED)
                        || unusual.contains(field.getName()))
            .toList();
  }

  /** Very old writers packed levels without runs, or let a page depend on the one before it. */
  @SuppressWarnings("deprecation")
  private boolean isUnusual(ColumnChunkMetaData chunk) {
    Set<Encoding> encodings = chunk.getEncodings();
    boolean hasOldLevels =
        encodings.contains(Encoding.BIT_PACKED)
            && !encodings.contains(Encoding.RLE)
            && !chunk.getPrimitiveType().isRepetition(Type.Repetition.REQUIRED);
    return hasOldLevels
        || (encodings.contains(Encoding.DELTA_BYTE_ARRAY)
            && CorruptDeltaByteArrays.requiresSequentialReads(
                file.writer(), Encoding.DELTA_BYTE_ARRAY));
  }

  /** Returns the next rows, or null after the last. */
  Rows next() throws IOException {
    return ParquetRecords.guarded(this::cut);
  }

  /** Whether the rows so far share no page with those to come. */
  boolean isAtEndOfGroup() {
    return leftInGroup == 0;
  }

  private Rows cut() throws IOException {
    while (leftInGroup == 0) {
      if (nextGroup == file.groups().size()) {
        return null;
      }
      open(nextGroup++);
    }
    long size = Math.min(leftInGroup, Batch.TARGET_ROWS);
    double bytesOfRow = 1 + bytesOfRecord;
    for (ParquetChunk chunk : chunks) {
      if (chunk != null) {
        size = Math.min(size, chunk.rowsInPage());
        bytesOfRow += chunk.bytesOfRow();
      }
    }
    int count = Math.clamp((long) (BATCH_BYTES / bytesOfRow), 1, (int) size);
    List<ParquetChunk.Place> places = new ArrayList<>();
    chunks.forEach(chunk -> places.add(chunk == null ? null : chunk.take(count)));
    List<Group> read = new ArrayList<>();
    for (int row = 0; records != null && row < count; row++) {
      read.add(records.read());
    }
    leftInGroup -= count;
    nextRow += count;
    if (leftInGroup == 0
        && chunks.stream().anyMatch(each -> each != null && !each.isAtEndOfPage())) {
      throw new IOException("a column has more values than its group has rows");
    }
    return new Rows(nextRow - count, count, (long) (count * bytesOfRow), places, read);
  }

  private void open(int number) throws IOException {
    BlockMetaData group = file.groups().get(number);
    long rows = ParquetRecords.requireWithin(group.getRowCount(), Long.MAX_VALUE);
    if (rows == 0 || !isWanted.test(number)) {
      nextRow += rows;
      return;
    }
    leftInGroup = rows;
    chunks.clear();
    for (Type field : fields) {
      chunks.add(assembled.contains(field) ? null : file.chunk(group, field.getName()));
    }
    records = assembled.isEmpty() ? null : file.records(number, assembled);
    bytesOfRecord =
        ParquetRecords.chunksOf(group, assembled).stream()
                .mapToDouble(
                    chunk -> Math.max(chunk.getTotalUncompressedSize(), 4 * chunk.getValueCount()))
                .sum()
            * GROWTH_OF_RECORDS
            / rows;
  }
}

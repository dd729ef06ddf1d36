package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentMergerTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("note", Type.TEXT), new Column("geom", Type.GEOMETRY));
  private static final int ROWS = 30_000;

  @TempDir private Path directory;

  /** The stretch is how many neighbouring rows lie in one source. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100, 7000})
  void testEachRowThatIsNotDeletedComesOnce(int stretch) throws IOException {
    LongPredicate isDeleted = id -> id % 4999 == 0;
    List<SegmentFile> sources =
        List.of(
            segment(id -> id / stretch % 2 == 0),
            segment(id -> id / stretch % 2 == 1),
            segment(id -> id % 6007 == 0));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.write(
        PartIdentity.outsideAnyCluster(1),
        KeyRanges.ALL,
        sources,
        List.of(segment(isDeleted)),
        scratch(),
        out,
        () -> {});
    assertThat(rows(open(out))).isEqualTo(rows(segment(isDeleted.negate()))).contains("12 note 12");
  }

  private Volume scratch() {
    return Volume.of(directory);
  }

  private SegmentFile segment(LongPredicate takes) {
    long[] ids = LongStream.range(0, ROWS).filter(takes).toArray();
    List<Object[]> rows =
        Arrays.stream(ids)
            .mapToObj(id -> new Object[] {"note " + id, Geometries.point(id / 1000.0, 0, 0)})
            .toList();
    SegmentSchema schema = SegmentSchema.of(COLUMNS);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (PartSorter sorter = new PartSorter(1, schema, scratch(), new Sampler(1))) {
      sorter.append(Batch.ofRows(schema.types(), rows), ids);
      sorter.finish();
      sorter.writeSegment(KeyRanges.ALL, out);
    }
    return open(out);
  }

  private static SegmentFile open(ByteArrayOutputStream out) {
    return new SegmentFile(MemorySegment.ofArray(out.toByteArray()), "test");
  }

  private static List<String> rows(SegmentFile file) {
    Blobs notes = file.fields().blob(SegmentFields.objects(0));
    return IntStream.range(0, file.rows())
        .mapToObj(
            row ->
                file.rowId(row)
                    + " "
                    + StandardCharsets.UTF_8.decode(notes.get(row).asByteBuffer()))
        .toList();
  }
}

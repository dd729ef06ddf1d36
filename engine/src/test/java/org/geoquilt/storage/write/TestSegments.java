package org.geoquilt.storage.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentStore;
import org.locationtech.jts.geom.Geometry;

/** Builds segments in memory, for tests of the layers that read them. */
public final class TestSegments {
  private static final Volume SCRATCH = Volume.of(Path.of(System.getProperty("java.io.tmpdir")));

  private final long part;
  private final SegmentFile whole;

  /** A part whose rows have these ids and lie as these presences say. */
  public TestSegments(
      long part, SegmentSchema schema, Batch rows, long[] rowIds, List<Presence> presences) {
    this.part = part;
    RowBuffer buffer = new RowBuffer(schema);
    for (int row = 0; row < rows.size(); row++) {
      Object geometry = schema.tiled() < 0 ? null : rows.column(schema.tiled()).get(row);
      buffer.addRow(rowIds[row], presences.get(row), (Geometry) geometry);
    }
    buffer.addColumns(rows);
    whole =
        (SegmentFile)
            build(out -> buffer.writeSorted(PartIdentity.outsideAnyCluster(part), out, () -> {}));
  }

  /** A part of tombstones. */
  public static TestSegments tombstones(long part, long[] rowIds, List<Presence> presences) {
    Batch noColumns = new Batch(rowIds.length, List.of());
    return new TestSegments(part, SegmentSchema.TOMBSTONES, noColumns, rowIds, presences);
  }

  public long id() {
    return part;
  }

  /** What a worker with these ranges would hold of the part. */
  public Segment covering(KeyRanges coverage) {
    return build(out -> writeTo(coverage, out));
  }

  public void writeTo(KeyRanges coverage, OutputStream out) throws IOException {
    SegmentMerger.write(
        PartIdentity.outsideAnyCluster(part),
        coverage,
        List.of(whole),
        List.of(),
        SCRATCH,
        out,
        () -> {});
  }

  /** The segment whose file this content is. */
  public static Segment build(SegmentStore.Content content) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      content.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SegmentFile(MemorySegment.ofArray(out.toByteArray()), "in memory");
  }
}

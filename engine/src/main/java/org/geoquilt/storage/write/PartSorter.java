package org.geoquilt.storage.write;

import java.io.OutputStream;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.locationtech.jts.geom.Geometry;

/**
 * An external merge sort: one part's rows on their way to the workers, in bounded memory: whenever
 * the buffer is full it is sorted into a <em>run</em>, which is one of its {@link SortedRuns}. A
 * worker's segment is the runs, merged within its ranges.
 *
 * <p>One thread adds rows and calls {@link #finish}; after that any number may write segments.
 */
public final class PartSorter implements AutoCloseable {
  /** Row ids are the part's id, and then this many bits that count its rows. */
  private static final int ORDINAL_BITS = 28;

  /** More runs than this would have to be merged more than twice. */
  private static final int MAX_RUNS = 256;

  /** Learns of each row as it is added, to weigh it. */
  public interface Observer {
    void added(Geometry geometry, Presence presence);
  }

  private final PartIdentity part;
  private final SegmentSchema schema;
  private final Observer observer;

  private final SortedRuns runs;
  private final FootprintBuilder footprint = new FootprintBuilder();
  private RowBuffer buffer;
  private GeometrySummary summary = GeometrySummary.NONE;
  private long rows;
  private int flushes;
  private volatile SqlException damage;

  /** For a part that no catalog will list. */
  public PartSorter(long part, SegmentSchema schema, Volume scratch, Observer observer) {
    this(PartIdentity.outsideAnyCluster(part), schema, scratch, observer);
  }

  public PartSorter(PartIdentity part, SegmentSchema schema, Volume scratch, Observer observer) {
    this.part = part;
    this.schema = schema;
    this.observer = observer;
    runs = new SortedRuns(part, KeyRanges.ALL, scratch);
    buffer = new RowBuffer(schema);
  }

  /** Adds rows with all the table's columns, and gives them ids. */
  public void append(Batch batch) {
    Vector geometries = schema.tiled() < 0 ? null : batch.column(schema.tiled()).flat();
    for (int row = 0; row < batch.size(); row++) {
      Geometry geometry = geometries == null ? null : (Geometry) geometries.get(row);
      long rowId = Math.multiplyExact(part.id(), 1L << ORDINAL_BITS) + rows;
      Presence presence = Presence.of(geometry, rowId);
      add(rowId, presence, geometry);
      summarize(geometry, presence);
      observer.added(geometry, presence);
    }
    buffer.addColumns(batch);
  }

  /** Adds tombstones for rows that are given as an id and, if they have one, a tiled geometry. */
  public void appendTombstones(Batch batch) {
    for (int row = 0; row < batch.size(); row++) {
      long rowId = (Long) batch.column(0).get(row);
      Geometry geometry = batch.columns().size() > 1 ? (Geometry) batch.column(1).get(row) : null;
      add(rowId, withoutEdges(Presence.of(geometry, rowId)), null);
    }
  }

  private static Presence withoutEdges(Presence presence) {
    List<Fragment> cells =
        presence.fragments().stream()
            .map(each -> new Fragment(each.cell(), 0, false, new double[0], new int[0]))
            .toList();
    return new Presence(
        presence.form(), presence.homeKey(), presence.box(), cells, presence.footprint());
  }

  private void add(long rowId, Presence presence, Geometry geometry) {
    buffer.addRow(rowId, presence, geometry);
    footprint.add(presence);
    rows++;
  }

  private void summarize(Geometry geometry, Presence presence) {
    boolean nothingNew =
        presence.form() == SpatialForm.POINT
            && summary.hasPoints()
            && summary.extent().contains(presence.box())
            && summary.srids().contains(geometry.getSRID());
    if (!nothingNew) {
      summary = summary.merge(GeometrySummary.of(geometry, presence));
    }
  }

  /** Whether another batch should start another part. */
  public boolean isFull(Batch next) {
    return flushes >= MAX_RUNS || rows + next.size() > 1L << ORDINAL_BITS;
  }

  /** The heap that {@link #flush} would free. */
  public long heapBytes() {
    return buffer.heapBytes();
  }

  /** Sorts the buffered rows into a run. */
  public void flush() {
    if (buffer.rows() == 0) {
      return;
    }
    runs.add(out -> buffer.writeSorted(part, out), () -> {});
    flushes++;
    buffer = new RowBuffer(schema);
  }

  /** Ends the adding of rows, and returns their footprint. */
  public KeyRanges finish() {
    flush();
    runs.finish(() -> {});
    return footprint.ranges();
  }

  public long part() {
    return part.id();
  }

  public long nonce() {
    return part.nonce();
  }

  public long rows() {
    return rows;
  }

  public GeometrySummary summary() {
    return summary;
  }

  /** Writes the segment of this part for some ranges. The bytes count only if this returns. */
  public void writeSegment(KeyRanges coverage, OutputStream out) {
    try {
      runs.merge(part, coverage, out, () -> {});
    } catch (SqlException e) {
      if (e.state() == SqlState.DATA_CORRUPTED && !runs.isIntact()) {
        damage = e;
      }
      throw e;
    }
  }

  /** Throws if a run was found damaged. Its rows are nowhere else, so no retry can help. */
  public void requireIntact() {
    if (damage != null) {
      throw damage;
    }
  }

  /** Frees the runs. */
  @Override
  public void close() {
    runs.close();
  }
}

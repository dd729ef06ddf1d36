package org.geoquilt.storage.write;

import com.google.common.base.Throwables;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.plan.Scan;
import org.geoquilt.runtime.SpareCores;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.tiling.sampling.Sampler;
import org.locationtech.jts.geom.Geometry;

/**
 * An external merge sort: one part's rows on their way to the workers, in bounded memory: whenever
 * the buffer is full it is sorted into a <em>run</em>, which is one of its {@link SortedRuns}. A
 * worker's segment is the runs, merged within its ranges.
 *
 * <p>One thread adds rows and calls {@link #finish}; after that any number may write segments.
 */
public final class PartSorter implements AutoCloseable {
  /** A part numbers its rows in at most so many bits; see {@link RowIdSpace}. */
  public static final int ORDINAL_BITS = 28;

  /** More runs than this would have to be merged more than twice. */
  private static final int MAX_RUNS = 256;

  /** The shapes of a batch are placed in so many slices, on spare cores. */
  private static final int SLICES = 8;

  private static final Executor SORTING_THREADS =
      work -> Thread.ofPlatform().daemon().name("sort").start(work);

  private final PartIdentity part;
  private final SegmentSchema schema;
  private final Supplier<Sampler> sampler;

  private final SortedRuns runs;
  private final PartFacts.Collector facts = new PartFacts.Collector();
  private RowBuffer buffer;
  private int flushes;

  /** It completes when all that was left to other threads has ended. */
  private volatile CompletableFuture<Void> sorting = CompletableFuture.completedFuture(null);

  private volatile SqlException damage;

  /** For a part that no catalog will list. */
  public PartSorter(long part, SegmentSchema schema, Volume scratch, Sampler sampler) {
    this(PartIdentity.outsideAnyCluster(part), schema, scratch, RunHeap.NONE, () -> sampler);
  }

  /** Each row is shown to the sampler that the supplier gives as the row is added. */
  public PartSorter(
      PartIdentity part,
      SegmentSchema schema,
      Volume scratch,
      RunHeap heap,
      Supplier<Sampler> sampler) {
    this.part = part;
    this.schema = schema;
    this.sampler = sampler;
    runs = new SortedRuns(part, KeyRanges.ALL, scratch, heap);
    buffer = new RowBuffer(schema);
  }

  /** Returns the id that {@link #append(Batch)} will give the next row. */
  public long nextRowId() {
    return RowIdSpace.first(part.id()) + rows();
  }

  /** Adds rows with all the table's columns, and gives them ids. */
  public void append(Batch batch) {
    long first = nextRowId();
    long[] rowIds = new long[batch.size()];
    Arrays.setAll(rowIds, row -> first + row);
    append(batch, rowIds);
  }

  /** The same, with ids that no other row of the table has. */
  public void append(Batch batch, long[] rowIds) {
    Vector tiled = schema.tiled() < 0 ? null : batch.column(schema.tiled());
    PointColumn points = tiled == null || batch.size() == 0 ? null : PointColumn.of(tiled);
    if (points != null) {
      long[] keys = keysOf(points, rowIds);
      buffer.addPoints(rowIds, keys, points, true);
      facts.add(points, keys);
      sampler.get().addPoints(keys);
    } else {
      appendGeometries(tiled == null ? null : tiled.flat(), rowIds);
    }
    buffer.addColumns(batch);
  }

  private void appendGeometries(Vector geometries, long[] rowIds) {
    boolean onGlobe = schema.isOnGlobe();
    Geometry[] shapes = new Geometry[rowIds.length];
    Arrays.setAll(shapes, row -> shapeAt(geometries, row));
    Presence[] presences = new Presence[rowIds.length];
    byte[][] stored = new byte[rowIds.length][];
    int slice = Math.ceilDiv(rowIds.length, SLICES);
    GeometrySummary[] summaries =
        new GeometrySummary[Math.ceilDiv(rowIds.length, Math.max(1, slice))];
    SpareCores.forEach(
        summaries.length,
        number -> {
          int from = number * slice;
          int to = Math.min(from + slice, rowIds.length);
          boolean hasPoints = false;
          for (int row = from; row < to; row++) {
            presences[row] = presence(shapes[row], rowIds[row], onGlobe);
            stored[row] = RowBuffer.storedShape(presences[row], shapes[row]);
            hasPoints |= presences[row].form().code() <= SpatialForm.POINT.code();
          }
          summaries[number] = hasPoints ? null : GeometrySummary.of(shapes, presences, from, to);
        });
    for (int row = 0; row < rowIds.length; row++) {
      buffer.addRow(rowIds[row], presences[row], shapes[row], stored[row]);
      if (summaries[row / slice] == null) {
        facts.add(shapes[row], presences[row]);
      } else {
        facts.addTombstone(presences[row]);
      }
      sampler.get().add(shapes[row], presences[row]);
      if (schema.placing() == Scan.HULL && geometries.get(row) instanceof byte[] raster) {
        sampler.get().addPixels(presences[row].homeKey(), raster.length, 1);
      }
    }
    Arrays.stream(summaries).filter(Objects::nonNull).forEach(facts::add);
  }

  /**
   * Returns false only if these rows, with any ids, add none of the keys to a part's footprint.
   *
   * @param tombstones whether they are given as {@link #appendTombstones} takes them
   */
  public static boolean mayLieAt(
      KeyRanges keys, Batch rows, SegmentSchema table, boolean tombstones) {
    int tiled = tombstones ? (rows.columns().size() > 1 ? 1 : -1) : table.tiled();
    Vector shapes = tiled < 0 ? null : rows.column(tiled).flat();
    KeyRanges inAllSlices = keys.inAllSlices();
    for (int row = 0; row < rows.size(); row++) {
      Geometry shape = shapeAt(shapes, row);
      if (FootprintBuilder.addsAny(presence(shape, 0, table.isOnGlobe()), inAllSlices)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the shape that places a row, if its table has a tiled column. */
  private static Geometry shapeAt(Vector tiled, int row) {
    Object value = tiled == null ? null : tiled.get(row);
    return value instanceof byte[] raster ? Raster.of(raster).hull() : (Geometry) value;
  }

  private static Presence presence(Geometry shape, long rowId, boolean onGlobe) {
    return onGlobe ? Presence.of(shape, rowId) : Presence.onPlane(shape, rowId);
  }

  private static long[] keysOf(PointColumn points, long[] rowIds) {
    long[] keys = new long[points.x().length];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = Grid.key(points.x()[row], points.y()[row], rowIds[row]);
    }
    return keys;
  }

  /**
   * Adds tombstones for rows that are given as an id and, if they have one, a tiled geometry or, on
   * the globe, geography.
   */
  public void appendTombstones(Batch batch, boolean onGlobe) {
    long[] rowIds = ((LongVector) batch.column(0).flat()).values();
    Vector tiled = batch.columns().size() > 1 ? batch.column(1) : null;
    PointColumn points = tiled == null ? null : PointColumn.of(tiled);
    if (points != null) {
      long[] keys = keysOf(points, rowIds);
      buffer.addPoints(rowIds, keys, points, false);
      facts.addTombstones(keys);
      return;
    }
    for (int row = 0; row < batch.size(); row++) {
      Geometry geometry = shapeAt(tiled, row);
      Presence presence = withoutEdges(presence(geometry, rowIds[row], onGlobe));
      buffer.addRow(rowIds[row], presence, null);
      facts.addTombstone(presence);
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

  /** Whether another batch should start another part. */
  public boolean isFull(Batch next) {
    return flushes >= MAX_RUNS || rows() + next.size() > RowIdSpace.size(part.id());
  }

  /** The heap that {@link #flush} would free. */
  public long heapBytes() {
    return buffer.heapBytes();
  }

  /** The heap that {@link #spillShortRuns} would free. Short runs stay there after a flush. */
  public long shortRunBytes() {
    return runs.shortRunBytes();
  }

  /** Moves them to a file that only this thread appends to, and that outlives the sorter's use. */
  public void spillShortRuns(ScratchFile shared) {
    runs.spillShortRuns(shared);
  }

  /** Sorts the buffered rows into a run. */
  public void flush() {
    flush(() -> {});
  }

  /** The same, calling {@code pause} every few thousand rows. */
  public void flush(Runnable pause) {
    if (buffer.rows() > 0) {
      takeBuffer(pause).run();
    }
    await(sorting);
  }

  /**
   * Sorts them on another thread, beside any earlier ones, while the next buffer fills.
   *
   * @return what waits until the sort has ended, and throws if it has failed
   */
  public Runnable flushInBackground() {
    if (buffer.rows() == 0) {
      return () -> {};
    }
    CompletableFuture<Void> own = CompletableFuture.runAsync(takeBuffer(() -> {}), SORTING_THREADS);
    sorting = CompletableFuture.allOf(sorting, own);
    return () -> await(own);
  }

  private Runnable takeBuffer(Runnable pause) {
    RowBuffer full = buffer;
    flushes++;
    buffer = new RowBuffer(schema);
    return () -> runs.add(out -> full.writeSorted(part, out, pause), pause);
  }

  private static void await(CompletableFuture<Void> work) {
    try {
      work.join();
    } catch (CompletionException failed) {
      Throwables.throwIfUnchecked(failed.getCause());
      throw failed;
    }
  }

  /** Ends the adding of rows. */
  public PartFacts finish() {
    return finish(() -> {});
  }

  /** The same, calling {@code pause} every few thousand rows. */
  public PartFacts finish(Runnable pause) {
    flush(pause);
    runs.finish(pause);
    return facts.facts();
  }

  /** The same, but it leaves the sorting to other threads. Segments wait for them. */
  public PartFacts finishInBackground() {
    var _ = flushInBackground();
    sorting = sorting.thenRunAsync(() -> runs.finish(() -> {}), SORTING_THREADS);
    return facts.facts();
  }

  public long part() {
    return part.id();
  }

  public long nonce() {
    return part.nonce();
  }

  public long rows() {
    return facts.rows();
  }

  SortedRuns runs() {
    return runs;
  }

  /** Writes the segment of this part for some ranges. The bytes count only if this returns. */
  public void writeSegment(KeyRanges coverage, OutputStream out) {
    await(sorting);
    try {
      runs.merge(coverage, out, () -> {});
    } catch (SqlException e) {
      if (e.state() == SqlState.DATA_CORRUPTED && !runs.isIntact()) {
        damage = e;
      }
      throw e;
    }
  }

  /** Throws if a run is damaged or failed. Its rows are nowhere else, so no retry can help. */
  public void requireIntact() {
    if (sorting.isDone()) {
      await(sorting);
    }
    if (damage != null) {
      throw damage;
    }
  }

  /** Frees the runs. */
  @Override
  public void close() {
    var _ = sorting.whenComplete((_, _) -> runs.close());
  }
}

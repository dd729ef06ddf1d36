package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.LayerMap.Cover;
import org.geoquilt.storage.layer.LayerMap.Slice;
import org.geoquilt.storage.write.SegmentMerger;
import org.geoquilt.storage.write.SegmentMerger.Source;

/**
 * Writes what a {@link Cover} holds as one layer. No other node needs to agree, because the new
 * layer answers every snapshot from the horizon on just as its sources did.
 *
 * <p>A row that was deleted at or before the horizon is dropped together with its tombstone. The
 * tombstone of a row in an older layer is kept. Columns are matched by id, so a column that a
 * source lacks is NULL in its rows, and one that the table has lost is not written.
 */
public final class LayerMerger {
  private static final Blobs BLANK =
      new Blobs() {
        @Override
        public boolean isBlank() {
          return true;
        }

        @Override
        public MemorySegment get(int row) {
          return MemorySegment.ofArray(new byte[0]);
        }
      };

  /**
   * The table that the layer is written for.
   *
   * @param identity the cluster, and the id of the table's storage
   * @param columnIds the id of each of the schema's columns
   * @param droppedAt the version that dropped each other column. One that a snapshot from the
   *     horizon on still has must be in the schema
   */
  public record Target(
      PartIdentity identity,
      SegmentSchema schema,
      List<Integer> columnIds,
      Map<Integer, Long> droppedAt) {
    private boolean mayOmit(int columnId, long oldest) {
      return droppedAt.getOrDefault(columnId, Long.MAX_VALUE) <= oldest;
    }
  }

  private final Target target;
  private final Cover cover;
  private final LayerHeader header;

  /**
   * @param horizon no snapshot before this version will be read any more
   */
  public LayerMerger(Target target, Cover cover, Timelines timelines, long horizon) {
    this.target = target;
    this.cover = cover;
    long oldest = Math.min(horizon, cover.through());
    for (Slice slice : cover.slices()) {
      oldest = Math.max(oldest, slice.layer().header().oldest());
    }
    long timeline = timelines.timelineOf(cover.through());
    header = new LayerHeader(cover.from(), cover.through(), oldest, timeline, target.columnIds());
    for (Slice slice : cover.slices()) {
      for (int id : slice.layer().header().columnIds()) {
        checkArgument(
            target.columnIds().contains(id) || target.mayOmit(id, oldest),
            "the merge would lose column %s",
            id);
      }
    }
  }

  /** Writes the file of rows. It calls {@code pause} every few thousand rows. */
  public void writeRows(Volume scratch, OutputStream out, Runnable pause) throws IOException {
    List<Source> rows = sources(Layer::rows, target.columnIds(), header.through());
    List<Source> expired = sources(Layer::tombstones, List.of(), header.oldest());
    new SegmentMerger(rows, expired, (_, _) -> true)
        .write(target.identity(), versioned(target.schema()), cover.held(), scratch, out, pause);
  }

  /** Writes the file of tombstones: all but those whose rows {@link #writeRows} drops. */
  public void writeTombstones(Volume scratch, OutputStream out, Runnable pause) throws IOException {
    List<Source> tombstones = sources(Layer::tombstones, List.of(), header.through());
    List<Source> rows = sources(Layer::rows, List.of(), header.through());
    SegmentSchema schema = versioned(SegmentSchema.TOMBSTONES);
    // The roles are reversed: an expired tombstone goes if its row is in this layer.
    new SegmentMerger(/* rows= */ tombstones, /* tombstones= */ rows, this::isExpired)
        .write(target.identity(), schema, cover.held(), scratch, out, pause);
  }

  private boolean isExpired(Source tombstones, int row) {
    return tombstones.fields().number(SegmentFields.values(0)).get(row) <= header.oldest();
  }

  private SegmentSchema versioned(SegmentSchema schema) {
    List<Type> types = Stream.concat(schema.types().stream(), Stream.of(Type.BIGINT)).toList();
    return new SegmentSchema(types, schema.tiled(), Optional.of(header));
  }

  /** What the slices have in these files up to a version, with these columns and the version. */
  private List<Source> sources(
      Function<Layer, List<SegmentFile>> files, List<Integer> columnIds, long newest) {
    List<Source> sources = new ArrayList<>();
    for (Slice slice : cover.slices()) {
      long limit = Math.min(newest, slice.newest());
      for (SegmentFile file : files.apply(slice.layer())) {
        Numbers versions = slice.layer().versions(file);
        if (file.rows() > 0 && versions.least() <= limit) {
          SegmentFields fields =
              project(file.fields(), slice.layer().header(), columnIds, versions);
          boolean takesAll = versions.greatest() <= limit;
          sources.add(
              new Source(
                  file, slice.keys(), fields, row -> takesAll || versions.get(row) <= limit));
        }
      }
    }
    return sources;
  }

  private static SegmentFields project(
      SegmentFields fields, LayerHeader stored, List<Integer> columnIds, Numbers versions) {
    List<Numbers> numbers =
        new ArrayList<>(fields.numbers().subList(0, SegmentFields.numberCount(0)));
    List<Blobs> blobs = new ArrayList<>(fields.blobs().subList(0, SegmentFields.blobCount(0)));
    for (int id : columnIds) {
      int column = stored.columnIds().indexOf(id);
      numbers.add(column < 0 ? Layer.constant(1) : fields.number(SegmentFields.nulls(column)));
      numbers.add(column < 0 ? Layer.constant(0) : fields.number(SegmentFields.values(column)));
      blobs.add(column < 0 ? BLANK : fields.blob(SegmentFields.objects(column)));
    }
    numbers.add(Layer.constant(0));
    numbers.add(versions);
    blobs.add(BLANK);
    return new SegmentFields(numbers, blobs);
  }
}

package org.geoquilt.storage.layer;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.AddedColumns;
import org.geoquilt.storage.write.SegmentMerger;

/**
 * Writes the segments of a {@link Rewrite}, each with a last column for the version at which the
 * row or tombstone came.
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

  /** A segment of a piece's part, and those of the piece's keys for which it speaks. */
  public record Input(Piece piece, SegmentFile file, KeyRanges keys) {
    private Numbers versions() {
      return piece.version() == Piece.OWN_VERSIONS ? file.versions() : constant(piece.version());
    }

    private boolean hasRows() {
      return file.rows() > 0 && !(piece.isCut() && file.versions().least() > piece.newest());
    }

    /** See {@link SegmentSchema#writtenSince}. */
    private long writtenSince(int column) {
      if (column >= file.storedColumns()) {
        return SegmentSchema.NEVER;
      } else if (file.schema().layer().isEmpty()) {
        return piece.version();
      }
      List<Long> stored = file.schema().writtenSince();
      long since = stored.isEmpty() ? SegmentSchema.UNKNOWN : stored.get(column);
      return since == SegmentSchema.UNKNOWN ? since : Math.max(since, piece.version());
    }
  }

  private final Rewrite rewrite;
  private final LayerHeader header;
  private final List<Input> inputs;
  private final UUID cluster;
  private final Volume scratch;

  /** The inputs must have all the rows of the layer's pieces. */
  public LayerMerger(Rewrite rewrite, List<Input> inputs, UUID cluster, Volume scratch) {
    this.cluster = cluster;
    this.scratch = scratch;
    this.rewrite = rewrite;
    this.inputs = inputs;
    header = rewrite.layer().header();
  }

  /** The segments that may have anything. */
  public List<Rewrite.Output> outputs() {
    return Stream.of(Rewrite.Output.values()).filter(this::mayHaveRows).toList();
  }

  private boolean mayHaveRows(Rewrite.Output output) {
    return switch (output) {
      case ROWS -> !inputsOf(false, output).isEmpty();
      case TOMBSTONES ->
          !tombstones(output, rewrite.isFirst() ? rewrite.horizon() : 0, Long.MAX_VALUE).isEmpty();
      case ARCHIVED_ROWS, ARCHIVED_TOMBSTONES ->
          header.needsRowsDeletedBy(rewrite.horizon())
              && !inputsOf(false, output).isEmpty()
              && !tombstones(output, 0, rewrite.horizon()).isEmpty();
    };
  }

  /** Whether some of the rows have columns that others lack, and that the rewrite does not know. */
  public boolean hasUnknownColumns() {
    return inputsOf(false, Rewrite.Output.ARCHIVED_ROWS).stream()
            .mapToInt(input -> AddedColumns.widthOf(input.file))
            .distinct()
            .count()
        > 1;
  }

  /** The segments that the segment of rows is made from. */
  public List<Segment> sourcesOfRows() {
    return inputsOf(false, Rewrite.Output.ROWS).stream().<Segment>map(Input::file).toList();
  }

  /** Writes one of the segments. It calls {@code pause} every few thousand rows. */
  public void write(Rewrite.Output output, long part, OutputStream out, Runnable pause)
      throws IOException {
    SegmentSchema schema = schemaOf(inputsOf(output.hasTombstones(), output));
    SegmentMerger merger =
        output.hasTombstones() ? ofTombstones(output) : ofRows(output, schema.types().size() - 1);
    merger.write(
        new PartIdentity(cluster, part, rewrite.storage()),
        schema,
        rewrite.layer().keys(),
        scratch,
        out,
        pause);
  }

  /**
   * Returns the columns that all the inputs can give. It fails rather than leave out one that rows
   * were written with. A file of release 0.3 does not tell those from the ones that a merge added
   * after an older snapshot.
   */
  private SegmentSchema schemaOf(List<Input> merged) {
    SegmentSchema shared =
        merged.stream()
            .map(input -> input.file.schema().ofTable())
            .min(Comparator.comparingInt(schema -> schema.types().size()))
            .orElseThrow();
    int width = shared.types().size();
    for (Input input : merged) {
      long leftOut = input.writtenSince(width);
      if ((leftOut != SegmentSchema.NEVER && leftOut != SegmentSchema.UNKNOWN)
          || !input.file.schema().types().subList(0, width).equals(shared.types())) {
        throw differentColumns();
      }
    }
    List<Long> since =
        IntStream.range(0, width)
            .mapToObj(
                column ->
                    merged.stream()
                        .mapToLong(
                            input -> Math.max(input.writtenSince(column), input.piece.version()))
                        .min()
                        .orElseThrow())
            .toList();
    List<Type> types = new ArrayList<>(shared.types());
    types.add(Type.BIGINT);
    return new SegmentSchema(
        types, shared.tiled(), Optional.of(header), since, idsOf(merged, width));
  }

  /** A merge in memory knows no added column, and so takes their ids from its inputs. */
  private StoredColumnIds idsOf(List<Input> merged, int width) {
    Map<Integer, Long> ids =
        new HashMap<>(AddedColumn.idsIn(rewrite.storage(), rewrite.addedColumns()).byPosition());
    for (Input input : merged) {
      StoredColumnIds stored = input.file.schema().ids();
      stored
          .byPosition()
          .forEach(
              (position, id) -> {
                boolean isRead =
                    stored.storage() == rewrite.storage() && position < input.file.storedColumns();
                if (isRead && !ids.computeIfAbsent(position, _ -> id).equals(id)) {
                  throw differentColumns();
                }
              });
    }
    ids.keySet().removeIf(position -> position >= width);
    return new StoredColumnIds(rewrite.storage(), ids);
  }

  private SqlException differentColumns() {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the segments of table " + rewrite.storage() + " differ in a column that was not added");
  }

  private SegmentMerger ofRows(Rewrite.Output output, int columns) {
    return new SegmentMerger(
        sources(inputsOf(false, output), columns, 0, Long.MAX_VALUE),
        tombstones(output, 0, rewrite.horizon()),
        (rows, row, tombstones, tombstone) ->
            tombstones == null
                ? !output.isArchived()
                : rewrite.takes(
                    output, version(rows, columns, row), version(tombstones, 0, tombstone)));
  }

  private SegmentMerger ofTombstones(Rewrite.Output output) {
    if (!output.isArchived() && (rewrite.isFirst() || rewrite.horizon() <= header.from())) {
      return new SegmentMerger(
          tombstones(output, rewrite.horizon(), Long.MAX_VALUE), List.of(), (_, _, _, _) -> true);
    }
    // The roles are reversed: a tombstone goes where its row goes, if that is in this layer.
    return new SegmentMerger(
        tombstones(output, 0, Long.MAX_VALUE),
        sources(inputsOf(false, output), 0, 0, Long.MAX_VALUE),
        (tombstones, tombstone, rows, row) ->
            rewrite.takes(
                output,
                rows == null ? Rewrite.ABSENT : version(rows, 0, row),
                version(tombstones, 0, tombstone)));
  }

  private static long version(SegmentMerger.Source source, int column, int row) {
    return source.fields().number(SegmentFields.values(column)).get(row);
  }

  private List<SegmentMerger.Source> tombstones(Rewrite.Output output, long after, long newest) {
    return sources(inputsOf(true, output), 0, after, newest);
  }

  /** Returns the inputs of one kind that matter to an output. What is archived stays so. */
  private List<Input> inputsOf(boolean tombstones, Rewrite.Output output) {
    return inputs.stream()
        .filter(input -> input.piece.part().tombstones() == tombstones && input.hasRows())
        .filter(input -> output.isArchived() || !input.piece.isArchived())
        .toList();
  }

  /** What came in (after, newest], with so many of its columns and then the version. */
  private static List<SegmentMerger.Source> sources(
      List<Input> inputs, int columns, long after, long newest) {
    List<SegmentMerger.Source> sources = new ArrayList<>();
    for (Input input : inputs) {
      Numbers versions = input.versions();
      if (versions.least() <= newest && versions.greatest() > after) {
        IntPredicate takes =
            versions.least() > after && versions.greatest() <= newest
                ? _ -> true
                : row -> versions.get(row) > after && versions.get(row) <= newest;
        if (input.piece.isCut()) {
          Numbers stored = input.file.versions();
          takes = takes.and(row -> input.piece.takes(stored.get(row)));
        }
        sources.add(
            new SegmentMerger.Source(
                input.file, input.keys, versioned(input.file.fields(), columns, versions), takes));
      }
    }
    return sources;
  }

  private static SegmentFields versioned(SegmentFields fields, int columns, Numbers versions) {
    List<Numbers> numbers =
        new ArrayList<>(fields.numbers().subList(0, SegmentFields.numberCount(columns)));
    List<Blobs> blobs =
        new ArrayList<>(fields.blobs().subList(0, SegmentFields.blobCount(columns)));
    numbers.add(constant(0));
    numbers.add(versions);
    blobs.add(BLANK);
    return new SegmentFields(numbers, blobs);
  }

  private static Numbers constant(long value) {
    return new NumberPacking.Computed(value, value, _ -> value);
  }
}

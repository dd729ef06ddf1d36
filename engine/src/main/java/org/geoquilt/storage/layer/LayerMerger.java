package org.geoquilt.storage.layer;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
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
import org.geoquilt.storage.write.SegmentMerger;

/**
 * Writes a layer's pieces as one segment of rows and one of tombstones, each with a last column for
 * the version at which the row or tombstone came.
 *
 * <p>A row that was deleted at or before the layer's oldest version is dropped together with its
 * tombstone. The tombstone of a row in an older layer is kept.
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

  /** For each segment that may have anything, whether it is the one of tombstones. */
  public List<Boolean> kinds() {
    boolean allExpire = rewrite.isFirst() && header.through() <= header.oldest();
    return Stream.of(false, true)
        .filter(tombstones -> !inputsOf(tombstones).isEmpty() && !(tombstones && allExpire))
        .toList();
  }

  /** The segments that the segment of rows is made from. */
  public List<Segment> sourcesOfRows() {
    return inputsOf(false).stream().<Segment>map(Input::file).toList();
  }

  /** Writes one of the two segments. It calls {@code pause} every few thousand rows. */
  public void write(boolean tombstones, long part, OutputStream out, Runnable pause)
      throws IOException {
    SegmentSchema stored = inputsOf(tombstones).getFirst().file.schema().ofTable();
    List<Type> types = new ArrayList<>(stored.types());
    types.add(Type.BIGINT);
    SegmentMerger merger = tombstones ? ofTombstones() : ofRows(types.size() - 1);
    merger.write(
        new PartIdentity(cluster, part, rewrite.storage()),
        new SegmentSchema(types, stored.tiled(), Optional.of(header)),
        rewrite.layer().keys(),
        scratch,
        out,
        pause);
  }

  private SegmentMerger ofRows(int columns) {
    return new SegmentMerger(
        sources(false, columns, 0, Long.MAX_VALUE),
        sources(true, 0, 0, header.oldest()),
        (_, _) -> true);
  }

  private SegmentMerger ofTombstones() {
    if (rewrite.isFirst() || header.oldest() <= header.from()) {
      return new SegmentMerger(
          sources(true, 0, header.oldest(), Long.MAX_VALUE), List.of(), (_, _) -> true);
    }
    // The roles are reversed: an expired tombstone goes if its row is in this layer.
    return new SegmentMerger(
        sources(true, 0, 0, Long.MAX_VALUE),
        sources(false, 0, 0, Long.MAX_VALUE),
        (source, row) ->
            source.fields().number(SegmentFields.values(0)).get(row) <= header.oldest());
  }

  private List<Input> inputsOf(boolean tombstones) {
    return inputs.stream()
        .filter(input -> input.piece.part().tombstones() == tombstones && input.file.rows() > 0)
        .toList();
  }

  /** What came in (after, newest], with so many of its columns and then the version. */
  private List<SegmentMerger.Source> sources(
      boolean tombstones, int columns, long after, long newest) {
    List<SegmentMerger.Source> sources = new ArrayList<>();
    for (Input input : inputsOf(tombstones)) {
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

package org.geoquilt.storage.layer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;

/**
 * Divides a layer's pieces into those that a merge rewrites, those that keep their files, and those
 * that have expired.
 *
 * <p>An <em>archive</em> is the {@linkplain Piece#isArchived archived} pieces with one {@link
 * Piece#deletedBy}. A small table that changes often has far more history than rows, so its
 * archives are not rewritten with its rows. They merge among themselves, by size, and are deleted
 * whole when they expire, which needs no free space.
 */
record MergePlan(Rewrite rewrite, List<Piece> kept) {
  private static final int LEAST_ARCHIVES = 3;

  /** The largest of the archives that merge may have so many times the rows of the others. */
  private static final int RATIO = 2;

  /** So many large segments at the same keys make a query about twice as dear as one does. */
  private static final int OVERDUE_SEGMENTS = 12;

  /** Joins the layer's pieces as they are. */
  static MergePlan unchanged(ChangeLog log, Layer layer) {
    return new MergePlan(Rewrite.of(log, layer.storedAs(List.of()), 0), layer.pieces());
  }

  /** Rewrites the layer's ordinary pieces, and archives or drops their deleted rows. */
  static MergePlan ofRows(ChangeLog log, Layer layer, VersionHorizon horizon, LayerFiles files) {
    return of(log, layer, horizon, files, true);
  }

  /** Merges or deletes some of the layer's archives, if that is due. */
  static Optional<MergePlan> ofArchives(
      ChangeLog log, Layer layer, VersionHorizon horizon, LayerFiles files) {
    return Optional.of(of(log, layer, horizon, files, false))
        .filter(plan -> plan.kept.size() < layer.pieces().size());
  }

  private static MergePlan of(
      ChangeLog log, Layer layer, VersionHorizon horizon, LayerFiles files, boolean withRows) {
    LayerHeader before = layer.header();
    LayerHeader after =
        layer.parts().stream().anyMatch(PartRef::tombstones) ? horizon.expire(before) : before;
    List<Piece> archived =
        layer.pieces().stream()
            .filter(piece -> piece.isArchived() && after.needsRowsDeletedBy(piece.deletedBy()))
            .toList();
    Set<Long> rewritten = new HashSet<>(alikeInSize(archived, files));
    for (Piece piece : archived) {
      if (hasExpiredRows(piece, before, after)
          || (withRows
              && !(spans(piece, layer) && layer.keys().contains(files.coverage(piece.part()))))) {
        rewritten.add(piece.deletedBy());
      }
    }
    // A shape that is archived at some keys may be in an ordinary piece at others. A segment for
    // all the keys must be made from both, or the layer would have that shape twice.
    if (!withRows
        && !rewritten.isEmpty()
        && !archived.stream().allMatch(piece -> spans(piece, layer))) {
      return ofRows(log, layer, horizon, files);
    }
    Map<Boolean, List<Piece>> isRewritten =
        Stream.concat(layer.unarchived().stream(), archived.stream())
            .collect(
                Collectors.partitioningBy(
                    piece ->
                        piece.isArchived() ? rewritten.contains(piece.deletedBy()) : withRows));
    return new MergePlan(
        Rewrite.of(
            log,
            new Layer(layer.keys(), after, isRewritten.get(true)),
            withRows ? horizon.pinned() : 0),
        isRewritten.get(false));
  }

  private static boolean spans(Piece piece, Layer layer) {
    return piece.keys().contains(layer.keys());
  }

  /** Whether only named snapshots need the piece, and it may have rows that none of them reads. */
  private static boolean hasExpiredRows(Piece piece, LayerHeader before, LayerHeader after) {
    return piece.deletedBy() <= after.oldest()
        && (piece.deletedBy() > before.oldest()
            || before.named().stream()
                .anyMatch(version -> version < piece.deletedBy() && !after.answers(version)));
  }

  /** Returns the longest run of the newest archives that should become one. */
  private static Set<Long> alikeInSize(List<Piece> archived, LayerFiles files) {
    TreeMap<Long, Long> rowsOf = new TreeMap<>();
    archived.forEach(piece -> rowsOf.merge(piece.deletedBy(), files.size(piece).rows(), Long::sum));
    Set<Long> best = Set.of();
    long rows = 0;
    long largest = 0;
    for (Map.Entry<Long, Long> archive : rowsOf.descendingMap().entrySet()) {
      rows += archive.getValue();
      largest = Math.max(largest, archive.getValue());
      Set<Long> run = rowsOf.tailMap(archive.getKey()).keySet();
      if (run.size() >= LEAST_ARCHIVES
          && rows <= MergePolicy.MOST_ROWS
          && largest <= RATIO * (rows - largest)) {
        best = run;
      }
    }
    return best;
  }

  /** The size of the segments that are rewritten. */
  long bytes(LayerFiles files) {
    return rewrite.layer().pieces().stream().mapToLong(piece -> files.size(piece).bytes()).sum();
  }

  /** See {@link MergePace#overduePause}. */
  boolean isOverdue(LayerFiles files) {
    return rewrite.layer().unarchived().stream()
            .map(files::size)
            .filter(size -> size.rows() > MergePolicy.MOST_ROWS_IN_MEMORY)
            .count()
        >= OVERDUE_SEGMENTS;
  }

  /**
   * Returns another storage's layer with the merged segment in place of its sources, if an append
   * has given it all of those. A merge without tombstones keeps every row, so the rows stay the
   * same.
   *
   * @param merged what {@link #execute} has returned
   */
  Optional<Layer> applyTo(Layer heir, Layer merged) {
    Layer read = rewrite.layer();
    if (!read.keys().contains(heir.keys())
        || read.pieces().stream()
            .anyMatch(piece -> piece.part().tombstones() || piece.isArchived())) {
      return Optional.empty();
    }
    long version = heir.through();
    List<Piece> sources = attached(read.pieces(), heir, version);
    List<Piece> pieces =
        new ArrayList<>(heir.pieces().stream().map(piece -> within(piece, heir)).toList());
    if (sources.isEmpty() || !sources.stream().allMatch(pieces::remove)) {
      return Optional.empty();
    }
    pieces.addAll(
        0,
        attached(
            merged.pieces().stream().filter(piece -> !kept.contains(piece)).toList(),
            heir,
            version));
    return Optional.of(heir.storedAs(pieces));
  }

  private static List<Piece> attached(List<Piece> pieces, Layer heir, long version) {
    return pieces.stream()
        .filter(piece -> piece.keys().intersects(heir.keys()))
        .map(piece -> within(piece, heir).attachedAt(version))
        .toList();
  }

  private static Piece within(Piece piece, Layer layer) {
    return piece.at(piece.keys().intersection(layer.keys()));
  }

  /** Writes the new segments, and returns the layer that takes the place of the old one. */
  Layer execute(LayerFiles files, Runnable pause) {
    List<Piece> pieces = new ArrayList<>(kept);
    if (!rewrite.layer().pieces().isEmpty()) {
      pieces.addAll(0, files.rewrite(rewrite, false, pause));
    }
    return rewrite.layer().storedAs(pieces);
  }
}

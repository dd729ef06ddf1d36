package org.geoquilt.storage.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Delta;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.MergedParts;
import org.geoquilt.storage.layer.Piece;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the layers that answer for a table into the segments that a task reads. Thread-safe. */
final class TableViews {
  private static final Logger LOG = LoggerFactory.getLogger(TableViews.class);
  private static final int MOST_VIEWS = 256;

  /** A table's view, with the segments that must stay open for it. */
  record Held(TableSegments view, List<StoredSegment> segments) {}

  /** All that tells the rows of one log from those of another. */
  private record Key(
      long storage,
      int timeline,
      long floor,
      long version,
      List<PartRef> pending,
      List<AddedColumn> added,
      Optional<Delta> delta) {}

  private record Cached(long generation, Held held) {}

  /** A segment, the keys for which it speaks, and the versions that are taken of it. */
  record Use(Piece piece, StoredSegment stored, KeyRanges keys) {
    /** See {@link StoredSegment#alias}. Tombstones have no columns. */
    SegmentFile segment(int alias, List<AddedColumn> added) {
      return stored.alias(
          alias, piece.lastVersion(), piece.part().tombstones() ? List.of() : added);
    }

    /** Whether a shape that reaches the keys of both can be in both. */
    private boolean mayShareRowsWith(Use other) {
      long part = piece.part().id();
      long otherPart = other.piece.part().id();
      return (part == otherPart || MergedParts.isMerged(part) || MergedParts.isMerged(otherPart))
          && versions().overlaps(other.versions())
          && !keys.contains(other.keys)
          && !other.keys.contains(keys);
    }

    private LayerHeader versions() {
      return piece.version() == Piece.OWN_VERSIONS
          ? stored.segment().schema().layer().orElseThrow()
          : new LayerHeader(piece.version() - 1, piece.version(), 0);
    }
  }

  private final SegmentStore store;
  private final Map<Key, Cached> views = new ConcurrentHashMap<>();

  TableViews(SegmentStore store) {
    this.store = store;
  }

  /** The caller gets a reference to each of the segments. */
  Held retain(ChangeLog log) {
    Key key =
        new Key(
            log.storage(),
            log.timeline(),
            log.floor(),
            log.version(),
            log.pending(),
            log.addedColumns(),
            log.delta());
    while (true) {
      long generation = store.generation();
      Cached cached = views.get(key);
      Held held =
          cached != null && cached.generation == generation ? cached.held : build(log).orElse(null);
      if (held != null && StoredSegment.retainAll(held.segments)) {
        if (cached == null || cached.generation != generation) {
          views.values().removeIf(old -> old.generation < generation || views.size() >= MOST_VIEWS);
          views.put(key, new Cached(generation, held));
        }
        return held;
      }
    }
  }

  /** Nothing if a segment has gone meanwhile. */
  private Optional<Held> build(ChangeLog log) {
    LayerMap.Cover cover = store.layers().snapshot(log);
    try (SegmentRefs refs = store.newRefs()) {
      return refs.uses(cover.pieces())
          .map(
              uses ->
                  new Held(
                      view(cover.held(), uses, log.addedColumns()),
                      uses.stream().map(Use::stored).toList()));
    } catch (SqlException mismatch) {
      if (mismatch.state() != SqlState.UNAVAILABLE) {
        throw mismatch;
      }
      LOG.error("table {} is missing here: {}", log.storage(), mismatch.getMessage());
      return Optional.of(new Held(TableSegments.NOTHING, List.of()));
    }
  }

  /** The segments that have the rows of some pieces, unless one of them has gone. */
  Optional<List<Use>> uses(List<Piece> pieces) {
    List<Use> uses = new ArrayList<>();
    for (Piece piece : pieces) {
      KeyRanges unclaimed = piece.keys();
      for (StoredSegment stored : store.segmentsOf(piece.part())) {
        KeyRanges share = unclaimed.intersection(stored.segment().coverage());
        unclaimed = unclaimed.minus(share);
        if (!share.isEmpty() && stored.segment().rows() > 0) {
          uses.add(new Use(piece, stored, share));
        }
      }
      if (!unclaimed.isEmpty()) {
        return Optional.empty();
      }
    }
    return Optional.of(uses);
  }

  private static TableSegments view(KeyRanges held, List<Use> uses, List<AddedColumn> added) {
    List<TableSegments.Split> rows = new ArrayList<>();
    List<TableSegments.Split> tombstones = new ArrayList<>();
    List<Use> ofRows = uses.stream().filter(use -> !use.piece.part().tombstones()).toList();
    Multiset<StoredSegment> seen = HashMultiset.create();
    for (Use use : uses) {
      // A task knows a split by its segment, so each further use of a file gets another object.
      SegmentFile segment = use.segment(seen.add(use.stored, 1), added);
      BitSet hidden = use.stored.rowsOutside(use.piece);
      if (use.piece.part().tombstones()) {
        tombstones.add(new TableSegments.Split(segment, use.keys, 0, hidden));
      } else if (hidden.nextClearBit(0) < segment.rows()) {
        boolean shares = ofRows.stream().anyMatch(use::mayShareRowsWith);
        rows.add(new TableSegments.Split(segment, use.keys, shares ? 0 : rows.size() + 1, hidden));
      }
    }
    return new TableSegments(held, List.copyOf(rows), List.copyOf(tombstones));
  }
}

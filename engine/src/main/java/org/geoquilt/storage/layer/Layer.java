package org.geoquilt.storage.layer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;

/**
 * Every row and tombstone that a table's changes in an interval of versions have put in some key
 * ranges. A layer without pieces vouches that there were none. At each key, a row is in only one
 * piece.
 */
public record Layer(KeyRanges keys, LayerHeader header, List<Piece> pieces) {
  public Layer {
    pieces = List.copyOf(pieces);
  }

  static Layer blank(KeyRanges keys, long from, long through) {
    return new Layer(keys, new LayerHeader(from, through, 0), List.of());
  }

  /** Joins layers that have each version of one interval exactly once at the same keys. */
  static Layer joining(List<Layer> layers) {
    KeyRanges keys = KeyRanges.NONE;
    long from = Long.MAX_VALUE;
    long through = 0;
    long oldest = 0;
    Map<Piece, KeyRanges> pieces = new LinkedHashMap<>();
    for (Layer layer : layers) {
      keys = keys.union(layer.keys);
      from = Math.min(from, layer.from());
      through = Math.max(through, layer.through());
      oldest = Math.max(oldest, layer.header.oldest());
      layer.pieces.forEach(
          piece -> pieces.merge(piece.at(KeyRanges.NONE), piece.keys(), KeyRanges::union));
    }
    List<Long> named =
        layers.stream()
            .flatMap(layer -> layer.header.named().stream())
            .filter(version -> layers.stream().allMatch(layer -> layer.header.answers(version)))
            .toList();
    return new Layer(
        keys,
        new LayerHeader(from, through, oldest, named),
        pieces.entrySet().stream().map(piece -> piece.getKey().at(piece.getValue())).toList());
  }

  public long from() {
    return header.from();
  }

  public long through() {
    return header.through();
  }

  public List<PartRef> parts() {
    return Lists.transform(pieces, Piece::part);
  }

  /** The same keys and versions, in other pieces. */
  public Layer storedAs(List<Piece> others) {
    return new Layer(keys, header, others);
  }

  /** Leaves out the archived pieces whose rows had all been deleted at this version. */
  Layer withoutDeletedBy(long version) {
    Predicate<Piece> isDead = piece -> piece.isArchived() && piece.deletedBy() <= version;
    return Iterables.any(pieces, isDead::test)
        ? storedAs(pieces.stream().filter(isDead.negate()).toList())
        : this;
  }

  /** Keeps the rows up to this version, and the tombstones after it. */
  Layer removalsAfter(long version) {
    List<Piece> kept = new ArrayList<>();
    for (Piece piece : pieces) {
      boolean isLater = piece.part().tombstones();
      if (from() < version && version < through()) {
        (isLater ? piece.cut(version, Long.MAX_VALUE) : piece.cut(0, version)).ifPresent(kept::add);
      } else if (isLater == (version <= from())) {
        kept.add(piece);
      }
    }
    return storedAs(kept);
  }

  /** The pieces that queries of the present read. */
  List<Piece> unarchived() {
    return withoutDeletedBy(Long.MAX_VALUE).pieces;
  }

  /** The share of the layer at these keys, which may be none. */
  public Layer within(KeyRanges some) {
    if (some.contains(keys)) {
      return this;
    }
    KeyRanges kept = keys.intersection(some);
    return new Layer(
        kept,
        header,
        pieces.stream()
            .filter(piece -> piece.keys().intersects(kept))
            .map(piece -> piece.at(piece.keys().intersection(kept)))
            .toList());
  }

  /** The share of the layer for which a disk with this coverage of each part has all the rows. */
  public Layer held(Function<PartRef, KeyRanges> coverage) {
    return within(PartRef.held(parts(), coverage));
  }

  /** Only the versions in (from, through], of which the layer must have some. */
  Layer cut(long from, long through) {
    if (from <= from() && through() <= through) {
      return this;
    }
    long after = from <= from() ? 0 : from;
    long newest = through() <= through ? Long.MAX_VALUE : through;
    return new Layer(
        keys,
        new LayerHeader(
            Math.max(from, from()), Math.min(through, through()), header.oldest(), header.named()),
        pieces.stream().flatMap(piece -> piece.cut(after, newest).stream()).toList());
  }
}

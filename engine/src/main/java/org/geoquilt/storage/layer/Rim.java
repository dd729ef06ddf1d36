package org.geoquilt.storage.layer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFile;

/**
 * A read-only copy, in memory, of all that a table has at some keys of other workers. Its rows and
 * tombstones carry their versions, so it answers every snapshot from {@code oldest} to {@code
 * checked}. It never counts as a replica. See journal/rims.md.
 *
 * <p>However many neighbours it comes from, it has three layers, so a task opens few segments and
 * their join indexes last. Each layer is a rectangle of keys and versions, which keeps a shape from
 * being in two of them at one key.
 *
 * @param base everything at its keys, up to the version at which it was made
 * @param recent the later changes at the same keys
 * @param added everything at the keys that have come since
 */
public record Rim(RimLayer base, RimLayer recent, RimLayer added, long oldest, long checked) {
  /**
   * The small layers are folded into the base once they have this share of its size, and more. Each
   * change writes them anew and so loses their join indexes, whereas a fold can carry those over.
   */
  private static final int BASE_TO_REST = 64;

  private static final long SMALL_BYTES = 256 << 10;

  /** Returns a rim that has no keys yet. */
  public static Rim empty(long version) {
    return new Rim(RimLayer.NONE, RimLayer.NONE, RimLayer.NONE, 0, version);
  }

  /**
   * What a neighbour has sent of some versions.
   *
   * @param oldest a row that was deleted at or before this version may be missing from it
   */
  public record Copy(RimLayer layer, long oldest) {}

  public KeyRanges keys() {
    return base.keys().union(added.keys());
  }

  public long bytes() {
    return base.bytes() + recent.bytes() + added.bytes();
  }

  /** Returns the segments that have rows, and not tombstones. */
  public List<SegmentFile> rows() {
    return Stream.of(base, recent, added).flatMap(layer -> layer.rows().stream()).toList();
  }

  public Stream<SegmentFile> segments() {
    return Stream.of(base, recent, added).flatMap(RimLayer::segments);
  }

  /** Returns the version of its newest row or tombstone. All later snapshots see the same. */
  public long newest() {
    return segments().mapToLong(file -> file.versions().greatest()).max().orElse(0);
  }

  /**
   * Returns the keys outside which nothing has changed between {@code checked} and a version.
   *
   * @param known the changes after {@code checked}, in order. Some may be left out
   */
  public KeyRanges changedKeys(List<Change> known, long version) {
    KeyRanges changed = KeyRanges.NONE;
    long reached = checked;
    for (Change change : known) {
      if (reached < version && change.previous() == reached) {
        changed = changed.union(change.footprint());
        reached = change.version();
      }
    }
    return reached < version ? KeyRanges.ALL : changed;
  }

  public boolean hasAnyOf(KeyRanges some) {
    return base.keys().intersects(some) || added.keys().intersects(some);
  }

  /** Returns the rim at another version. No change between the two has touched its keys. */
  public Rim unchangedAt(long version) {
    return new Rim(base, recent, added, oldest, version);
  }

  public Rim without(KeyRanges lost) {
    return new Rim(base.without(lost), recent.without(lost), added.without(lost), oldest, checked);
  }

  /** Returns the rim at a later version, given the changes since at every key that had any. */
  public Rim withChanges(List<Copy> changes, long version, RimLayer.Merger merger) {
    List<RimLayer> layers = changes.stream().map(Copy::layer).toList();
    return new Rim(
        base,
        merger.extend(recent, base.keys(), layers),
        merger.extend(added, added.keys(), layers),
        changes.stream().mapToLong(Copy::oldest).reduce(oldest, Math::max),
        version);
  }

  /** Returns a rim of whole copies, whose keys are disjoint and which end at this version. */
  public static Rim of(List<Copy> copies, long version, RimLayer.Merger merger) {
    List<RimLayer> layers = copies.stream().map(Copy::layer).toList();
    KeyRanges keys = layers.stream().map(RimLayer::keys).reduce(KeyRanges.NONE, KeyRanges::union);
    return new Rim(
        RimLayer.NONE,
        RimLayer.NONE,
        merger.extend(RimLayer.NONE, keys, layers),
        copies.stream().mapToLong(Copy::oldest).max().orElse(0),
        version);
  }

  /** Adds a rim of other keys that {@link #of} has made, and that is at the same version. */
  public Rim plus(Rim other, RimLayer.Merger merger) {
    if (other.checked != checked || hasAnyOf(other.keys()) || !other.base.keys().isEmpty()) {
      throw new IllegalArgumentException("the rims do not fit together");
    }
    RimLayer both =
        added.keys().isEmpty()
            ? other.added
            : merger.extend(added, added.keys().union(other.keys()), List.of(other.added));
    return new Rim(base, recent, both, Math.max(oldest, other.oldest), checked);
  }

  /** Returns the same rows in one layer, if the small ones have grown dear to rewrite. */
  public Rim compacted(RimLayer.Merger merger) {
    if (recent.bytes() + added.bytes() <= base.bytes() / BASE_TO_REST + SMALL_BYTES) {
      return this;
    }
    RimLayer all =
        base.keys().isEmpty() ? added : merger.extend(base, keys(), List.of(recent, added));
    return new Rim(all, RimLayer.NONE, RimLayer.NONE, oldest, checked);
  }

  /** Whether it had better be copied anew, since it never drops a deleted row. */
  public boolean isMostlyDead() {
    List<RimLayer> layers = List.of(base, recent, added);
    return bytes() > SMALL_BYTES
        && 2 * countRows(layers, RimLayer::tombstones) > countRows(layers, RimLayer::rows);
  }

  private static long countRows(List<RimLayer> layers, Function<RimLayer, List<SegmentFile>> kind) {
    return layers.stream().map(kind).flatMap(List::stream).mapToLong(SegmentFile::rows).sum();
  }

  /** Returns what the table had at a version that this answers, at all but some keys. */
  public TableSegments view(long version, KeyRanges unwanted) {
    List<Split> rows = new ArrayList<>();
    List<Split> tombstones = new ArrayList<>();
    for (RimLayer layer : List.of(base, recent, added)) {
      KeyRanges keys = layer.keys().minus(unwanted);
      if (!keys.isEmpty()) {
        layer.rows().forEach(file -> rows.add(split(file, keys, version)));
        layer.tombstones().forEach(file -> tombstones.add(split(file, keys, version)));
      }
    }
    return new TableSegments(keys().minus(unwanted), rows, tombstones);
  }

  private static Split split(SegmentFile file, KeyRanges keys, long version) {
    Numbers versions = file.versions();
    BitSet later = new BitSet(0);
    for (int row = 0; versions.greatest() > version && row < file.rows(); row++) {
      later.set(row, versions.get(row) > version);
    }
    return new Split(file, keys, 0, later);
  }
}

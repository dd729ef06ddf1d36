package org.geoquilt.scan;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/** Prepared geometries and delete vectors of one segment, read through the worker's cache. */
public record DerivedData(Segment segment, DerivedDataCache cache) {
  /** Shapes smaller than this are as quick to read again as to look up. */
  private static final int LEAST_BYTES_TO_KEEP = 512;

  /** Of a giant, as much as the segment holds. Null for a collection. */
  public PreparedShape shape(int row, Box box) {
    SpatialForm form = segment.form(row);
    if (form == SpatialForm.POINT) {
      return PreparedShape.of(
          (Geometry) segment.read(segment.tiledColumn(), new int[] {row}).get(0));
    }
    return form == SpatialForm.GIANT || segment.shapeBytes(row) >= LEAST_BYTES_TO_KEEP
        ? cache.value(segment, row, () -> prepare(row, form, box), PreparedShape::heapBytes)
        : prepare(row, form, box);
  }

  private PreparedShape prepare(int row, SpatialForm form, Box box) {
    if (form == SpatialForm.GIANT) {
      return PreparedShape.of(segment.fragments(row), box);
    }
    Fragment whole = EdgeChains.of(segment.wkb(row));
    return whole == null ? null : PreparedShape.of(List.of(whole), box);
  }

  /** The rows that a segment of tombstones names. */
  BitSet deletedBy(Segment tombstones) {
    return rows(
        cache.identity(tombstones),
        IntStream.range(0, tombstones.rows())
            .map(row -> SegmentIndex.find(segment, tombstones.homeKey(row), tombstones.rowId(row)))
            .filter(row -> row >= 0));
  }

  /** The rows that are present at none of these keys. */
  BitSet absentFrom(KeyRanges keys) {
    return rows(keys, IntStream.range(0, segment.rows()).filter(row -> !isPresent(row, keys)));
  }

  private BitSet rows(Object key, IntStream rows) {
    Supplier<BitSet> make = () -> rows.collect(BitSet::new, BitSet::set, BitSet::or);
    return cache.value(segment, key, make, set -> set.size() / Byte.SIZE);
  }

  private boolean isPresent(int row, KeyRanges keys) {
    return keys.contains(segment.homeKey(row))
        || switch (segment.form(row)) {
          case PLACELESS, POINT -> false;
          case ORDINARY -> keys.intersects(SegmentIndex.box(segment, row));
          case GIANT ->
              segment.fragments(row).stream().anyMatch(each -> keys.intersects(each.cell()));
        };
  }
}

package org.geoquilt.join.rollup;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.storage.Segment;

/**
 * The rows of a segment that one rollup has, and the keys at which they may have matches. None of
 * these is changed.
 */
record Chunk(RowRanges rows, IntList bounds, KeyRanges keys) {
  private static final long BYTES_A_CHUNK = 192;

  private record Key(IntList bounds, int size) {}

  /** Returns the one chunk of a segment of shapes. */
  static Chunk ofShapes(Segment segment) {
    RowRanges all = new RowRanges();
    all.add(0, segment.rows());
    return new Chunk(all, all.bounds(), KeyRanges.ALL);
  }

  /** Divides some points at each multiple of a number of rows. */
  static List<Chunk> ofPoints(Segment segment, RowRanges all, int size, DerivedDataCache cache) {
    return cache.value(
        segment,
        new Key(all.bounds(), size),
        () -> divide(segment, all, size),
        made ->
            BYTES_A_CHUNK * made.size()
                + 4L * Integer.BYTES * all.bounds().size()
                + 2L * Long.BYTES * segment.coverage().size());
  }

  private static List<Chunk> divide(Segment segment, RowRanges all, int size) {
    List<Chunk> parts = new ArrayList<>();
    BitSet some = all.groups(size);
    for (int chunk = some.nextSetBit(0); chunk >= 0; chunk = some.nextSetBit(chunk + 1)) {
      BitSet only = new BitSet();
      only.set(chunk);
      RowRanges rows = all.within(only, size);
      KeyRanges span =
          KeyRanges.of(segment.homeKey(rows.first()), segment.homeKey(rows.end() - 1) + 1);
      // The gaps are left out, or a shard that came to fill one would spoil the chunk's rollups.
      parts.add(new Chunk(rows, rows.bounds(), span.intersection(segment.coverage())));
    }
    return parts;
  }
}

package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/**
 * The shapes of one segment that is held here, searched where they lie.
 *
 * @param earlier the segments of the same part that report a shape if they have it too
 * @param longEdged the ids of the rows that came with the plan
 */
record StoredNeighbours(
    SideIndex side,
    List<SideIndex> earlier,
    LongSet longEdged,
    PartialGiants giants,
    Metric metric,
    double bulge)
    implements Neighbours {
  /** Whether a row is here, passes the side's filter and is not deleted. */
  static boolean has(SideIndex side, long home, long id) {
    int row = SegmentIndex.find(side.scan().segment, home, id);
    return row >= 0 && ((FilteredSegmentIndex) side.geometries()).live.contains(row);
  }

  @Override
  public int[] near(Predicate<Box> test) {
    IntArrayList own = new IntArrayList();
    for (int row : side.geometries().search(test)) {
      if (isOwn(row)) {
        own.add(row);
      }
    }
    return side.resolve(own.toIntArray());
  }

  private boolean isOwn(int row) {
    Segment segment = side.scan().segment;
    if (segment.form(row) == SpatialForm.POINT) {
      return side.scan().ranges.contains(segment.homeKey(row));
    }
    return (longEdged.isEmpty() || !longEdged.contains(segment.rowId(row)))
        && (earlier.isEmpty()
            || earlier.stream()
                .noneMatch(other -> has(other, segment.homeKey(row), segment.rowId(row))));
  }

  @Override
  public Neighbour get(int row) {
    Segment segment = side.scan().segment;
    Box box = side.geometries().reach(row);
    if (segment.form(row) == SpatialForm.GIANT) {
      return giants.get(segment.rowId(row), segment.homeKey(row), box);
    }
    return new Neighbour(
        box.widen(bulge, bulge),
        false,
        () -> (Geometry) side.geometries().geometry(new int[] {row}).get(0),
        () -> side.scan().table.indexed(segment, row, metric));
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    return side.expand(left, rows);
  }
}

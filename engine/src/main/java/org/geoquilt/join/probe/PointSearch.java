package org.geoquilt.join.probe;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Supplier;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;

/**
 * A point-in-polygon join, for any shapes: a tree over a batch of points, searched with each shape
 * near them. Every shape that a point can touch is present at the point's key, so this asks nobody,
 * and no point moves.
 */
public final class PointSearch {
  private final LookupSource source;
  private final Runnable checkpoint;
  private final PointProbes probes;
  private final Supplier<PointTree> tree;

  public PointSearch(LookupSource source, PointProbes probes, Runnable checkpoint) {
    this.source = source;
    this.checkpoint = checkpoint;
    this.probes = probes;
    tree = Suppliers.memoize(probes::tree);
  }

  public static boolean areWithin(StoredColumn points, KeyRanges ranges) {
    return ranges.contains(points.span())
        || Arrays.stream(points.rows)
            .allMatch(row -> row < 0 || ranges.contains(points.segment.homeKey(row)));
  }

  public Iterator<Matches> find() {
    Refinement refinement = source.refinement();
    boolean local = refinement.isLocal() || refinement.wherePointMustBeInArea(true) != null;
    Iterator<Matches> found =
        Iterators.concat(
            Iterators.transform(source.near(box -> tree.get().mayTouch(box), local), this::find));
    // A point lies in only one piece of a giant, but may be near several.
    return refinement.needsIntersection()
        ? found
        : Iterators.transform(found, new PieceWitnesses()::keepFirst);
  }

  /** The pairs with a window that has all the points in its interior; otherwise null. */
  private Matches withEnclosingWindow(SideIndex side) {
    Where where = source.refinement().wherePointMustBeInArea(true);
    if (!(side.geometries() instanceof BatchIndex windows && windows.size() == 1)
        || where == null
        || where == Where.BOUNDARY) {
      return null;
    }
    Box bounds = probes.bounds();
    PreparedShape window =
        bounds == null || !windows.reach(0).contains(bounds) ? null : windows.shape(0);
    return window != null && window.encloses(bounds)
        ? new Matches(side, RowNumbers.range(0, probes.size()), new int[probes.size()])
        : null;
  }

  private Iterator<Matches> find(SideIndex side) {
    Matches all = withEnclosingWindow(side);
    if (all != null) {
      return Iterators.singletonIterator(all);
    }
    PointTree points = tree.get();
    int[] rows = side.resolve(side.geometries().search(points::mayTouch));
    CandidateFilter filter =
        new CandidateFilter(
            source.refinement(), new CandidateFilter.Probes(probes::geometry, _ -> null), side);
    Iterator<Matches> found =
        filter.collect(rows, row -> filter.addProbePoints(points, row), checkpoint);
    return side.scan() == null || side.scan().isAllOfItsPart
        ? found
        : Iterators.transform(found, some -> keepOwn(probes, some));
  }

  /**
   * A shape may be in several segments here; the one that speaks for the point's key reports it.
   */
  static Matches keepOwn(PointProbes points, Matches found) {
    KeyRanges ranges = found.side().scan().ranges;
    if (found.side().scan().segment.onlyPoints()) {
      return keepAtHome(found);
    } else if (ranges.contains(points.span())) {
      return found;
    } else if (!ranges.intersects(points.span())) {
      return found.take(new int[0]);
    }
    if (points instanceof PointProbes.Stored(StoredColumn stored)
        && stored.segment.rows() >= BlockRows.SIZE) {
      // The keys of scattered rows are on pages that no join has read.
      RowRanges own = stored.table.derived(stored.segment).rowsAtHome(ranges);
      return found.keep(pair -> own.contains(stored.rows[found.probes()[pair]]));
    }
    return found.keep(pair -> ranges.contains(points.key(found.probes()[pair])));
  }

  /** A point of the side is reported by the segment that speaks for its own key. */
  static Matches keepAtHome(Matches found) {
    SegmentScan scan = found.side().scan();
    return found.keep(pair -> scan.ranges.contains(scan.segment.homeKey(found.rows()[pair])));
  }
}

package org.geoquilt.join.pipeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.DistanceTest;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.PointProbes;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/** The places that match a join's one broadcast shape, as a {@link WindowFilter} tests them. */
sealed interface WindowRegion {
  /** How many of the places in a box match. */
  enum Overlap {
    NONE,
    ALL,
    UNKNOWN
  }

  Overlap overlap(Box box);

  /** Returns the positions of exactly those of some stored points that match, in any order. */
  IntArrayList select(StoredColumn points);

  /** Returns null unless the join drops those of a segment's points that miss one shape. */
  static WindowRegion of(SpatialJoinOperator join, Segment points, Runnable checkpoint) {
    LookupSource side = join.side();
    if (!side.pages().equals(SidePages.NONE)
        || !side.srids().accepts(points.srids())
        || !(side.indexes().getFirst().geometries() instanceof BatchIndex window)
        || window.size() != 1
        || window.reach(0).isEmpty()) {
      return null;
    }
    Geometry shape = (Geometry) window.geometry(new int[1]).get(0);
    return switch (join.plan.predicate().reach()) {
      case INTERSECTION ->
          ofArea(shape, window.shape(0), side.refinement().wherePointMustBeInArea(true));
      case BOXES ->
          Double.isFinite(Box.of(shape).margin())
              ? new Rectangle(Box.of(shape).inSinglePrecision(), true)
              : null;
      case PLANAR, GEODESIC -> {
        DistanceTest test = DistanceTest.of(join.plan.predicate());
        yield test != null
                && DistanceTest.suits(window.distance(0))
                && test.metric().suits(SegmentIndex.of(points).runs.bounds())
                && window.indexed(0, test.metric()) != null
            ? new Vicinity(window, test, side, checkpoint)
            : null;
      }
    };
  }

  private static WindowRegion ofArea(Geometry shape, PreparedShape prepared, Where where) {
    if (where == null || where == Where.BOUNDARY || prepared == null || !prepared.isArea()) {
      return null;
    }
    return where == Where.ANYWHERE && shape.isRectangle()
        ? new Rectangle(Box.of(shape), false)
        : new Area(prepared, where);
  }

  /**
   * A closed box.
   *
   * @param roundsPoints whether a point stands for the floats around it, as it does for {@code &&}
   */
  record Rectangle(Box bounds, boolean roundsPoints) implements WindowRegion {
    @Override
    public Overlap overlap(Box box) {
      if (bounds.contains(box)) {
        return Overlap.ALL;
      }
      return bounds.intersects(roundsPoints ? box.inSinglePrecision() : box)
          ? Overlap.UNKNOWN
          : Overlap.NONE;
    }

    @Override
    public IntArrayList select(StoredColumn points) {
      double[] x = new double[points.size()];
      double[] y = new double[x.length];
      points.segment.readPoints(points.rows, x, y);
      int[] found = new int[x.length];
      int count = 0;
      for (int i = 0; i < x.length; i++) {
        found[count] = i;
        count += matches(x[i], y[i]) ? 1 : 0;
      }
      return IntArrayList.wrap(found, count);
    }

    private boolean matches(double x, double y) {
      return roundsPoints
          ? !Double.isNaN(x + y) && bounds.intersects(new Box(x, y, x, y).inSinglePrecision())
          : bounds.contains(x, y);
    }
  }

  /** Any other polygon, or its interior. */
  record Area(PreparedShape shape, Where where) implements WindowRegion {
    @Override
    public Overlap overlap(Box box) {
      return shape.misses(box) ? Overlap.NONE : shape.encloses(box) ? Overlap.ALL : Overlap.UNKNOWN;
    }

    @Override
    public IntArrayList select(StoredColumn points) {
      IntArrayList found = new IntArrayList(points.size());
      points.points().findIn(shape, where, found);
      return found;
    }
  }

  /** All within a distance of a shape. The join's own search tests the points near the limit. */
  record Vicinity(BatchIndex window, DistanceTest test, LookupSource side, Runnable checkpoint)
      implements WindowRegion {
    @Override
    public Overlap overlap(Box box) {
      if (!window.reach(0).intersects(box)) {
        return Overlap.NONE;
      }
      IndexedShape shape = window.indexed(0, test.metric());
      return switch (test.decideAll(shape, window.bulgingBox(0), box, window.distance(0))) {
        case NEARER -> Overlap.ALL;
        case FARTHER -> Overlap.NONE;
        case TOO_CLOSE_TO_CALL -> Overlap.UNKNOWN;
      };
    }

    @Override
    public IntArrayList select(StoredColumn points) {
      IntArrayList found = new IntArrayList(points.size());
      new PointSearch(side, new PointProbes.Stored(points), checkpoint)
          .find()
          .forEachRemaining(matches -> found.addElements(found.size(), matches.probes()));
      return found;
    }
  }
}

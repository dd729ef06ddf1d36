package org.geoquilt.join.probe;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/**
 * The places that match a join's one broadcast shape: a box, a drawn polygon, or all within a
 * distance of something. It tells whether a box lies inside, outside or in doubt, which decides
 * whole runs of stored points, lines and polygons unread.
 */
public sealed interface WindowRegion {
  /** How many of the places in a box match. */
  enum Overlap {
    NONE,
    ALL,
    UNKNOWN
  }

  Overlap overlap(Box box);

  /** Returns the positions of exactly those of some stored points that match, in any order. */
  IntArrayList select(StoredColumn points);

  /** Returns the same for the lines, polygons or points whose stored boxes lie in this one. */
  default Overlap overlapOfShapes(Box box) {
    return overlap(box);
  }

  /** Returns the same for a giant's box, from which its arcs may stray any distance. */
  default Overlap overlapOfGiant(Box box) {
    return overlapOfShapes(box);
  }

  /** Adds the positions of the stored shapes that surely match, and of those that are in doubt. */
  default void sort(StoredColumn shapes, IntArrayList matching, IntArrayList doubtful) {
    PackedRTree runs = SegmentIndex.of(shapes.segment).runs;
    int run = -1;
    Overlap ofRun = Overlap.UNKNOWN;
    for (int at = 0; at < shapes.size(); at++) {
      int row = shapes.rows[at];
      SpatialForm form = row < 0 ? SpatialForm.PLACELESS : shapes.segment.form(row);
      if (form == SpatialForm.PLACELESS) {
        doubtful.add(at);
        continue;
      } else if (row / Segment.RUN_ROWS != run) {
        run = row / Segment.RUN_ROWS;
        ofRun = overlapIfBounded(runs.leaf(run), false);
      }
      boolean isGiant = form == SpatialForm.GIANT;
      switch (ofRun == Overlap.UNKNOWN || isGiant
          ? overlapIfBounded(SegmentIndex.box(shapes.segment, row), isGiant)
          : ofRun) {
        case ALL -> matching.add(at);
        case UNKNOWN -> doubtful.add(at);
        case NONE -> {}
      }
    }
  }

  private Overlap overlapIfBounded(Box box, boolean isGiant) {
    if (box.isEmpty() || !Double.isFinite(box.margin())) {
      return Overlap.UNKNOWN;
    }
    return isGiant ? overlapOfGiant(box) : overlapOfShapes(box);
  }

  /** Returns null unless the side is one shape, with which the segment's rows can be compared. */
  static WindowRegion of(
      JoinEdge edge, LookupSource side, DerivedData probes, Runnable checkpoint) {
    if (!(edge.side() instanceof JoinSide.BroadcastSide)
        || edge.probe().distance() != null
        || !side.pages().equals(SidePages.NONE)
        || !side.srids().accepts(probes.segment().srids())
        || !(side.indexes().getFirst().geometries() instanceof BatchIndex window)
        || window.size() != 1
        || window.reach(0).isEmpty()) {
      return null;
    }
    Geometry shape = (Geometry) window.geometry(new int[1]).get(0);
    return switch (edge.predicate().reach()) {
      case INTERSECTION ->
          ofArea(shape, window.shape(0), side.refinement().wherePointMustBeInArea(true));
      case BOXES -> {
        Box reach = Box.of(shape).reachInSinglePrecision();
        yield reach == null ? null : new Rectangle(reach);
      }
      case PLANAR, GEODESIC -> {
        DistanceTest test = DistanceTest.of(edge.predicate());
        yield test != null
                && DistanceTest.suits(window.distance(0))
                && test.metric().suits(SegmentIndex.of(probes.segment()).runs.bounds())
                && window.indexed(0, test.metric()) != null
            ? new Surround(window, test, bulge(probes, test), side, checkpoint)
            : null;
      }
    };
  }

  private static double bulge(DerivedData probes, DistanceTest test) {
    return test.metric().isGeodesic() && !probes.segment().onlyPoints()
        ? probes.greatestBulge()
        : 0;
  }

  private static WindowRegion ofArea(Geometry shape, PreparedShape prepared, Where where) {
    if (where == null || where == Where.BOUNDARY || prepared == null || !prepared.isArea()) {
      return null;
    }
    return where == Where.ANYWHERE && shape.isRectangle()
        ? new Rectangle(Box.of(shape))
        : new Area(prepared, where);
  }

  /** A closed box. */
  record Rectangle(Box bounds) implements WindowRegion {
    @Override
    public Overlap overlap(Box box) {
      if (bounds.contains(box)) {
        return Overlap.ALL;
      }
      return bounds.intersects(box) ? Overlap.UNKNOWN : Overlap.NONE;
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
        count += bounds.contains(x[i], y[i]) ? 1 : 0;
      }
      return IntArrayList.wrap(found, count);
    }
  }

  /** Any other polygon, or its interior. */
  record Area(PreparedShape shape, Where where) implements WindowRegion {
    @Override
    public Overlap overlap(Box box) {
      return shape.misses(box) ? Overlap.NONE : shape.encloses(box) ? Overlap.ALL : Overlap.UNKNOWN;
    }

    /** A polygon that has collapsed has no interior, and so is not within anything. */
    @Override
    public Overlap overlapOfShapes(Box box) {
      Overlap overlap = overlap(box);
      return overlap == Overlap.ALL && where == Where.INTERIOR ? Overlap.UNKNOWN : overlap;
    }

    @Override
    public IntArrayList select(StoredColumn points) {
      IntArrayList found = new IntArrayList(points.size());
      points.points().findIn(shape, where, found);
      return found;
    }
  }

  /**
   * All within a distance of a shape. The join's own search tests the points near the limit.
   *
   * @param bulge at least that of any stored shape but a giant; 0 on the plane
   */
  record Surround(
      BatchIndex window, DistanceTest test, double bulge, LookupSource side, Runnable checkpoint)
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

    /** On the globe an edge may leave the box of its ends. */
    @Override
    public Overlap overlapOfShapes(Box box) {
      Box wide = bulge == 0 ? box : box.widen(bulge, bulge);
      return test.metric().suits(wide) ? overlap(wide) : overlapOfGiant(box);
    }

    @Override
    public Overlap overlapOfGiant(Box box) {
      Overlap overlap = overlap(box);
      return overlap == Overlap.NONE && test.metric().isGeodesic() ? Overlap.UNKNOWN : overlap;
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

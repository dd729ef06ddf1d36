package org.geoquilt.join.probe;

import java.util.HashSet;
import java.util.Set;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.locationtech.jts.geom.Geometry;

/**
 * Fails a join as nested loops would, when a probe has another SRID than some row of the other
 * side. A search would never bring the two together, since their coordinates mean different things.
 *
 * <p>Whatever skips probes unread must first ask {@link #accepts}. The searches then need not look
 * at SRIDs at all. Empty shapes have no place, and so no SRID that could matter.
 *
 * @param side the SRIDs that the side's rows have; {@code SridResolution} makes them exact
 */
public record SridCheck(Reach reach, Set<Integer> side) {
  /** Whether no probe with one of these SRIDs can fail. */
  public boolean accepts(Set<Integer> probes) {
    for (int probe : probes) {
      for (int other : side) {
        if (clash(probe, other)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Decodes the probes, and fails if any does clash. */
  public void verify(Vector probes) {
    for (int probe : sridsOf(probes)) {
      for (int other : side) {
        if (clash(probe, other)) {
          throw Geometries.mixedSrids(Integer.toString(probe), Integer.toString(other));
        }
      }
    }
  }

  /** Of the shapes that are neither NULL nor empty. */
  public static Set<Integer> sridsOf(Vector shapes) {
    PointColumn points = shapes.size() == 0 ? null : PointColumn.of(shapes);
    if (points != null) {
      return Set.of(points.srid());
    }
    Set<Integer> srids = new HashSet<>();
    int last = -1;
    for (int row = 0; row < shapes.size(); row++) {
      if (shapes.get(row) instanceof Geometry shape
          && shape.getSRID() != last
          && !shape.isEmpty()) {
        last = shape.getSRID();
        srids.add(last);
      }
    }
    return srids;
  }

  /** PostGIS's box operators overlook SRIDs, and its cast to geography reads none as WGS 84. */
  private boolean clash(int one, int other) {
    return switch (reach) {
      case BOXES -> false;
      case INTERSECTION, PLANAR -> one != other;
      case GEODESIC -> Geometries.geographySrid(one) != Geometries.geographySrid(other);
    };
  }
}

package org.geoquilt.storage.write;

import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.locationtech.jts.geom.Geometry;

/**
 * Mergeable statistics: all that the catalog learns of some rows as they are written. Each writer
 * has a {@link Collector}; a part that has several writers, or that is merged from several parts,
 * gets their {@link #merge}.
 *
 * @param footprint outside which none of the rows is present
 */
public record PartFacts(long rows, KeyRanges footprint, GeometrySummary geometry) {
  public static final PartFacts NONE = new PartFacts(0, KeyRanges.NONE, GeometrySummary.NONE);

  /** Of these rows and the others. */
  public PartFacts merge(PartFacts other) {
    return new PartFacts(
        rows + other.rows, footprint.union(other.footprint), geometry.merge(other.geometry));
  }

  /** Sees each row of one writer. */
  static final class Collector {
    private final FootprintBuilder footprint = new FootprintBuilder();
    private GeometrySummary summary = GeometrySummary.NONE;
    private long rows;

    /** Those that the summary has yet to count. */
    private long morePoints;

    void add(Geometry geometry, Presence presence) {
      addTombstone(presence);
      boolean nothingNew =
          presence.form() == SpatialForm.POINT
              && summary.pointKeys().equals(KeyRanges.ALL)
              && summary
                  .extents()
                  .getOrDefault(geometry.getSRID(), Box.EMPTY)
                  .contains(presence.box());
      if (nothingNew) {
        morePoints++;
      } else {
        summary = summary.merge(GeometrySummary.of(geometry, presence));
      }
    }

    /** Adds what the rows that {@link #addTombstone} has counted show. */
    void add(GeometrySummary ofRows) {
      summary = summary.merge(ofRows);
    }

    void add(PointColumn points, long[] keys) {
      addTombstones(keys);
      double minX = Double.POSITIVE_INFINITY;
      double minY = Double.POSITIVE_INFINITY;
      double maxX = Double.NEGATIVE_INFINITY;
      double maxY = Double.NEGATIVE_INFINITY;
      for (int row = 0; row < keys.length; row++) {
        minX = Math.min(minX, points.x()[row]);
        minY = Math.min(minY, points.y()[row]);
        maxX = Math.max(maxX, points.x()[row]);
        maxY = Math.max(maxY, points.y()[row]);
      }
      Box extent = new Box(minX, minY, maxX, maxY);
      summary = summary.merge(GeometrySummary.ofPoints(extent, points.srid(), keys));
    }

    void addTombstone(Presence presence) {
      footprint.add(presence);
      rows++;
    }

    void addTombstones(long[] keys) {
      footprint.addAll(keys);
      rows += keys.length;
    }

    long rows() {
      return rows;
    }

    PartFacts facts() {
      return new PartFacts(rows, footprint.ranges(), summary.plusPoints(morePoints));
    }
  }
}

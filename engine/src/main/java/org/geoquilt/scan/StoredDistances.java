package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Set;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.runtime.Checkpoint;

/**
 * Distances from stored lines and polygons, by the indexes that are kept with their segments. The
 * function itself would index each shape anew in every query.
 */
final class StoredDistances {
  private final StoredColumn shapes;
  private final Metric metric;

  /** The shapes that this batch has asked for. */
  private final Int2ObjectMap<IndexedShape> indexed = new Int2ObjectOpenHashMap<>();

  private StoredDistances(StoredColumn shapes, Metric metric) {
    this.shapes = shapes;
    this.metric = metric;
  }

  /** Measures as {@link MeasurableShapes} does, to plain points or to other stored shapes. */
  static double[] between(StoredColumn shapes, Vector others, Metric metric) {
    PointColumn points = PointColumn.of(others);
    StoredColumn stored = points == null ? StoredColumn.tiledBehind(others) : null;
    Set<Integer> srids = shapes.segment.srids();
    if (srids.size() != 1
        || (metric.isGeodesic() && !Geometries.canBeGeography(srids.iterator().next()))
        || !(points != null
            ? srids.contains(points.srid())
            : stored != null && !stored.isPoints() && srids.equals(stored.segment.srids()))) {
      return null;
    }
    StoredDistances own = new StoredDistances(shapes, metric);
    StoredDistances theirs = stored == null ? null : new StoredDistances(stored, metric);
    double[] distances = new double[shapes.size()];
    for (int at = 0; at < distances.length; at++) {
      Checkpoint.poll();
      distances[at] =
          theirs == null ? own.to(at, points.x()[at], points.y()[at]) : own.to(at, theirs);
    }
    return distances;
  }

  private double to(int at, double x, double y) {
    IndexedShape shape = metric.suits(x, y) ? shape(at) : null;
    return shape == null ? Double.NaN : shape.distance(x, y, metric);
  }

  private double to(int at, StoredDistances others) {
    IndexedShape shape = shape(at);
    IndexedShape other = shape == null ? null : others.shape(at);
    return other == null ? Double.NaN : shape.distance(other, metric);
  }

  /** Returns null if only the function can measure it. */
  private IndexedShape shape(int at) {
    int row = shapes.rows[at];
    IndexedShape shape = indexed.get(row);
    if (shape == null && row >= 0) {
      Box box = SegmentIndex.box(shapes.segment, row);
      shape =
          !box.isEmpty() && metric.suits(box)
              ? shapes.table.indexed(shapes.segment, row, metric)
              : null;
      indexed.put(row, shape);
    }
    return shape;
  }
}

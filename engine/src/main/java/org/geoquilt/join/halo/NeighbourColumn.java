package org.geoquilt.join.halo;

import java.util.IdentityHashMap;
import java.util.Set;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.MeasurableShapes;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.runtime.Checkpoint;
import org.locationtech.jts.geom.Geometry;

/**
 * The geometry that a distance join gives of its side. Most often all that is asked of it is a
 * distance, and for that a giant need not be fetched.
 */
final class NeighbourColumn extends LazyVector implements MeasurableShapes {
  private final Neighbourhood neighbourhood;

  private final Neighbour[] shapes;
  private final Measured measured;

  /** Of the shapes; -1 for NULL. */
  private final int[] rows;

  NeighbourColumn(Neighbourhood neighbourhood, Neighbour[] shapes, Measured measured) {
    this(neighbourhood, shapes, measured, RowNumbers.range(0, shapes.length));
  }

  private NeighbourColumn(
      Neighbourhood neighbourhood, Neighbour[] shapes, Measured measured, int[] rows) {
    this.neighbourhood = neighbourhood;
    this.shapes = shapes;
    this.measured = measured;
    this.rows = rows;
  }

  @Override
  public int size() {
    return rows.length;
  }

  @Override
  public NeighbourColumn take(int[] positions) {
    return new NeighbourColumn(neighbourhood, shapes, measured, RowNumbers.take(rows, positions));
  }

  @Override
  protected Vector load() {
    IdentityHashMap<Neighbour, Geometry> decoded = new IdentityHashMap<>();
    Object[] values = new Object[rows.length];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          rows[i] < 0 ? null : decoded.computeIfAbsent(shapes[rows[i]], Neighbour::geometry);
    }
    return new ObjectVector(values);
  }

  @Override
  public double[] distancesTo(Vector vector, Metric metric) {
    Set<Integer> srids = neighbourhood.side.geometry().srids();
    if (srids.size() != 1 || !Neighbourhood.suits(metric, neighbourhood.side.geometry())) {
      return null;
    }
    Places others = new Places(vector, metric);
    if (!srids.containsAll(others.srids())) {
      return null;
    }
    double[] distances = new double[rows.length];
    for (int i = 0; i < distances.length; i++) {
      Checkpoint.poll();
      distances[i] = rows[i] < 0 ? Double.NaN : measured.of(rows[i], others, i, metric);
      if (Double.isNaN(distances[i]) && rows[i] >= 0) {
        distances[i] = distance(others, i, shapes[rows[i]], metric);
      }
    }
    return distances;
  }

  /** What the neighbourhood has of a giant is tried before the whole. */
  private double distance(Places others, int row, Neighbour shape, Metric metric) {
    boolean isIndexedAlike = metric.isGeodesic() == neighbourhood.metric.isGeodesic();
    double distance =
        isIndexedAlike && others.suits(row)
            ? others.distance(row, shape, neighbourhood, metric)
            : Double.NaN;
    IndexedShape whole =
        Double.isNaN(distance) && others.suitsInPieces(row) ? shape.wholeShape(metric) : null;
    return whole == null ? distance : others.distance(row, whole, metric);
  }
}

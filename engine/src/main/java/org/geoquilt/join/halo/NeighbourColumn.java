package org.geoquilt.join.halo;

import java.util.IdentityHashMap;
import java.util.Set;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.MeasurableShapes;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.locationtech.jts.geom.Geometry;

/**
 * The geometry that a distance join gives of its side. Most often all that is asked of it is a
 * distance, and for that a giant need not be fetched.
 */
final class NeighbourColumn extends LazyVector implements MeasurableShapes {
  private final Neighbourhood neighbourhood;

  /** With null for NULL. */
  private final Neighbour[] shapes;

  NeighbourColumn(Neighbourhood neighbourhood, Neighbour[] shapes) {
    this.neighbourhood = neighbourhood;
    this.shapes = shapes;
  }

  @Override
  public int size() {
    return shapes.length;
  }

  @Override
  public NeighbourColumn take(int[] rows) {
    Neighbour[] taken = new Neighbour[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = rows[i] < 0 ? null : shapes[rows[i]];
    }
    return new NeighbourColumn(neighbourhood, taken);
  }

  @Override
  protected Vector load() {
    IdentityHashMap<Neighbour, Geometry> decoded = new IdentityHashMap<>();
    Object[] values = new Object[shapes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          shapes[i] == null ? null : decoded.computeIfAbsent(shapes[i], Neighbour::geometry);
    }
    return new ObjectVector(values);
  }

  @Override
  public double[] distancesTo(Vector vector, Metric metric) {
    Set<Integer> srids = neighbourhood.side.geometry().srids();
    if (metric.isGeodesic() != neighbourhood.metric.isGeodesic() || srids.size() != 1) {
      return null;
    }
    Places others = new Places(vector, metric);
    if (!srids.containsAll(others.srids())) {
      return null;
    }
    double[] distances = new double[shapes.length];
    for (int row = 0; row < distances.length; row++) {
      IndexedShape shape = shapes[row] == null || !others.suits(row) ? null : shapes[row].shape();
      double distance = shape == null ? Double.NaN : others.distance(row, shape, metric);
      boolean isSure =
          distance < Double.POSITIVE_INFINITY
              && (!shapes[row].isPartial
                  || neighbourhood.covers(others.box(row), others.bulge(row), distance));
      distances[row] = isSure ? distance : Double.NaN;
    }
    return distances;
  }
}

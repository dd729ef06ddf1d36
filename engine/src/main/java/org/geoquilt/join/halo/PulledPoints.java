package org.geoquilt.join.halo;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Iterator;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.locationtech.jts.geom.Geometry;

/**
 * Points in memory, for a search that takes them one by one.
 *
 * @param geometry NULL throughout unless the side outputs it
 * @param outputs one row for each point
 */
record PulledPoints(PointTree points, Vector geometry, Batch outputs, Metric metric)
    implements Neighbours {
  @Override
  public int[] near(Predicate<Box> test) {
    IntArrayList rows = new IntArrayList();
    points.findIn(Box.EVERYWHERE, test, rows);
    return rows.toIntArray();
  }

  @Override
  public void searchNearestFirst(Horizon horizon, IntConsumer visitor) {
    points.searchNearestFirst(horizon, visitor);
  }

  @Override
  public Neighbour get(int row) {
    Box place = new Box(points.x(row), points.y(row), points.x(row), points.y(row));
    Supplier<Geometry> point = () -> (Geometry) geometry.get(row);
    return new Neighbour(place, metric, point, by -> IndexedShape.of(point.get(), by));
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    return Iterators.singletonIterator(new CandidatePairs(left, outputs, rows));
  }
}

package org.geoquilt.join.halo;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.operator.hashjoin.CandidatePairs;

/** Shapes in memory under a packed R-tree, each with the list of its output rows. */
final class PulledNeighbours implements Neighbours {
  private final List<Neighbour> shapes;
  private final PackedRTree tree;
  private final FactorizedRows lists;
  private final Batch outputs;

  /**
   * For shapes that are roughly in curve order.
   *
   * @param shapeOfOutput -1 for an output row that does not count
   */
  PulledNeighbours(List<Neighbour> shapes, int[] shapeOfOutput, Batch outputs) {
    this.shapes = shapes;
    this.outputs = outputs;
    tree = PackedRTree.over(shapes.stream().map(shape -> shape.box).toArray(Box[]::new));
    lists = new FactorizedRows(shapeOfOutput, shapes.size());
  }

  @Override
  public int[] near(Predicate<Box> test) {
    IntArrayList rows = new IntArrayList();
    tree.search(0, shapes.size(), 1, test, (row, _) -> rows.add(row));
    return rows.toIntArray();
  }

  @Override
  public void searchNearestFirst(Horizon horizon, IntConsumer visitor) {
    tree.searchNearestFirst(horizon, 0, visitor);
  }

  @Override
  public Neighbour get(int row) {
    return shapes.get(row);
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    return Iterators.transform(
        lists.expand(rows),
        some ->
            new CandidatePairs(RowNumbers.take(left, some.positions()), outputs, some.members()));
  }
}

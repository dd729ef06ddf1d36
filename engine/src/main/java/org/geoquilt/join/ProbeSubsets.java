package org.geoquilt.join;

import com.google.common.collect.Iterators;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Function;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.DistinctRows;
import org.geoquilt.scan.StoredColumn;
import org.locationtech.jts.geom.Geometry;

/**
 * Searches with some of a batch's probes, and gives the pairs their positions in the whole batch.
 */
final class ProbeSubsets {
  /** A shape with no more is as quick to search for again as to recognise. */
  private static final int FEW_VERTICES = 16;

  private ProbeSubsets() {}

  /**
   * For each row, the first with the same large shape and its distance, or else itself. Giants are
   * compared by value, since each batch that was decoded brings a copy of its own.
   */
  static int[] firstAlike(Vector shapes, Vector distances) {
    Map<Object, Map<Object, Integer>> ofGiants = new HashMap<>();
    Function<Geometry, Map<Object, Integer>> byDistance =
        shape ->
            SharedValues.isLarge(shape)
                ? ofGiants.computeIfAbsent(
                    ValueOrder.key(Type.GEOMETRY, shape), _ -> new HashMap<>())
                : new HashMap<>();
    IdentityHashMap<Geometry, Map<Object, Integer>> firsts = new IdentityHashMap<>(2);
    int[] alike = RowNumbers.range(0, shapes.size());
    for (int row = 0; row < alike.length; row++) {
      if (shapes.get(row) instanceof Geometry shape && shape.getNumPoints() > FEW_VERTICES) {
        Integer first =
            firsts
                .computeIfAbsent(shape, byDistance)
                .putIfAbsent(distances == null ? null : distances.get(row), row);
        alike[row] = first == null ? row : first;
      }
    }
    return alike;
  }

  /** Earlier edges repeat a row for each of its matches; it need only probe once. */
  static Iterator<CandidatePairs> onceForEachRow(
      StoredColumn probes, Function<StoredColumn, Iterator<CandidatePairs>> search) {
    DistinctRows distinct = DistinctRows.of(probes.rows);
    if (distinct.isIdentity()) {
      return search.apply(probes);
    }
    return repeated(distinct, search.apply(probes.at(distinct.values())));
  }

  static Iterator<CandidatePairs> repeated(DistinctRows distinct, Iterator<CandidatePairs> once) {
    FactorizedRows repeats = new FactorizedRows(distinct.positions(), distinct.values().length);
    return Iterators.concat(Iterators.transform(once, pairs -> repeat(pairs, repeats)));
  }

  static Iterator<CandidatePairs> ofSome(
      StoredColumn probes,
      int[] positions,
      Function<StoredColumn, Iterator<CandidatePairs>> search) {
    if (positions.length == 0) {
      return Collections.emptyIterator();
    }
    return positions.length == probes.size()
        ? search.apply(probes)
        : renumber(search.apply(probes.take(positions)), positions);
  }

  static Iterator<CandidatePairs> renumber(Iterator<CandidatePairs> found, int[] positions) {
    return Iterators.transform(
        found,
        pairs ->
            new CandidatePairs(
                RowNumbers.take(positions, pairs.left()), pairs.rightRows(), pairs.right()));
  }

  private static Iterator<CandidatePairs> repeat(CandidatePairs pairs, FactorizedRows repeats) {
    return Iterators.transform(
        repeats.expand(pairs.left()),
        some ->
            new CandidatePairs(
                some.members(),
                pairs.rightRows(),
                RowNumbers.take(pairs.right(), some.positions())));
  }
}

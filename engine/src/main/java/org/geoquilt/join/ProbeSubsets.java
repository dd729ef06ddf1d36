package org.geoquilt.join;

import com.google.common.collect.Iterators;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Function;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.DistinctRows;
import org.geoquilt.scan.StoredColumn;

/**
 * Searches with some of a batch's probes, and gives the pairs their positions in the whole batch.
 */
final class ProbeSubsets {
  private ProbeSubsets() {}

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

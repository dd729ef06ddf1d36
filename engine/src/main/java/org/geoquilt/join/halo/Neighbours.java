package org.geoquilt.join.halo;

import java.util.Iterator;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.operator.hashjoin.CandidatePairs;

/** Some numbered shapes of a {@link Neighbourhood}. No row of the side is among two of these. */
public interface Neighbours {
  /** The rows that have output, and whose box passes a test that also holds of any larger box. */
  int[] near(Predicate<Box> test);

  /** Visits at least those of them within the horizon, roughly the nearest first. */
  void searchNearestFirst(Horizon horizon, IntConsumer visitor);

  Neighbour get(int row);

  /** Pairs each {@code left[i]} with all the output of {@code rows[i]}, less its geometry. */
  Iterator<CandidatePairs> expand(int[] left, int[] rows);
}

package org.geoquilt.operator.hashjoin;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;

/**
 * Candidates of a join: row {@code left[i]} of a left batch with row {@code right[i]} of these
 * rows, in any order. The arrays are handed on, so nobody may change them afterwards.
 */
public record CandidatePairs(int[] left, Batch rightRows, int[] right) {
  public int size() {
    return left.length;
  }

  CandidatePairs take(int[] positions) {
    return positions.length == size()
        ? this
        : new CandidatePairs(
            RowNumbers.take(left, positions), rightRows, RowNumbers.take(right, positions));
  }

  CandidatePairs slice(int from, int to) {
    return to - from == size() ? this : take(RowNumbers.range(from, to));
  }
}

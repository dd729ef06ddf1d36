package org.geoquilt.join.probe;

import java.util.Arrays;
import java.util.Iterator;
import java.util.function.IntPredicate;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.join.index.PairList;
import org.geoquilt.operator.hashjoin.CandidatePairs;

/** Pairs that satisfy an edge's predicate: {@code probes[i]} with the side's {@code rows[i]}. */
public record Matches(SideIndex side, int[] probes, int[] rows) {
  /** Takes the pairs out of a list, which starts again with none. */
  public static Matches drain(PairList pairs, SideIndex side) {
    int size = pairs.size;
    pairs.size = 0;
    return new Matches(side, Arrays.copyOf(pairs.probes, size), Arrays.copyOf(pairs.rows, size));
  }

  /** Each probe with the output rows that its matches stand for. */
  public Iterator<CandidatePairs> expand() {
    return side.expand(probes, rows);
  }

  Matches keep(IntPredicate pair) {
    int[] kept = new int[rows.length];
    int count = 0;
    for (int position = 0; position < rows.length; position++) {
      kept[count] = position;
      count += pair.test(position) ? 1 : 0;
    }
    return count == rows.length ? this : take(Arrays.copyOf(kept, count));
  }

  Matches take(int[] positions) {
    return new Matches(side, RowNumbers.take(probes, positions), RowNumbers.take(rows, positions));
  }
}

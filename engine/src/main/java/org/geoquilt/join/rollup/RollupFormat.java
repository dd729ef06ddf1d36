package org.geoquilt.join.rollup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/**
 * A {@link Rollup} as bytes that only the same build reads. They name the pivot's shapes by their
 * ids, since {@link ShapeNumbers} last only as long as the process.
 */
final class RollupFormat {
  record Encoded(List<Batch> layers, long[] knownIds, int[] deleted) {}

  private static final RecordCodec<Encoded> CODEC = RecordCodec.of(Encoded.class);

  private RollupFormat() {}

  static byte[] encode(Rollup rollup, int pivotColumn, ShapeNumbers numbers) {
    List<Batch> layers =
        rollup.layers.stream()
            .filter(cells -> cells.size() > 0)
            .map(cells -> withShapes(cells.states(), pivotColumn, numbers::idsOf))
            .toList();
    long[] known = rollup.known.stream().asLongStream().toArray();
    return CODEC.encode(new Encoded(layers, numbers.idsOf(known), rollup.deleted));
  }

  /** Shapes that the worker no longer has are left out. One that comes back is joined again. */
  static Rollup decode(byte[] bytes, RollupPlan plan, PivotShapes pivot) {
    Encoded encoded = CODEC.decode(bytes);
    Batch states = Batch.concat(plan.cellGrouping().stateTypes(), encoded.layers);
    states = withShapes(states, plan.pivotColumn(), pivot::numbersOf);
    if (plan.pivot != RollupPlan.NONE && states.size() > 0) {
      long[] shapes = ((LongVector) states.column(plan.pivotColumn())).values();
      states = states.take(IntStream.range(0, shapes.length).filter(i -> shapes[i] >= 0).toArray());
    }
    BitSet known = new BitSet();
    Arrays.stream(pivot.numbersOf(encoded.knownIds))
        .filter(number -> number >= 0)
        .forEach(number -> known.set((int) number));
    return new Rollup(List.of(new Cells(plan, states.flat())), known, encoded.deleted, null);
  }

  /** Replaces the names of the pivot's shapes in some cells, if there is a pivot. */
  static Batch withShapes(Batch states, int pivotColumn, UnaryOperator<long[]> renaming) {
    if (pivotColumn == RollupPlan.NONE || states.size() == 0) {
      return states;
    }
    List<Vector> columns = new ArrayList<>(states.columns());
    long[] shapes = ((LongVector) columns.get(pivotColumn).flat()).values();
    columns.set(pivotColumn, new LongVector(renaming.apply(shapes)));
    return new Batch(states.size(), columns);
  }
}

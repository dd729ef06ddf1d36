package org.geoquilt.operator.hashjoin;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.key.HashSpill;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;

/**
 * A Grace hash join, of any kind: it keeps its right rows in memory and streams the left ones past
 * them. If they do not fit, both sides go to disk by the hash of their keys, and are joined part by
 * part.
 */
public final class HashJoin extends ConcatenatedSource {
  private final Join plan;
  private final JoinKeys keys;
  private final BatchSource left;
  private final BatchSource right;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final HashSpill leftSpill;
  private final HashSpill rightSpill;

  /** The right rows that match nothing for a NULL, if they are kept. They could not be divided. */
  private final HashSpill unmatchableSpill;

  private final Projection leftKeys;
  private final JoinOutput pairJoin;
  private final BitSet matchedRight = new BitSet();

  /** Null before the right rows are read, and if they were spilled. */
  private JoinHashTable table;

  private boolean finished;

  public HashJoin(
      Join plan, BatchSource left, BatchSource right, OperatorContext context, int level) {
    this.plan = plan;
    this.keys = JoinKeys.of(plan);
    this.left = left;
    this.right = right;
    this.context = context;
    this.memory = context.memory().reserve("a join");
    this.leftSpill = new HashSpill(keys.types(), level, context.memory());
    this.rightSpill = new HashSpill(keys.types(), level, context.memory());
    this.unmatchableSpill = new HashSpill(keys.types(), level, context.memory());
    this.leftKeys = new Projection(keys.left());
    this.pairJoin =
        new JoinOutput(
            plan.kind(), plan.right().types(), keys.residual(), context::checkpoint, this::mark);
  }

  @Override
  protected BatchSource nextPhase() {
    if (finished) {
      return null;
    }
    if (table == null && !build()) {
      finished = true;
      spill(left, batch -> leftSpill.write(batch, leftKeys.apply(batch)));
      List<Integer> partitions = IntStream.range(0, HashSpill.PARTITIONS).boxed().toList();
      return ConcatenatedSource.each(partitions, this::joinPartition);
    }
    Batch batch = left.next();
    if (batch == null) {
      finished = true;
      return keepsUnmatchedRight() ? unmatchedRight() : null;
    }
    boolean oneIsEnough = !plan.kind().outputsRight() && keys.residual().equals(Expr.TRUE);
    int mostEach = oneIsEnough ? 1 : Integer.MAX_VALUE;
    return pairJoin.join(batch, table.candidates(leftKeys.apply(batch), mostEach, context));
  }

  /** Reads the right rows into the table, which gives true, or else to disk. */
  private boolean build() {
    BufferedRows held = new BufferedRows(plan.right().types());
    BufferedRows heldKeys = new BufferedRows(keys.right().stream().map(Expr::type).toList());
    Projection rightKeys = new Projection(keys.right());
    List<Integer> computed = keys.computedOnTheRight();
    long computedBytes = 0;
    long bytesPerRow = JoinHashTable.BYTES_PER_KEY * Math.max(1L, 2L * keys.left().size() - 1);
    for (Batch batch = right.next(); batch != null; batch = right.next()) {
      context.checkpoint();
      Batch rows = batch.flat();
      Batch values = rightKeys.apply(rows).flat();
      held.add(rows);
      heldKeys.add(values);
      computedBytes += HeapSize.of(values.select(computed));
      long needed = 2 * (held.bytes() + computedBytes) + bytesPerRow * held.rows();
      if (!rightSpill.canDivide()) {
        memory.resize(needed);
      } else if (!memory.tryResize(needed)) {
        heldKeys.drain();
        spill(BatchSource.inSlices(held.drain()), slice -> spillRight(slice, rightKeys));
        memory.close();
        spill(right, rest -> spillRight(rest, rightKeys));
        return false;
      }
    }
    right.close();
    table = new JoinHashTable(held.drain(), heldKeys.drain(), keys);
    return true;
  }

  private void spill(BatchSource rows, Consumer<Batch> write) {
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      context.checkpoint();
      write.accept(batch);
    }
    rows.close();
  }

  private void spillRight(Batch rows, Projection rightKeys) {
    Batch values = rightKeys.apply(rows).flat();
    Batch strict = values.select(keys.strict());
    IntArrayList matchable = new IntArrayList();
    IntArrayList others = new IntArrayList();
    for (int row = 0; row < rows.size(); row++) {
      (JoinHashTable.hasNull(strict, row) ? others : matchable).add(row);
    }
    rightSpill.write(rows.take(matchable.toIntArray()), values.take(matchable.toIntArray()));
    if (keepsUnmatchedRight()) {
      unmatchableSpill.write(rows.take(others.toIntArray()), values.take(others.toIntArray()));
    }
  }

  private BatchSource joinPartition(int index) {
    int level = rightSpill.level() + 1;
    List<Supplier<BatchSource>> parts =
        List.of(
            () ->
                new HashJoin(
                    plan, leftSpill.partition(index), rightSpill.partition(index), context, level),
            () -> unmatchableSpill.partition(index).map(this::besideNulls));
    return ConcatenatedSource.each(parts, Supplier::get);
  }

  private Batch besideNulls(Batch rightRows) {
    return JoinOutput.nulls(plan.left().types(), rightRows.size()).beside(rightRows);
  }

  private boolean keepsUnmatchedRight() {
    return plan.kind() == JoinKind.RIGHT || plan.kind() == JoinKind.FULL;
  }

  private void mark(CandidatePairs matches) {
    if (keepsUnmatchedRight()) {
      Arrays.stream(matches.right()).forEach(matchedRight::set);
    }
  }

  private BatchSource unmatchedRight() {
    matchedRight.flip(0, table.rows().size());
    return BatchSource.inSlices(table.rows().take(matchedRight.stream().toArray()))
        .map(this::besideNulls);
  }

  @Override
  protected void release() {
    table = null;
    memory.close();
    leftSpill.close();
    rightSpill.close();
    unmatchableSpill.close();
    left.close();
    right.close();
  }
}

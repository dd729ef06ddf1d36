package org.geoquilt.join.star;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SegmentScan;

/** Reads the points of a star, one segment after another: from rollups, or else from the rows. */
public final class StarReader {
  private final PartialAggregate grouping;
  private final StarJoin star;
  private final TaskContext context;
  private final List<Integer> columnsOfEdges;
  private final RollupReader rollups;
  private final SlotReader.Buffers buffers = new SlotReader.Buffers();

  public StarReader(PartialAggregate grouping, StarJoin star, TaskContext context) {
    this.grouping = grouping;
    this.star = star;
    this.context = context;
    columnsOfEdges = star.columnsOfEdges();
    rollups = new RollupReader(star.scan(), context);
  }

  /**
   * Reads one split to its end, before the next is begun.
   *
   * @param wanted the rows that a scan of the whole split would read
   * @param joinable the rows at home in the task, less some that a join would drop. The scan's
   *     filter must have had no say, since a rollup serves other filters too
   * @param cursors opens a cursor over the rows that no rollup has, or gives null if there are none
   */
  public Iterator<SlottedPoints> read(
      SegmentScan split,
      SlotReader.Joins joins,
      Supplier<RowRanges> wanted,
      Supplier<RowRanges> joinable,
      Function<RowRanges, BlockCursor> cursors) {
    StoredTotals needs = new StoredTotals(grouping, star, split.segment);
    RollupReader.Result rolledUp = rollups.read(split, joins, needs, wanted, joinable);
    BlockCursor cursor = cursors.apply(rolledUp.unread());
    return cursor == null
        ? rolledUp.batches().iterator()
        : Iterators.concat(
            rolledUp.batches().iterator(),
            Iterators.transform(
                new SlotReader(split, cursor, joins, needs, rolledUp.missing(), buffers, context),
                this::divide));
  }

  /** Divides the slots further, by the columns that the edges read. */
  private SlottedPoints divide(SlottedPoints given) {
    if (columnsOfEdges.isEmpty() || given.slots() == null) {
      return given;
    }
    Batch points = given.points();
    Vector[] values = new Vector[columnsOfEdges.size()];
    for (int i = 0; i < values.length; i++) {
      int column = columnsOfEdges.get(i);
      values[i] = StarExpressions.read(points.column(column), star.scan().types().get(column));
    }
    Factor.Classes slots =
        new Factor(values, given.slots(), null, Map.of())
            .classify(PlanBuilder.range(0, values.length), buffers.numbering);
    return slots == null || slots.size() == points.size()
        ? SlottedPoints.apart(points)
        : new SlottedPoints(points, slots.ofRow(), points.take(slots.firstRows()), null, Map.of());
  }
}

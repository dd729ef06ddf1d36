package org.geoquilt.join.star;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.SegmentScan;

/** Reads the points of a star in slots, one segment after another. */
public final class StarReader {
  private final PartialAggregate grouping;
  private final StarJoin star;
  private final TaskContext context;
  private final List<Integer> columnsOfEdges;
  private final SlotReader.Buffers buffers = new SlotReader.Buffers();

  public StarReader(PartialAggregate grouping, StarJoin star, TaskContext context) {
    this.grouping = grouping;
    this.star = star;
    this.context = context;
    columnsOfEdges = star.columnsOfEdges();
  }

  /** Reads one split to its end, before the next is begun. */
  public Iterator<SlottedPoints> read(SegmentScan split, SlotReader.Joins joins, BlockCursor rows) {
    StoredTotals needs = new StoredTotals(grouping, star, split.segment);
    return Iterators.transform(
        new SlotReader(split, rows, joins, needs, buffers, context), this::divide);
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

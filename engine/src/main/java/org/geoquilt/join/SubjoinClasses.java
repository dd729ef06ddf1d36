package org.geoquilt.join;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.JoinIndexLookup;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.join.star.PackedTuples;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;

/**
 * Finds shapes of one segment that a side's subjoin cannot tell apart: they have the same live
 * matches along its edges, and the same values in the columns that it reads. The subjoin then runs
 * for one of each class, so a city's parcels cost little more than one parcel, however many shapes
 * lie over them.
 */
final class SubjoinClasses {
  /** Fewer rows are as quick to join as to classify. */
  private static final int LEAST_ROWS = 256;

  /** The columns' tuples must be so many times fewer than the rows, or few rows would be alike. */
  private static final int ROWS_A_TUPLE = 16;

  private static final int MOST_TUPLES = 1 << 12;
  private static final int REMEMBERED_STEPS = 1 << 10;
  private static final int MOST_CLASSES = 1 << 30;

  private final JoinSide.IndexedSide side;
  private final SegmentScan scan;
  private final List<SpatialJoinOperator> joins;
  private final TaskContext context;

  /** The class of each of the rows in hand. */
  private int[] classes;

  private int classCount;

  SubjoinClasses(
      JoinSide.IndexedSide side,
      SegmentScan scan,
      List<SpatialJoinOperator> joins,
      TaskContext context) {
    this.side = side;
    this.scan = scan;
    this.joins = joins;
    this.context = context;
  }

  /**
   * Returns, for each of some ascending rows, the first of them that is known to be in its class.
   */
  int[] representatives(int[] rows) {
    PackedTuples columns =
        !scan.segment.onlyPoints() && context.takesFastPath(rows.length >= LEAST_ROWS)
            ? columnsRead()
            : null;
    if (columns == null || !context.takesFastPath(rows.length >= ROWS_A_TUPLE * columns.bound)) {
      return rows;
    }
    classes = new int[rows.length];
    classCount = 1;
    StoredColumn shapes = scan.geometry(rows);
    for (SpatialJoinOperator join : joins) {
      if (join.plan.probesWith(0) && !divideByMatches(join, shapes)) {
        return rows;
      }
    }
    int[] tuples = columns.of(rows);
    int[] firsts = new int[rows.length];
    Long2IntOpenHashMap firstOfClass = new Long2IntOpenHashMap();
    firstOfClass.defaultReturnValue(-1);
    for (int i = 0; i < rows.length; i++) {
      int first = firstOfClass.putIfAbsent((long) classes[i] << Integer.SIZE | tuples[i], rows[i]);
      firsts[i] = first < 0 ? rows[i] : first;
    }
    context.count("subjoin of an equivalent shape", rows.length - firstOfClass.size());
    return firsts;
  }

  /**
   * Returns null if the columns have many values, or if equal values might give unequal results.
   */
  private PackedTuples columnsRead() {
    List<Expr> expressions = new ArrayList<>(side.outputs());
    expressions.add(side.filter());
    for (JoinEdge edge : side.edges()) {
      expressions.add(edge.residual());
      expressions.add(edge.probesWith(0) ? Expr.TRUE : edge.probe().geometry());
      expressions.add(Objects.requireNonNullElse(edge.probe().distance(), Expr.TRUE));
    }
    BitSet read = new BitSet();
    expressions.forEach(expression -> read.or(expression.inputs()));
    List<Integer> own = read.get(0, side.scan().types().size()).stream().boxed().toList();
    return expressions.stream().allMatch(Determinism::canMove)
        ? PackedTuples.of(side.scan(), own, scan.segment, MOST_TUPLES)
        : null;
  }

  /**
   * A shape whose matches no join index knows gets a class of its own. Returns false if all would.
   */
  private boolean divideByMatches(SpatialJoinOperator join, StoredColumn shapes) {
    JoinIndexLookup lookup = join.lookUpHeldMatches(shapes);
    if (lookup == null) {
      return false;
    }
    for (Iterator<Matches> found = lookup.find(); found.hasNext() && classCount < MOST_CLASSES; ) {
      context.checkpoint();
      divide(found.next());
    }
    long[] within = scan.table.derived(scan.segment).shapesWithin(join.side().held());
    for (int i = 0; i < classes.length; i++) {
      if ((within[shapes.rows[i] / Long.SIZE] >>> shapes.rows[i] & 1) == 0) {
        classes[i] = classCount++;
      }
    }
    for (int unindexed : lookup.unindexed()) {
      classes[unindexed] = classCount++;
    }
    return classCount < MOST_CLASSES;
  }

  /**
   * Each match leads from a class to a further one. A step that is forgotten only divides a class.
   */
  private void divide(Matches found) {
    long[] steps = new long[REMEMBERED_STEPS];
    int[] reached = new int[REMEMBERED_STEPS];
    int[] probes = found.probes();
    for (int pair = 0; pair < probes.length; pair++) {
      long step = (long) classes[probes[pair]] << Integer.SIZE | found.rows()[pair];
      int place = (int) HashCommon.mix(step) & (REMEMBERED_STEPS - 1);
      if (reached[place] == 0 || steps[place] != step) {
        steps[place] = step;
        reached[place] = classCount++;
      }
      classes[probes[pair]] = reached[place];
    }
  }
}

package org.geoquilt.join.rollup;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * The shapes of a pivot as one task sees them, by their {@link ShapeNumbers}. Without a pivot there
 * are none. No set that it takes or returns is changed afterwards.
 */
final class PivotShapes {

  /** The shapes that pass the query's filter, less some that its subjoin would drop. */
  final BitSet wanted = new BitSet();

  /** The query's own side. */
  final List<SideIndex> indexes;

  private final RollupPlan plan;
  private final JoinContext task;
  private final List<Segment> segments;
  private final ShapeNumbers.Numbered numbered;

  /** For each wanted shape, the position of an index in which it is live, and its row there. */
  private final char[] indexOfShape;

  private final int[] rowOfShape;
  private BitSet present;

  /** The chunks of a segment mostly share one set of known shapes, and so these answers. */
  private final IdentityHashMap<BitSet, BitSet> unknown = new IdentityHashMap<>(2);

  private final IdentityHashMap<BitSet, Boolean> sufficient = new IdentityHashMap<>(2);
  private final IdentityHashMap<BitSet, BitSet> united = new IdentityHashMap<>(2);

  /** The numbers are kept with the anchor. It fails if the query's filter does. */
  PivotShapes(RollupPlan plan, List<SideIndex> indexes, Segment anchor, JoinContext task) {
    this.plan = plan;
    this.indexes = indexes;
    this.task = task;
    segments = segmentsOf(plan, indexes, task);
    numbered =
        plan.pivot == RollupPlan.NONE
            ? ShapeNumbers.NONE
            : ShapeNumbers.of(
                JoinChain.sideOf(plan.pivotEdge()).scan().table(), segments, anchor, task.context);

    indexOfShape = new char[numbered.bound()];
    rowOfShape = new int[numbered.bound()];
    // A shape that is in several segments is read from the first, which is seldom a rim.
    for (int index = indexes.size() - 1; index >= 0; index--) {
      addWanted(index);
    }
  }

  /**
   * Returns those of the indexes, in their order, and then any that the query's filter has ruled
   * out whole. Cells are made without that filter, so they have the shapes of those too.
   */
  private static List<Segment> segmentsOf(
      RollupPlan plan, List<SideIndex> indexes, JoinContext task) {
    List<Segment> segments = new ArrayList<>();
    indexes.forEach(index -> segments.add(index.scan().segment));
    if (plan.pivot != RollupPlan.NONE) {
      for (Split split : task.tableOf(plan.cellRows.edges().get(plan.pivot)).view.rows()) {
        if (split.segment().rows() > 0 && !segments.contains(split.segment())) {
          segments.add(split.segment());
        }
      }
    }
    return segments;
  }

  private void addWanted(int index) {
    task.context.checkpoint();
    LiveRows live = ((FilteredSegmentIndex) indexes.get(index).geometries()).live;
    indexes.get(index).reduce(live.count());
    int[] own = numbered.bySegment().get(index);
    for (int row : live.between(0, own.length)) {
      wanted.set(own[row]);
      indexOfShape[own[row]] = (char) index;
      rowOfShape[own[row]] = row;
    }
  }

  /** Returns an object that is the same for all tasks whose numbers agree. */
  Reference<ShapeNumbers> token() {
    return numbered.all().token;
  }

  int indexOf(int shape) {
    return indexOfShape[shape];
  }

  int rowOf(int shape) {
    return rowOfShape[shape];
  }

  /** Returns all the shapes that the task's user may see, whatever the query's filter. */
  BitSet present() {
    if (present == null) {
      BitSet all = new BitSet();
      for (SegmentScan scan : bareScans()) {
        task.context.checkpoint();
        int[] own = numbersIn(scan.segment);
        for (int row : new LiveRows(scan).between(0, own.length)) {
          all.set(own[row]);
        }
      }
      present = all;
    }
    return present;
  }

  private List<SegmentScan> bareScans() {
    return plan.pivot == RollupPlan.NONE
        ? List.of()
        : task.segmentScans(plan.cellRows.edges().get(plan.pivot));
  }

  /** Returns the numbers of some of the shapes, given their ids; -1 for any other id. */
  long[] numbersOf(long[] ids) {
    return numbered.all().find(ids);
  }

  private int[] numbersIn(Segment segment) {
    return numbered.bySegment().get(segments.indexOf(segment));
  }

  /** Whether all the wanted shapes are among some. */
  boolean areAllAmong(BitSet known) {
    return sufficient.computeIfAbsent(known, _ -> minus(wanted, known).isEmpty());
  }

  /** Returns all present shapes that are not known, since the next query will want others. */
  BitSet toAddTo(BitSet known) {
    return unknown.computeIfAbsent(known, _ -> minus(present(), known));
  }

  /** Returns the known shapes together with those that {@link #toAddTo} gives. */
  BitSet addedTo(BitSet known) {
    return united.computeIfAbsent(known, _ -> plus(known, toAddTo(known)));
  }

  static BitSet plus(BitSet some, BitSet others) {
    BitSet both = (BitSet) some.clone();
    both.or(others);
    return both;
  }

  private static BitSet minus(BitSet some, BitSet others) {
    BitSet left = (BitSet) some.clone();
    left.andNot(others);
    return left;
  }

  /** Returns a scan of only these shapes, or null if it has none of them. */
  SegmentScan only(SegmentScan scan, BitSet shapes) {
    BitSet others = rowsOf(shapes, scan.segment);
    if (others.isEmpty()) {
      return null;
    }
    others.flip(0, scan.segment.rows());
    return scan.without(others);
  }

  private BitSet rowsOf(BitSet shapes, Segment segment) {
    int[] own = numbersIn(segment);
    BitSet rows = new BitSet();
    for (int row = 0; row < own.length; row++) {
      if (shapes.get(own[row])) {
        rows.set(row);
      }
    }
    return rows;
  }

  List<Box> boxesOf(BitSet shapes) {
    List<Box> boxes = new ArrayList<>();
    for (Segment segment : segments) {
      rowsOf(shapes, segment).stream().forEach(row -> boxes.add(SegmentIndex.box(segment, row)));
    }
    return boxes;
  }
}

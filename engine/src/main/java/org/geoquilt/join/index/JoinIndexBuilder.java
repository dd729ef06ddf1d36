package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * An index nested-loop join that works out one block of a {@link JoinIndex}, from the two segments
 * alone. A giant, on either side, gets the matches of the fragments that its segment holds.
 */
final class JoinIndexBuilder {
  /** A block with more is not worth its memory. */
  static final int MOST_PAIRS = 1 << 20;

  private static final int SHAPES_A_STEP = 64;

  private final Segment segment;
  private final int[] rows;
  private final Segment shapes;
  private final Where where;

  /** The keys to which a pair must belong; null if every pair is wanted. */
  private final KeyRanges owners;

  private final DerivedDataCache cache;
  private final Runnable checkpoint;
  private final JoinIndexBlock.Builder block;
  private final IntArrayList found = new IntArrayList();

  /** The only rows of the shapes that are wanted, ascending; null for all. */
  private IntList among;

  private int visited;
  private int pairs;
  private boolean hopeless;

  /** For some rows of a segment of probes, which must be consecutive if they are points. */
  JoinIndexBuilder(
      Segment segment,
      int[] rows,
      Segment shapes,
      JoinIndex.Kind kind,
      DerivedDataCache cache,
      Runnable checkpoint) {
    this.segment = segment;
    this.rows = rows;
    this.shapes = shapes;
    where = kind.where();
    owners = kind.pairs() == JoinIndex.Pairs.ALL || shapes.onlyPoints() ? null : shapes.coverage();
    this.cache = cache;
    this.checkpoint = checkpoint;
    block = new JoinIndexBlock.Builder(rows.length);
  }

  /** Null if prepared shapes cannot settle some pair, or if there are too many. */
  JoinIndexBlock find() {
    PointTree points = segment.onlyPoints() ? StoredColumn.points(segment, rows) : null;
    if (points != null) {
      findForPoints(points);
    } else {
      findForShapes();
    }
    return hopeless ? null : block.build().allInterior(points != null && !points.hasMetAnEdge());
  }

  /** The same for some of the shapes, whose rows ascend. */
  JoinIndexBlock findAmong(IntList shapeRows) {
    among = shapeRows;
    return find();
  }

  private void visitAmong(Predicate<Box> test, SegmentIndex.RowVisitor visitor) {
    for (int row : among.toIntArray()) {
      Box box = SegmentIndex.box(shapes, row);
      if (!box.isEmpty() && test.test(box)) {
        visitor.visit(row, box);
      }
    }
  }

  private void findForPoints(PointTree points) {
    BitSet foreign = pointsOfOtherKeys();
    SegmentIndex index = SegmentIndex.of(shapes);
    SegmentIndex.RowVisitor test =
        (row, box) -> {
          PreparedShape shape = start(row, box);
          if (shape != null) {
            points.findIn(shape, where, found);
            if (!foreign.isEmpty()) {
              found.removeIf((int point) -> foreign.get(point));
            }
            finish(row);
          }
        };
    if (among != null) {
      visitAmong(points::mayTouch, test);
      return;
    }
    index.searchRuns(
        shapes,
        points::mayTouch,
        run ->
            SegmentIndex.searchRun(shapes, run, points.mayTouchWithin(index.runs.leaf(run)), test));
  }

  /** Returns a bit for each point whose pairs belong to another segment. */
  private BitSet pointsOfOtherKeys() {
    BitSet foreign = new BitSet();
    if (owners != null) {
      foreign.set(0, rows.length);
      long firstKey = segment.homeKey(rows[0]);
      for (int range = 0, end = 0; range < owners.size() && end < rows.length; range++) {
        if (owners.endKey(range) > firstKey) {
          end = placeOf(owners.endKey(range));
          foreign.clear(placeOf(owners.firstKey(range)), end);
        }
      }
    }
    return foreign;
  }

  /** Returns how many of the block's points have a lesser key. */
  private int placeOf(long key) {
    return Math.clamp(segment.firstRowFrom(key) - (long) rows[0], 0, rows.length);
  }

  private boolean isOwnPair(int probe, Box probeBox, int row, Box box) {
    return owners == null
        || owners.contains(ReferencePoint.keyOf(probeBox, box))
        || shapes.form(row) != SpatialForm.ORDINARY
        || segment.form(rows[probe]) != SpatialForm.ORDINARY;
  }

  private void findForShapes() {
    Box[] boxes =
        Arrays.stream(rows).mapToObj(row -> SegmentIndex.box(segment, row)).toArray(Box[]::new);
    PreparedShape[] prepared = new PreparedShape[rows.length];
    PackedRTree tree = PackedRTree.over(boxes);
    // A probe is prepared only once a shape comes near it, which few of a late load's do.
    IntFunction<PreparedShape> probeShape =
        probe -> {
          if (prepared[probe] == null && !hopeless) {
            prepared[probe] = new DerivedData(segment, cache).shape(rows[probe], boxes[probe]);
            hopeless = prepared[probe] == null;
          }
          return prepared[probe];
        };
    IntArrayList near = new IntArrayList();
    SegmentIndex.RowVisitor test =
        (row, box) -> {
          near.clear();
          tree.search(
              box,
              probe -> {
                PreparedShape own =
                    boxes[probe].isEmpty() || !isOwnPair(probe, boxes[probe], row, box)
                        ? null
                        : probeShape.apply(probe);
                if (own != null && own.mayTouch(box)) {
                  near.add(probe);
                }
              });
          PreparedShape shape = near.isEmpty() ? null : start(row, box);
          if (shape != null) {
            near.forEach(probe -> addIfMeets(prepared[probe], shape, probe));
            finish(row);
          }
        };
    if (among == null) {
      SegmentIndex.of(shapes).search(shapes, tree::touches, test);
    } else {
      visitAmong(tree::touches, test);
    }
  }

  private void addIfMeets(PreparedShape own, PreparedShape shape, int probe) {
    if (own.meets(shape)) {
      found.add(probe);
    }
  }

  /** The shape of a row, unless the block has been given up. */
  private PreparedShape start(int row, Box box) {
    if (++visited % SHAPES_A_STEP == 0) {
      checkpoint.run();
    }
    PreparedShape shape = hopeless ? null : new DerivedData(shapes, cache).shape(row, box);
    hopeless = shape == null || (where != Where.ANYWHERE && !shape.isArea());
    found.clear();
    return hopeless ? null : shape;
  }

  private void finish(int row) {
    block.add(row, found);
    pairs += found.size();
    hopeless = pairs > MOST_PAIRS;
  }
}

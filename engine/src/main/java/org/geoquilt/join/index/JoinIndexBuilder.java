package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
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
  private static final int MOST_PAIRS = 1 << 20;

  private static final int SHAPES_A_STEP = 64;

  private final Segment segment;
  private final int[] rows;
  private final Segment shapes;
  private final Where where;
  private final DerivedDataCache cache;
  private final Runnable checkpoint;
  private final JoinIndexBlock.Builder block;
  private final IntArrayList found = new IntArrayList();
  private int visited;
  private int pairs;
  private boolean hopeless;

  /** For some rows of a segment of probes. */
  JoinIndexBuilder(
      Segment segment,
      int[] rows,
      Segment shapes,
      Where where,
      DerivedDataCache cache,
      Runnable checkpoint) {
    this.segment = segment;
    this.rows = rows;
    this.shapes = shapes;
    this.where = where;
    this.cache = cache;
    this.checkpoint = checkpoint;
    block = new JoinIndexBlock.Builder(rows.length);
  }

  /** Null if prepared shapes cannot settle some pair, or if there are too many. */
  JoinIndexBlock find() {
    if (segment.onlyPoints()) {
      findForPoints();
    } else {
      findForShapes();
    }
    return hopeless ? null : block.build();
  }

  private void findForPoints() {
    PointTree points = StoredColumn.points(segment, rows);
    SegmentIndex index = SegmentIndex.of(shapes);
    SegmentIndex.RowVisitor test =
        (row, box) -> {
          PreparedShape shape = start(row, box);
          if (shape != null) {
            points.findIn(shape, where, found);
            finish(row);
          }
        };
    index.searchRuns(
        shapes,
        points::mayTouch,
        run ->
            SegmentIndex.searchRun(shapes, run, points.mayTouchWithin(index.runs.leaf(run)), test));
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
    SegmentIndex.of(shapes)
        .search(
            shapes,
            tree::touches,
            (row, box) -> {
              near.clear();
              tree.search(
                  box,
                  probe -> {
                    PreparedShape own = boxes[probe].isEmpty() ? null : probeShape.apply(probe);
                    if (own != null && own.mayTouch(box)) {
                      near.add(probe);
                    }
                  });
              PreparedShape shape = near.isEmpty() ? null : start(row, box);
              if (shape != null) {
                near.forEach(probe -> addIfMeets(prepared[probe], shape, probe));
                finish(row);
              }
            });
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

package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.Box;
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
 * alone. Of probes that are not points, only the ordinary ones get their matches.
 */
final class JoinIndexBuilder {
  /** A block with more is not worth its memory. */
  private static final int MOST_PAIRS = 1 << 18;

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
    SegmentIndex.of(shapes)
        .search(
            shapes,
            points::mayTouch,
            (row, box) -> {
              PreparedShape shape = start(row, box);
              if (shape != null) {
                points.findIn(shape, where, found);
                finish(row);
              }
            });
  }

  private void findForShapes() {
    Box[] boxes = new Box[rows.length];
    PreparedShape[] prepared = new PreparedShape[rows.length];
    for (int probe = 0; probe < boxes.length; probe++) {
      int row = rows[probe];
      boxes[probe] =
          segment.form(row) == SpatialForm.ORDINARY ? SegmentIndex.box(segment, row) : Box.EMPTY;
      if (!boxes[probe].isEmpty()) {
        prepared[probe] = new DerivedData(segment, cache).shape(row, boxes[probe]);
        hopeless |= prepared[probe] == null;
      }
    }
    PackedRTree tree = PackedRTree.over(boxes);
    SegmentIndex.of(shapes)
        .search(
            shapes,
            tree::touches,
            (row, box) -> {
              PreparedShape shape = start(row, box);
              if (shape != null) {
                tree.search(
                    box,
                    probe -> {
                      if (prepared[probe] != null && prepared[probe].meets(shape)) {
                        found.add(probe);
                      }
                    });
                finish(row);
              }
            });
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

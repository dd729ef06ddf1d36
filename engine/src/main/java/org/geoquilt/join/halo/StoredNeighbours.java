package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/** The rows of one segment that is held here, searched where they lie. */
final class StoredNeighbours implements Neighbours {
  /** A block is a node so many levels above the segment's runs. */
  private static final int BLOCK_LEVEL = 2;

  private static final int BLOCK_ROWS = Segment.RUN_ROWS * PackedRTree.FANOUT * PackedRTree.FANOUT;

  /** Probes come in curve order, so those that were searched last are the ones to keep. */
  private static final int MOST_BLOCKED_ROWS = 1 << 16;

  private final SideIndex side;
  private final Segment segment;
  private final List<SideIndex> earlier;
  private final LongSet longEdged;
  private final PartialGiants giants;
  private final Metric metric;
  private final double bulge;
  private final Int2ObjectMap<Block> blocks = new Int2ObjectOpenHashMap<>();
  private int blockedRows;

  /** The rows of a block that have output, under a tree of their own. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Block(int[] rows, PackedRTree tree) {}

  /**
   * Reads nothing yet.
   *
   * @param earlier the segments of the same part that report a shape if they have it too
   * @param longEdged the ids of the rows that came with the plan
   */
  StoredNeighbours(
      SideIndex side,
      List<SideIndex> earlier,
      LongSet longEdged,
      PartialGiants giants,
      Metric metric,
      double bulge) {
    this.side = side;
    this.earlier = earlier;
    this.longEdged = longEdged;
    this.giants = giants;
    this.metric = metric;
    this.bulge = bulge;
    segment = side.scan().segment;
  }

  /** Whether a row is here, passes the side's filter and is not deleted. */
  static boolean has(SideIndex side, long home, long id) {
    int row = SegmentIndex.find(side.scan().segment, home, id);
    return row >= 0 && ((FilteredSegmentIndex) side.geometries()).live.contains(row);
  }

  @Override
  public int[] near(Predicate<Box> test) {
    IntArrayList own = new IntArrayList();
    for (int row : side.geometries().search(test)) {
      if (isOwn(row)) {
        own.add(row);
      }
    }
    return side.resolve(own.toIntArray());
  }

  @Override
  public void searchNearestFirst(Horizon horizon, IntConsumer visitor) {
    PackedRTree runs = SegmentIndex.of(segment).runs;
    runs.searchNearestFirst(
        horizon, 2 * bulge, BLOCK_LEVEL, number -> search(block(number), horizon, visitor));
  }

  private void search(Block block, Horizon horizon, IntConsumer visitor) {
    block.tree.searchNearestFirst(
        horizon,
        2 * bulge,
        leaf -> {
          if (segment.onlyPoints() || isOwn(block.rows[leaf])) {
            visitor.accept(block.rows[leaf]);
          }
        });
  }

  private Block block(int number) {
    Block block = blocks.get(number);
    if (block == null) {
      if (blockedRows > MOST_BLOCKED_ROWS) {
        blocks.clear();
        blockedRows = 0;
      }
      int[] rows = side.resolve(liveRows(number * BLOCK_ROWS));
      block = new Block(rows, PackedRTree.over(boxes(rows)));
      blocks.put(number, block);
      blockedRows += 1 + rows.length;
    }
    return block;
  }

  /** Of points, only those that this segment speaks for. */
  private int[] liveRows(int first) {
    LiveRows live = ((FilteredSegmentIndex) side.geometries()).live;
    int end = Math.min(segment.rows(), first + BLOCK_ROWS);
    boolean allOwn =
        !segment.onlyPoints()
            || end <= first
            || side.scan()
                .ranges
                .contains(KeyRanges.of(segment.homeKey(first), segment.homeKey(end - 1) + 1));
    IntArrayList rows = new IntArrayList();
    for (int run = first; run < end; run += Segment.RUN_ROWS) {
      for (int bits = live.ofRun(run / Segment.RUN_ROWS); bits != 0; bits &= bits - 1) {
        int row = run + Integer.numberOfTrailingZeros(bits);
        if (row < end && (allOwn || isOwn(row))) {
          rows.add(row);
        }
      }
    }
    return rows.toIntArray();
  }

  private Box[] boxes(int[] rows) {
    Box[] boxes = new Box[rows.length];
    if (segment.onlyPoints()) {
      double[] x = new double[rows.length];
      double[] y = new double[rows.length];
      segment.readPoints(rows, x, y);
      Arrays.setAll(boxes, i -> Double.isNaN(x[i]) ? Box.EMPTY : new Box(x[i], y[i], x[i], y[i]));
    } else {
      Arrays.setAll(boxes, i -> side.geometries().reach(rows[i]));
    }
    return boxes;
  }

  private boolean isOwn(int row) {
    if (segment.onlyPoints()) {
      return side.scan().ranges.contains(segment.homeKey(row));
    }
    if (!longEdged.isEmpty() && longEdged.contains(segment.rowId(row))) {
      return false;
    }
    for (SideIndex other : earlier) {
      if (has(other, segment.homeKey(row), segment.rowId(row))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Neighbour get(int row) {
    Box box = side.geometries().reach(row);
    if (!segment.onlyPoints() && segment.form(row) == SpatialForm.GIANT) {
      return giants.get(segment.rowId(row), segment.homeKey(row), box);
    }
    return new Neighbour(
        box.margin() == 0 ? box : box.widen(bulge, bulge),
        metric,
        () -> (Geometry) side.geometries().geometry(new int[] {row}).get(0),
        by -> side.scan().table.indexed(segment, row, by));
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    return side.expand(left, rows);
  }
}

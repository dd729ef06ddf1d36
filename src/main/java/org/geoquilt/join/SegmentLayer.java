package org.geoquilt.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.geoquilt.data.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Form;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Shape;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.storage.Segment;

/** The rows of one piece that pass a scan's filter, which is tested only where somebody looks. */
final class SegmentLayer implements Layer {
  private static final int FILTERED_TOGETHER = 512;

  final PieceScan piece;

  private final Segment segment;
  private final SegmentIndex index;
  private final Reach reach;

  /** For each block that has been filtered, a word for each run and a bit for each live row. */
  private final int[][] live;

  private boolean allLive;

  SegmentLayer(PieceScan piece, Reach reach) {
    this.piece = piece;
    this.reach = reach;
    segment = piece.segment;
    index = SegmentIndex.of(segment);
    live = new int[Math.ceilDiv(segment.rows(), FILTERED_TOGETHER)][];
    allLive = piece.passesAll();
  }

  boolean isLive(int row) {
    return liveBit(row) == 1;
  }

  /** 1 or 0, for loops that must not branch on it. */
  int liveBit(int row) {
    return allLive ? 1 : block(row)[runInBlock(row)] >>> row & 1;
  }

  /** Leaves a row out of all later searches. */
  void drop(int row) {
    allLive = false;
    block(row)[runInBlock(row)] &= ~(1 << row % Segment.RUN_ROWS);
  }

  private static int runInBlock(int row) {
    return (row & FILTERED_TOGETHER - 1) / Segment.RUN_ROWS;
  }

  private int[] block(int row) {
    int[] bits = live[row / FILTERED_TOGETHER];
    return bits != null ? bits : filter(row / FILTERED_TOGETHER);
  }

  private int[] filter(int block) {
    int[] bits = new int[FILTERED_TOGETHER / Segment.RUN_ROWS];
    int from = block * FILTERED_TOGETHER;
    if (piece.passesAll()) {
      Arrays.fill(bits, -1);
    } else {
      for (int row : piece.select(from, Math.min(segment.rows(), from + FILTERED_TOGETHER))) {
        bits[runInBlock(row)] |= 1 << row % Segment.RUN_ROWS;
      }
    }
    live[block] = bits;
    return bits;
  }

  @Override
  public int[] search(Predicate<Box> test) {
    IntArrayList rows = new IntArrayList();
    index.searchRuns(segment, test, run -> addPassing(run, test, rows));
    return rows.toIntArray();
  }

  /** The rows whose box meets the ranges. */
  int[] near(KeyRanges ranges) {
    IntArrayList rows = new IntArrayList();
    Predicate<Box> meets = ranges::intersects;
    index.searchRuns(
        segment,
        meets,
        run -> {
          if (ranges.contains(index.runs.leaf(run))) {
            addPlaced(run, rows);
          } else {
            addPassing(run, meets, rows);
          }
        });
    return rows.toIntArray();
  }

  private void addPlaced(int run, IntArrayList rows) {
    int end = Math.min(segment.rows(), (run + 1) * Segment.RUN_ROWS);
    for (int row = run * Segment.RUN_ROWS; row < end; row++) {
      if (isLive(row) && segment.form(row) != Form.PLACELESS) {
        rows.add(row);
      }
    }
  }

  private void addPassing(int run, Predicate<Box> test, IntArrayList rows) {
    int first = run * Segment.RUN_ROWS;
    int among = block(first)[runInBlock(first)];
    if (among != 0) {
      SegmentIndex.searchRun(segment, run, among, test, (row, _) -> rows.add(row));
    }
  }

  @Override
  public Box reach(int row) {
    return SegmentIndex.box(segment, row);
  }

  @Override
  public boolean mayReach(int row, Box box) {
    return reach == Reach.BOXES || form(row) != Form.GIANT || shape(row).mayTouch(box);
  }

  @Override
  public Form form(int row) {
    return segment.form(row);
  }

  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public Shape shape(int row) {
    return piece.table.shape(segment, row, reach(row));
  }

  @Override
  public Shape shapeAround(int row, Box box) {
    return piece.table.shapeAround(segment, row, box);
  }

  @Override
  public Vector geometry(int[] rows) {
    return piece.geometry(rows);
  }

  @Override
  public double distance(int row) {
    return 0;
  }

  @Override
  public Vector distance(int[] rows) {
    return null;
  }
}

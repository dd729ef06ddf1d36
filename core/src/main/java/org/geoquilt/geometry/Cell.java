package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.List;

/**
 * A node of the quadtree: a half-open rectangle, and equally the run of keys inside it. Below
 * {@link Grid#SPATIAL_LEVELS} the four children share their parent's rectangle and divide its rows.
 */
public record Cell(int level, long firstKey) {
  public static final Cell ROOT = new Cell(0, 0);

  public Cell {
    if (level < 0 || level > Grid.LEVELS || (firstKey & keys(level) - 1) != 0) {
      throw new IllegalArgumentException("no cell of level " + level + " starts at " + firstKey);
    }
  }

  /** The cell of this level that holds the key. */
  public static Cell around(long key, int level) {
    return new Cell(level, key & -keys(level));
  }

  /** The smallest spatial cell that holds all of a box that is not empty. */
  public static Cell around(Box box) {
    int differing =
        (Grid.step(box.minX()) ^ Grid.step(box.maxX()))
            | (Grid.step(box.minY()) ^ Grid.step(box.maxY()));
    int level = Grid.SPATIAL_LEVELS - (Integer.SIZE - Integer.numberOfLeadingZeros(differing));
    return around(Grid.key(box.minX(), box.minY()), level);
  }

  /** The cells that a box touches, of a level at which it is at most 2^detail cells across. */
  public static List<Cell> covering(Box box, int detail) {
    List<Cell> cells = new ArrayList<>(4);
    if (box.isEmpty()) {
      return cells;
    }
    int left = Grid.step(box.minX());
    int right = Grid.step(box.maxX());
    int bottom = Grid.step(box.minY());
    int top = Grid.step(box.maxY());
    int across = Math.max(right - left, top - bottom);
    int shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(across) - detail);
    for (int column = left >> shift; column <= right >> shift; column++) {
      for (int row = bottom >> shift; row <= top >> shift; row++) {
        long key = HilbertCurve.position(column << shift, row << shift) << Grid.SLICE_BITS;
        cells.add(around(key, Grid.SPATIAL_LEVELS - shift));
      }
    }
    return cells;
  }

  private static long keys(int level) {
    return 1L << (2 * (Grid.LEVELS - level));
  }

  /** One more than the last key. */
  public long endKey() {
    return firstKey + keys(level);
  }

  /** The children, in key order. */
  public List<Cell> children() {
    return List.of(child(0), child(1), child(2), child(3));
  }

  public Cell child(int quarter) {
    return new Cell(level + 1, firstKey + quarter * keys(level + 1));
  }

  /** The closed box of exactly the doubles in this cell; unbounded for the outermost cells. */
  public Box box() {
    Box steps = steps();
    return new Box(
        Grid.edge((int) steps.minX()),
        Grid.edge((int) steps.minY()),
        Math.nextDown(Grid.edge((int) steps.maxX())),
        Math.nextDown(Grid.edge((int) steps.maxY())));
  }

  /** The cell's square measured in the grid's steps, which unlike {@link #box} is always finite. */
  public Box steps() {
    int side = 1 << Math.max(0, Grid.SPATIAL_LEVELS - level);
    long columnAndRow = HilbertCurve.columnAndRow(firstKey >>> Grid.SLICE_BITS);
    int column = (int) (columnAndRow >>> Integer.SIZE) & -side;
    int row = (int) columnAndRow & -side;
    return new Box(column, row, column + side, row + side);
  }

  /** The path from the root, one digit a level, then the level: {@code 0231/4}. */
  @Override
  public String toString() {
    StringBuilder path = new StringBuilder();
    for (int depth = 1; depth <= level; depth++) {
      path.append(firstKey >>> (2 * (Grid.LEVELS - depth)) & 3);
    }
    return path + "/" + level;
  }
}

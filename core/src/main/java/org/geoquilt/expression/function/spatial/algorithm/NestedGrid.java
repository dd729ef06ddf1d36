package org.geoquilt.expression.function.spatial.algorithm;

import org.geoquilt.geometry.Box;

/**
 * Square grids over the whole plane, each cell of which holds sixteen of the level below. The cells
 * of level {@code k} have the side {@code 4^k}, and their lines lie at {@code (i - 1/3) * 4^k}. No
 * double lies on such a line, so shapes that touch have a cell in common, and every box fits a cell
 * of some level. The arithmetic is exact.
 */
public final class NestedGrid {
  /** Its cells are a fortieth of a millimetre wide if they are measured in degrees. */
  public static final int LOWEST_LEVEL = -16;

  /** Ordinates must be smaller than this in magnitude. */
  public static final double RANGE = 0x1p400;

  private NestedGrid() {}

  /** Returns the column or row of an ordinate, which is a whole number. */
  public static double index(double ordinate, int level) {
    double scaled = Math.scalb(ordinate, -2 * level);
    double nearest = Math.rint(scaled);
    // No double lies between a third and this rounding of it.
    return nearest + (scaled - nearest < -1 / 3.0 ? -1 : 0);
  }

  /** Whether a box that is not empty lies inside one cell. */
  public static boolean fitsCell(Box box, int level) {
    return index(box.minX(), level) == index(box.maxX(), level)
        && index(box.minY(), level) == index(box.maxY(), level);
  }

  /** Returns the lowest level at which a box that is not empty lies inside one cell. */
  public static int levelHolding(Box box) {
    int level = levelOfSide(Math.max(box.maxX() - box.minX(), box.maxY() - box.minY()));
    while (!fitsCell(box, level)) {
      level++;
    }
    return level;
  }

  /** Returns the highest level whose cells are no wider than this, or else the lowest. */
  public static int levelOfSide(double side) {
    return Math.max(LOWEST_LEVEL, Math.floorDiv(Math.getExponent(side), 2));
  }
}

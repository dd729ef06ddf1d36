package org.geoquilt.expression.function.spatial.algorithm;

import org.geoquilt.expression.function.Arguments;
import org.geoquilt.geometry.Box;

/**
 * Geohashes, by bisection. An instance keeps its latest cell, since sorted points mostly fall in
 * the cell of the one before; it is for one thread.
 */
public final class Geohash {
  private static final String DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final int DIGIT_BITS = 5;
  private static final int POINT_LENGTH = 20;
  private static final Box WORLD = new Box(-180, -90, 180, 90);

  private Box cell = Box.EMPTY;
  private String hash = "";

  /** Of the centre of the box. Without a length, the smallest cell that holds the whole box. */
  public String of(Box box, long length) {
    if (box.isEmpty()) {
      return null;
    }
    if (!WORLD.contains(box)) {
      throw Arguments.invalid("Geohash requires inputs in decimal degrees");
    }
    double x = box.minX() + (box.maxX() - box.minX()) / 2;
    double y = box.minY() + (box.maxY() - box.minY()) / 2;
    int digits = length > 0 ? (int) Math.min(length, 4L * POINT_LENGTH) : lengthToHold(box);
    if (digits != hash.length() || !cell.contains(x, y) || x == cell.maxX() || y == cell.maxY()) {
      bisect(x, y, digits);
    }
    return hash;
  }

  /** Halves the world for as long as the box lies in one half, and does not touch the cut. */
  private static int lengthToHold(Box box) {
    double[] least = {box.minX(), box.minY()};
    double[] greatest = {box.maxX(), box.maxY()};
    if (box.margin() == 0) {
      return POINT_LENGTH;
    }
    double[] low = {-180, -90};
    double[] high = {180, 90};
    for (int bit = 0; ; bit++) {
      int axis = bit % 2;
      double middle = (low[axis] + high[axis]) / 2;
      if (least[axis] <= middle && greatest[axis] >= middle) {
        return bit / DIGIT_BITS;
      }
      (least[axis] > middle ? low : high)[axis] = middle;
    }
  }

  private void bisect(double x, double y, int length) {
    double[] place = {x, y};
    double[] low = {-180, -90};
    double[] high = {180, 90};
    char[] digits = new char[length];
    for (int i = 0; i < length; i++) {
      int digit = 0;
      for (int bit = i * DIGIT_BITS; bit < (i + 1) * DIGIT_BITS; bit++) {
        int axis = bit & 1;
        double middle = (low[axis] + high[axis]) / 2;
        boolean upper = place[axis] >= middle;
        (upper ? low : high)[axis] = middle;
        digit = digit << 1 | (upper ? 1 : 0);
      }
      digits[i] = DIGITS.charAt(digit);
    }
    cell = new Box(low[0], low[1], high[0], high[1]);
    hash = new String(digits);
  }
}

package org.geoquilt.crs;

import static org.geoquilt.crs.ReferenceSystem.WGS_84;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;

/**
 * Narrows a box in some system down to the part that may lie in a window of longitudes and
 * latitudes.
 *
 * <p>Projecting the window itself loses places, since a projection can cut, fold or refuse it. So
 * this divides the box into cells, and leaves out only those that are shown to lie elsewhere. A
 * cell stays if the transformation fails or cannot be undone at any of its samples.
 */
public final class WindowPreimage {
  private static final int CELLS_A_SIDE = 16;
  private static final int MAX_ROUNDS = 8;

  /** In degrees of latitude: how far a place jumps at most where one datum shift meets another. */
  private static final double DATUM_JUMP = 0.025;

  /** The corners and the middle of a cell, as shares of its sides. */
  private static final double[][] SAMPLES = {{0, 0}, {0, 1}, {1, 0}, {1, 1}, {0.5, 0.5}};

  private final Transformation toDegrees;
  private final Transformation back;
  private final Box window;

  /** Places of the window, in the system. They keep a cell that is larger than the whole map. */
  private final List<double[]> landmarks = new ArrayList<>();

  private WindowPreimage(Object system, Box window) {
    this.toDegrees = Transformation.between(system, WGS_84);
    this.back = Transformation.between(WGS_84, system);
    this.window = window;
    for (int column = 0; column <= CELLS_A_SIDE; column += 2) {
      for (int row = 0; row <= CELLS_A_SIDE; row += 2) {
        double[] place = {
          border(window.minX(), window.maxX(), column), border(window.minY(), window.maxY(), row), 0
        };
        if (back.tryApply(place)) {
          landmarks.add(place);
        }
      }
    }
  }

  /**
   * Returns a box around every place of the extent that lies in the window, give or take whole
   * turns. It is the whole extent if the system is unknown.
   *
   * @param system an end of a {@link Transformation}
   */
  public static Box within(Box extent, Object system, Box window) {
    try {
      WindowPreimage preimage = new WindowPreimage(system, window);
      return preimage.toDegrees.isGeocentric() ? extent : preimage.narrow(extent);
    } catch (SqlException _) {
      return extent;
    }
  }

  private Box narrow(Box extent) {
    Box kept = extent;
    for (int round = 0; round < MAX_ROUNDS && !kept.isEmpty(); round++) {
      Box narrower = cellsThatMayMeet(kept);
      if (narrower.equals(kept)) {
        break;
      }
      kept = narrower;
    }
    return kept;
  }

  private Box cellsThatMayMeet(Box box) {
    Box kept = Box.EMPTY;
    for (int column = 0; column < CELLS_A_SIDE; column++) {
      for (int row = 0; row < CELLS_A_SIDE; row++) {
        Box cell =
            new Box(
                border(box.minX(), box.maxX(), column),
                border(box.minY(), box.maxY(), row),
                border(box.minX(), box.maxX(), column + 1),
                border(box.minY(), box.maxY(), row + 1));
        if (mayMeet(cell) || landmarks.stream().anyMatch(at -> cell.contains(at[0], at[1]))) {
          kept = kept.union(cell);
        }
      }
    }
    return kept;
  }

  private static double border(double least, double greatest, int number) {
    return number == CELLS_A_SIDE
        ? greatest
        : least + (greatest / CELLS_A_SIDE - least / CELLS_A_SIDE) * number;
  }

  private boolean mayMeet(Box cell) {
    Box sampled = Box.EMPTY;
    for (double[] share : SAMPLES) {
      double x = cell.minX() + share[0] * (cell.maxX() - cell.minX());
      double y = cell.minY() + share[1] * (cell.maxY() - cell.minY());
      double[] place = {x, y, 0};
      if (!toDegrees.tryApply(place)) {
        return true;
      }
      sampled = sampled.union(new Box(place[0], place[1], place[0], place[1]));
      // Beyond the edge of its map a projection repeats itself, and samples prove nothing.
      if (!back.tryApply(place)
          || Math.hypot(place[0] - x, place[1] - y) > cell.margin() / (2 * CELLS_A_SIDE)) {
        return true;
      }
    }
    return meetsInSomeTurn(withSlack(sampled));
  }

  /** A cell's sides bend between its samples, but by much less than its size. */
  private Box withSlack(Box sampled) {
    double narrowing =
        Math.cos(Math.toRadians(Math.min(89, Math.max(-sampled.minY(), sampled.maxY()))));
    double width = sampled.maxX() - sampled.minX();
    double height = sampled.maxY() - sampled.minY();
    double slack = height + (toDegrees.isContinuous() ? 0 : DATUM_JUMP);
    // The width of a cell across the date line says nothing of its size.
    return sampled.widen(
        width + slack / narrowing, slack + Math.min(width * narrowing, 4 * height));
  }

  private boolean meetsInSomeTurn(Box degrees) {
    return degrees.minY() <= window.maxY()
        && window.minY() <= degrees.maxY()
        && Math.ceil((degrees.minX() - window.maxX()) / 360)
            <= Math.floor((degrees.maxX() - window.minX()) / 360);
  }
}

package org.geoquilt.expression.function.raster;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * Scan conversion: the pixels of a frame that a shape covers, as GDAL finds them. A polygon has
 * those whose centres are inside, a point the one that it is in, and a line those of Bresenham's
 * algorithm. The time follows the edges and the rows, not the pixels.
 */
final class Coverage {
  /** Takes a run of pixels in one row. */
  interface Runs {
    void accept(int column, int row, int count);
  }

  private final int width;
  private final int height;
  private final Georeference toPixels;
  private final BitSet covered;

  Coverage(Geometry shape, ClipFrame frame) {
    width = frame.width();
    height = frame.height();
    toPixels = frame.place().inverse();
    if ((long) width * height > Integer.MAX_VALUE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a skewed raster is too long to clip; cut it into tiles");
    }
    HeapGuard.require((long) width * height / Byte.SIZE);
    covered = new BitSet(width * height);
    draw(shape);
  }

  /** Gives the runs within a raster of this size, in which the frame begins at this pixel. */
  void forEachRun(int left, int top, int columns, int rows, Runs runs) {
    for (int from = covered.nextSetBit(0); from >= 0; ) {
      int end = covered.nextClearBit(from);
      for (int to; from < end; from = to) {
        int row = from / width;
        to = Math.min(end, (row + 1) * width);
        int first = Math.max(0, left + from - row * width);
        int last = Math.min(columns, left + to - row * width);
        if (first < last && top + row >= 0 && top + row < rows) {
          runs.accept(first, top + row, last - first);
        }
      }
      from = covered.nextSetBit(end);
    }
  }

  private void draw(Geometry shape) {
    switch (shape) {
      case Geometry _ when shape.isEmpty() -> {}
      case Polygon polygon -> fill(polygon);
      case LineString line -> trace(inPixels(line.getCoordinateSequence()));
      case Point point -> {
        double[] at = inPixels(point.getCoordinateSequence());
        cover(floor(at[1]), floor(at[0]), floor(at[0]) + 1);
      }
      default -> Geometries.parts(shape).forEach(this::draw);
    }
  }

  private double[] inPixels(CoordinateSequence vertices) {
    double[] at = new double[2 * vertices.size()];
    for (int i = 0; i < vertices.size(); i++) {
      at[2 * i] = toPixels.x(vertices.getX(i), vertices.getY(i));
      at[2 * i + 1] = toPixels.y(vertices.getX(i), vertices.getY(i));
    }
    return at;
  }

  private static int floor(double place) {
    return (int) Math.floor(place);
  }

  private void cover(int row, int from, int to) {
    if (row >= 0 && row < height && Math.max(0, from) < Math.min(width, to)) {
      covered.set(row * width + Math.max(0, from), row * width + Math.min(width, to));
    }
  }

  private void fill(Polygon polygon) {
    LongArrayList crossings = new LongArrayList();
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      double[] at = inPixels(ring);
      boolean turnsLeft = Orientation.isCCW(ring);
      for (int i = 2; i < at.length; i += 2) {
        if (at[i - 1] != at[i + 1]) {
          int upper = at[i - 1] < at[i + 1] ? i - 2 : i;
          int lower = 2 * i - 2 - upper;
          cross(at[upper], at[upper + 1], at[lower], at[lower + 1], crossings);
        } else if (at[i + 1] == floor(at[i + 1]) + 0.5 && (at[i - 2] > at[i]) != turnsLeft) {
          // An edge along the centres of a row counts if it runs backwards in a clockwise ring.
          int one = floor(at[i - 2] + 0.5);
          int other = floor(at[i] + 0.5);
          cover(floor(at[i + 1]), Math.min(one, other), Math.max(one, other));
        }
      }
    }
    long[] sorted = crossings.toLongArray();
    Arrays.sort(sorted);
    for (int i = 0; i < sorted.length; i += 2) {
      cover((int) (sorted[i] >> Integer.SIZE), (int) sorted[i], (int) sorted[i + 1]);
    }
  }

  /**
   * Notes where an edge crosses the centre line of each row, from its top on and not at its end.
   */
  private void cross(double x, double top, double endX, double bottom, LongArrayList crossings) {
    for (int row = Math.max(0, floor(top)); row < height && row + 0.5 < bottom; row++) {
      if (row + 0.5 >= top) {
        double at = (row + 0.5 - top) * (endX - x) / (bottom - top) + x;
        crossings.add((long) row << Integer.SIZE | Math.clamp(floor(at + 0.5), 0, width));
      }
    }
  }

  /** GDAL walks a line from its end, which decides the ties. */
  private void trace(double[] at) {
    for (int i = 2; i < at.length; i += 2) {
      int column = floor(at[i]);
      int row = floor(at[i + 1]);
      long across = (long) floor(at[i - 2]) - column;
      long down = (long) floor(at[i - 1]) - row;
      long steps = Math.max(Math.abs(across), Math.abs(down));
      for (long step = 0; step <= steps; step++) {
        int x = column + share(across, step, steps);
        cover(row + share(down, step, steps), x, x + 1);
      }
    }
  }

  /** Returns so much of a distance in whole pixels, with a half rounded towards the start. */
  private static int share(long distance, long step, long steps) {
    return steps == 0
        ? 0
        : Long.signum(distance) * (int) ((2 * Math.abs(distance) * step + steps - 1) / (2 * steps));
  }
}

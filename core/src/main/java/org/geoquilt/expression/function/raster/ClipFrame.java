package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.raster.Georeference.areAlike;
import static org.geoquilt.data.raster.Georeference.cell;

import java.util.Arrays;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Puntal;

/**
 * The block of pixels that PostGIS lays over a shape before it finds the pixels inside. It is not
 * the least block around the shape, but it has to be the same here: it is the extent of a cropped
 * raster, and pixels beyond it are lost even if they are inside the shape.
 */
record ClipFrame(Georeference place, int width, int height) {
  /** A skewed frame is first fitted on a grid of pixels that are this much smaller. */
  private static final double FINE = 0.01;

  private static final int MOST_SHIFTS = 1000;

  /** PostGIS counts the fine columns and rows in 16 bits, so a negative count becomes large. */
  private static final int WRAPPED = 1 << Character.SIZE;

  /** Returns the frame of a shape that is not empty, on this grid. */
  static ClipFrame around(Geometry shape, Georeference grid) {
    double sizeX = Math.abs(grid.scaleX());
    double sizeY = Math.abs(grid.scaleY());
    if (areAlike(sizeX, 0) || areAlike(sizeY, 0)) {
      throw SqlException.unsupported("clipping a raster whose scale is almost 0");
    }
    Box box = Box.of(shape);
    if (shape instanceof Puntal || shape instanceof Lineal) {
      box =
          new Box(
              box.minX() - sizeX / 2,
              box.minY() - sizeY / 2,
              box.maxX() + sizeX / 2,
              box.maxY() + sizeY / 2);
    }
    boolean runsWest = grid.scaleX() < 0;
    boolean runsNorth = grid.scaleY() > 0;
    Georeference upright =
        new Georeference(
            box.minX(),
            box.maxY(),
            sizeX,
            -sizeY,
            runsWest ? -grid.skewX() : grid.skewX(),
            runsNorth ? -grid.skewY() : grid.skewY());
    ClipFrame free =
        areAlike(grid.skewX(), 0) && areAlike(grid.skewY(), 0)
            ? new ClipFrame(upright, 0, 0)
            : skewed(box, upright);
    ClipFrame frame =
        new ClipFrame(
                free.place,
                free.width > 0 ? free.width : Math.max(1, pixels(box.maxX() - box.minX(), sizeX)),
                free.height > 0 ? free.height : Math.max(1, pixels(box.maxY() - box.minY(), sizeY)))
            .snappedTo(grid);
    Georeference turned =
        new Georeference(
            runsWest ? frame.place.x(frame.width, 0) : frame.place.originX(),
            runsNorth ? frame.place.y(0, frame.height) : frame.place.originY(),
            grid.scaleX(),
            grid.scaleY(),
            grid.skewX(),
            grid.skewY());
    return new ClipFrame(turned, frame.width, frame.height);
  }

  private static int pixels(double length, double size) {
    return (int) ((length + size / 2) / size);
  }

  /** Moves the corner back to that of its pixel, and grows by one wherever that moved it. */
  private ClipFrame snappedTo(Georeference grid) {
    double x = place.originX();
    double y = place.originY();
    if (Math.abs(grid.originX() - x) <= Math.ulp(1d)
        && Math.abs(grid.originY() - y) <= Math.ulp(1d)) {
      return this;
    }
    Georeference aligned = place.at(grid.originX(), grid.originY());
    Georeference back = aligned.inverse();
    Georeference snapped = aligned.from(cell(back.x(x, y)), cell(back.y(x, y)));
    return new ClipFrame(
        snapped,
        width + (areAlike(snapped.originX(), x) ? 0 : 1),
        height + (areAlike(snapped.originY(), y) ? 0 : 1));
  }

  private static ClipFrame skewed(Box box, Georeference upright) {
    Georeference fine =
        new Georeference(
            upright.originX(),
            upright.originY(),
            upright.scaleX() * FINE,
            upright.scaleY() * FINE,
            upright.skewX() * FINE,
            upright.skewY() * FINE);
    // The second slide can undo the first. PostGIS then never ends, so nothing is to be matched.
    int rounds = 0;
    do {
      fine = behind(box, fine, true, upright.skewX() > 0 ? -1 : 1);
      fine = behind(box, fine, false, upright.skewY() < 0 ? 1 : -1);
      if (++rounds == MOST_SHIFTS) {
        throw tooSkewed();
      }
    } while (Arrays.stream(corners(box, fine.inverse(), true)).anyMatch(at -> cell(at) < 0));
    // From the lower right corner, the frame grows both ways at once until it holds the box.
    Georeference back = fine.inverse();
    double columns = cell(back.x(box.maxX(), box.minY()));
    double rows = cell(back.y(box.maxX(), box.minY()));
    double moreColumns = reach(box, back, true) - columns;
    double moreRows = reach(box, back, false) - rows;
    double growth = Math.max(0, Math.max(moreColumns, moreRows));
    if (columns + Math.max(0, moreRows) < 0) {
      growth = Math.max(0, moreRows);
      columns += WRAPPED;
    } else if (rows + Math.max(0, moreColumns) < 0) {
      growth = Math.max(0, moreColumns);
      rows += WRAPPED;
    }
    Georeference place = upright.at(fine.originX(), fine.originY());
    int width = pixels((columns + growth) * fine.scaleX(), place.scaleX());
    int height = pixels((rows + growth) * -fine.scaleY(), -place.scaleY());
    int leastWidth = (int) reach(box, place.inverse(), true);
    int leastHeight = (int) reach(box, place.inverse(), false);
    // It then shrinks for as long as it holds the box, and from 0 a count wraps round too.
    width = (width == 0 || width > leastWidth) && height >= leastHeight ? leastWidth : width;
    height = (height == 0 || height > leastHeight) && width >= leastWidth ? leastHeight : height;
    return new ClipFrame(place, width, height);
  }

  /** Returns the box's corners in columns or in rows, counterclockwise from the upper left. */
  private static double[] corners(Box box, Georeference back, boolean inColumns) {
    double[] corners = new double[4];
    for (int i = 0; i < corners.length; i++) {
      double x = i < 2 ? box.minX() : box.maxX();
      double y = i % 3 == 0 ? box.maxY() : box.minY();
      corners[i] = inColumns ? back.x(x, y) : back.y(x, y);
    }
    return corners;
  }

  /** Returns how many columns or rows it takes to get past the box. */
  private static double reach(Box box, Georeference back, boolean inColumns) {
    double[] at = corners(box, back, inColumns);
    return Math.ceil(Math.max(Math.max(at[0], at[1]), Math.max(at[2], at[3])));
  }

  /**
   * Slides a grid along one of the world's axes until no corner of the box lies before its first
   * column or row. It turns round if the same corner gets worse.
   */
  private static Georeference behind(Box box, Georeference start, boolean alongX, int firstWay) {
    Georeference grid = start;
    int way = firstWay;
    int watched = 0;
    double first = 0;
    for (int shift = 0; shift < MOST_SHIFTS; shift++) {
      double[] corners = corners(box, grid.inverse(), alongX);
      int corner = 0;
      while (corner < corners.length && cell(corners[corner]) >= 0) {
        corner++;
      }
      if (corner == corners.length) {
        return grid;
      }
      double lack = cell(corners[corner]);
      if (corner != watched) {
        watched = corner;
        first = lack;
      } else if (lack < first) {
        way = -way;
        watched = -1;
      }
      grid =
          alongX
              ? grid.at(grid.x(way * -lack, 0), grid.originY())
              : grid.at(grid.originX(), grid.y(0, way * -lack));
    }
    throw tooSkewed();
  }

  private static SqlException tooSkewed() {
    return SqlException.unsupported("clipping a raster with such a skew");
  }
}

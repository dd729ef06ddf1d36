package org.geoquilt.join.halo;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PreparedFragment;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * A column of geometries as a metric sees them: points as coordinates, and other shapes indexed
 * when that is needed. Stored ones are not decoded if that can be helped.
 */
public final class Places {
  /** NaN unless the row is a point. */
  public final double[] x;

  public final double[] y;

  private final Metric metric;
  private final Vector geometry;
  private final StoredColumn stored;

  /** Null for a row that is a point or has no place; and as a whole if all rows are so. */
  private Shape[] shapes;

  private final class Shape {
    final int row;
    final Box box;
    final boolean isGiant;
    IndexedShape indexed;
    PreparedShape prepared;

    /** NaN until it is needed, which for a giant takes the whole. */
    private double bulge = Double.NaN;

    Shape(int row, Box box, boolean isGiant) {
      this.row = row;
      this.box = box;
      this.isGiant = isGiant;
    }

    double bulge() {
      bulge = !Double.isNaN(bulge) ? bulge : metric.isGeodesic() ? measureBulge() : 0;
      return bulge;
    }

    private double measureBulge() {
      return stored == null
          ? Geodesy.bulge(decoded(row))
          : stored.table.derived(stored.segment).bulge(stored.rows[row], box, () -> decoded(row));
    }
  }

  public Places(Vector column, Metric metric) {
    this.metric = metric;
    stored = StoredColumn.tiledBehind(column);
    PointColumn plain = stored == null ? PointColumn.of(column) : null;
    geometry = stored != null ? stored : plain != null ? column : column.flat();
    x = new double[column.size()];
    y = new double[x.length];
    if (stored != null && stored.segment.onlyPoints()) {
      stored.segment.readPoints(stored.rows, x, y);
      return;
    }
    if (plain != null) {
      System.arraycopy(plain.x(), 0, x, 0, x.length);
      System.arraycopy(plain.y(), 0, y, 0, y.length);
      return;
    }
    Arrays.fill(x, Double.NaN);
    Arrays.fill(y, Double.NaN);
    for (int row = 0; row < x.length; row++) {
      if (row > 0 && isShape(row - 1) && repeats(row)) {
        shapes[row] = shapes[row - 1];
      } else if (stored != null && stored.rows[row] >= 0) {
        SpatialForm form = stored.segment.form(stored.rows[row]);
        Box box = SegmentIndex.box(stored.segment, stored.rows[row]);
        add(row, box, form == SpatialForm.POINT, form == SpatialForm.GIANT);
      } else if (stored == null && geometry.get(row) instanceof Geometry shape) {
        add(
            row,
            Box.of(shape),
            shape instanceof Point,
            shape.getNumPoints() > Presence.ORDINARY_VERTICES);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing vertices would cost what it saves.
  private boolean repeats(int row) {
    return stored == null
        ? geometry.get(row) == geometry.get(row - 1)
        : stored.rows[row] == stored.rows[row - 1];
  }

  private void add(int row, Box box, boolean isPoint, boolean isGiant) {
    if (box.isEmpty()) {
      return;
    }
    if (isPoint && !Double.isNaN(box.minX()) && !Double.isNaN(box.minY())) {
      x[row] = box.minX();
      y[row] = box.minY();
    } else {
      shapes = shapes == null ? new Shape[x.length] : shapes;
      shapes[row] = new Shape(row, box, isGiant);
    }
  }

  private Geometry decoded(int row) {
    return (Geometry) geometry(new int[] {row}).get(0);
  }

  public Vector geometry(int[] rows) {
    return geometry.take(rows);
  }

  /** At least those of the rows that have a place. */
  public Set<Integer> srids() {
    return stored == null ? SridCheck.sridsOf(geometry) : stored.segment.srids();
  }

  public boolean isStored() {
    return stored != null;
  }

  public int size() {
    return x.length;
  }

  public boolean hasShapes() {
    return shapes != null;
  }

  public boolean isPoint(int row) {
    return !Double.isNaN(x[row]);
  }

  public boolean isShape(int row) {
    return shapes != null && shapes[row] != null;
  }

  /** Whether the row has a place, and can be searched for by its box and measured here. */
  public boolean suits(int row) {
    return !isGiant(row) && suitsInPieces(row);
  }

  /** The same, for a search by its {@link #pieces}. */
  boolean suitsInPieces(int row) {
    if (!isShape(row)) {
      return metric.suits(x[row], y[row]);
    }
    return metric.suits(shapes[row].box) && shapes[row].bulge() < Geodesy.UNBOUNDED;
  }

  boolean isGiant(int row) {
    return isShape(row) && shapes[row].isGiant;
  }

  /** Boxes that hold the row's coordinates: for a giant, those of its fragments. */
  List<Box> pieces(int row) {
    PreparedShape giant = isGiant(row) ? prepared(row) : null;
    return giant == null
        ? List.of(box(row))
        : giant.fragments().stream().map(PreparedFragment::box).toList();
  }

  private PreparedShape prepared(int row) {
    Shape shape = shapes[row];
    if (shape.prepared == null) {
      shape.prepared =
          stored == null
              ? PreparedShape.of(decoded(row))
              : stored.table.wholeShape(stored.segment, stored.rows[row]);
    }
    return shape.prepared;
  }

  /** True only if a row is the same point or the same stored shape as one of other places. */
  boolean isSame(int row, Places others, int otherRow) {
    if (!isShape(row)) {
      return x[row] == others.x[otherRow] && y[row] == others.y[otherRow];
    }
    return stored != null
        && others.stored != null
        && stored.segment.equals(others.stored.segment)
        && stored.rows[row] == others.stored.rows[otherRow];
  }

  /** Of its coordinates. */
  public Box box(int row) {
    return isShape(row) ? shapes[row].box : new Box(x[row], y[row], x[row], y[row]);
  }

  /** Holds the row as the metric sees it. */
  Box bulgingBox(int row) {
    return bulge(row) == 0 ? box(row) : box(row).widen(bulge(row), bulge(row));
  }

  /** Of {@code rows[from]} up to, and without, {@code rows[to]}, which are all points. */
  public Box boxOfPoints(int[] rows, int from, int to) {
    double minX = x[rows[from]];
    double minY = y[rows[from]];
    double maxX = minX;
    double maxY = minY;
    for (int at = from + 1; at < to; at++) {
      minX = Math.min(minX, x[rows[at]]);
      minY = Math.min(minY, y[rows[at]]);
      maxX = Math.max(maxX, x[rows[at]]);
      maxY = Math.max(maxY, y[rows[at]]);
    }
    return new Box(minX, minY, maxX, maxY);
  }

  public double bulge(int row) {
    return isShape(row) ? shapes[row].bulge() : 0;
  }

  /** Of a row that is a shape; null if only SQL's functions can measure it. */
  public IndexedShape shape(int row) {
    Shape shape = shapes[row];
    if (shape.indexed == null) {
      shape.indexed =
          stored == null
              ? IndexedShape.of(decoded(row), metric)
              : stored.table.indexed(stored.segment, stored.rows[row], metric);
    }
    return shape.indexed;
  }

  /** From a row that {@link #suits} to one of a side, as {@link IndexedShape} gives it. */
  public double distance(int row, Neighbour other, Surroundings side, Metric by) {
    if (other.isPoint() && by.suits(other.box)) {
      double otherX = other.box.minX();
      double otherY = other.box.minY();
      if (!isShape(row)) {
        return by.between(x[row], y[row], otherX, otherY);
      }
      return shape(row) == null ? Double.NaN : shape(row).distance(otherX, otherY, by);
    }
    double distance = other.shape() == null ? Double.NaN : distance(row, other.shape(), by);
    boolean isSure =
        distance < Double.POSITIVE_INFINITY
            && (!other.isPartial || side.covers(box(row), bulge(row), distance));
    return isSure ? distance : Double.NaN;
  }

  double distance(int row, IndexedShape other, Metric by) {
    if (!isShape(row)) {
      return other.distance(x[row], y[row], by);
    }
    return shape(row) == null ? Double.NaN : other.distance(shape(row), by);
  }
}

package org.geoquilt.join.probe;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.scan.StoredColumn;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** Probes that are all points, roughly in curve order. */
public sealed interface PointProbes {
  int size();

  PointTree tree();

  /** A box around them; null if some probe may have no place. */
  Box bounds();

  /** Keys among which all of them lie. */
  KeyRanges span();

  long key(int probe);

  Vector geometry(int[] probes);

  /** The tiled column of a segment that has only points. */
  record Stored(StoredColumn column) implements PointProbes {
    @Override
    public int size() {
      return column.size();
    }

    @Override
    public PointTree tree() {
      return column.points();
    }

    @Override
    public Box bounds() {
      return column.boundsOfPoints();
    }

    @Override
    public KeyRanges span() {
      return column.span();
    }

    @Override
    public long key(int probe) {
      return column.segment.homeKey(column.rows[probe]);
    }

    @Override
    public Vector geometry(int[] probes) {
      return column.take(probes);
    }
  }

  /**
   * Some points of any other column.
   *
   * @param positions of the probes in the column
   */
  record Computed(Vector column, int[] positions, double[] x, double[] y, Box bounds)
      implements PointProbes {
    /** Points are looked at in runs of this many. */
    private static final int RUN = 32;

    /** Runs that are up to this much wider than in curve order cost less than sorting. */
    private static final double DISORDER_BORNE = 3;

    /** Those that are neither NULL nor empty; null if the column has any other shape. */
    public static Computed of(Vector column) {
      PointColumn plain = PointColumn.of(column);
      if (plain != null) {
        return of(column, RowNumbers.range(0, column.size()), plain.x(), plain.y()).inOrder();
      }
      double[] x = new double[column.size()];
      double[] y = new double[x.length];
      IntArrayList placed = new IntArrayList(x.length);
      for (int row = 0; row < x.length; row++) {
        if (column.get(row) instanceof Geometry shape && !shape.isEmpty()) {
          if (!(shape instanceof Point point && Double.isFinite(point.getX() + point.getY()))) {
            return null;
          }
          x[placed.size()] = point.getX();
          y[placed.size()] = point.getY();
          placed.add(row);
        }
      }
      int count = placed.size();
      return of(column, placed.toIntArray(), Arrays.copyOf(x, count), Arrays.copyOf(y, count))
          .inOrder();
    }

    private static Computed of(Vector column, int[] positions, double[] x, double[] y) {
      return new Computed(column, positions, x, y, bounds(x, y, 0, x.length));
    }

    private static Box bounds(double[] x, double[] y, int from, int to) {
      double minX = Double.POSITIVE_INFINITY;
      double minY = minX;
      double maxX = -minX;
      double maxY = -minX;
      for (int i = from; i < to; i++) {
        minX = Math.min(minX, x[i]);
        minY = Math.min(minY, y[i]);
        maxX = Math.max(maxX, x[i]);
        maxY = Math.max(maxY, y[i]);
      }
      return new Box(minX, minY, maxX, maxY);
    }

    /** Of the run that begins with this probe. */
    private Box boundsOfRun(int first) {
      return bounds(x, y, first, Math.min(size(), first + RUN));
    }

    /** Most functions keep neighbours together, so points from a scan are seldom sorted again. */
    private Computed inOrder() {
      double margins = 0;
      for (int first = 0; first < size(); first += RUN) {
        margins += boundsOfRun(first).margin();
      }
      if (size() <= RUN
          || margins <= DISORDER_BORNE * Math.sqrt((double) size() / RUN) * bounds.margin()) {
        return this;
      }
      long[] keys = new long[size()];
      Arrays.setAll(keys, this::key);
      int[] order = RowNumbers.range(0, size());
      LongArrays.radixSortIndirect(order, keys, false);
      return take(order);
    }

    public Computed take(int[] probes) {
      double[] someX = new double[probes.length];
      double[] someY = new double[probes.length];
      for (int i = 0; i < probes.length; i++) {
        someX[i] = x[probes[i]];
        someY[i] = y[probes[i]];
      }
      return of(column, RowNumbers.take(positions, probes), someX, someY);
    }

    /** Adds each probe to one list or the other, by whether its key is in the ranges. */
    public void divide(KeyRanges ranges, IntArrayList inside, IntArrayList outside) {
      for (int first = 0; first < size(); first += RUN) {
        boolean all = ranges.contains(boundsOfRun(first));
        for (int probe = first; probe < Math.min(size(), first + RUN); probe++) {
          (all || ranges.contains(key(probe)) ? inside : outside).add(probe);
        }
      }
    }

    @Override
    public int size() {
      return positions.length;
    }

    @Override
    public PointTree tree() {
      return new PointTree(x, y);
    }

    @Override
    public KeyRanges span() {
      return size() == 0 ? KeyRanges.NONE : KeyRanges.of(Cell.covering(bounds, 1));
    }

    @Override
    public long key(int probe) {
      return Grid.key(x[probe], y[probe]);
    }

    @Override
    public Vector geometry(int[] probes) {
      return column.take(RowNumbers.take(positions, probes));
    }
  }
}

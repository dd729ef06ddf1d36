package org.geoquilt.join.probe;

import com.google.common.primitives.Doubles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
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
   * @param keys ascending
   */
  record Computed(Vector column, int[] positions, double[] x, double[] y, long[] keys)
      implements PointProbes {
    /** Those that are neither NULL nor empty; null if the column has any other shape. */
    public static Computed of(Vector column) {
      double[] x = new double[column.size()];
      double[] y = new double[x.length];
      long[] keys = new long[x.length];
      IntArrayList placed = new IntArrayList(x.length);
      for (int row = 0; row < x.length; row++) {
        if (column.get(row) instanceof Geometry shape && !shape.isEmpty()) {
          if (!(shape instanceof Point point && Double.isFinite(point.getX() + point.getY()))) {
            return null;
          }
          x[row] = point.getX();
          y[row] = point.getY();
          keys[row] = Grid.key(x[row], y[row]);
          placed.add(row);
        }
      }
      int[] order = placed.toIntArray();
      LongArrays.radixSortIndirect(order, keys, false);
      return new Computed(column, RowNumbers.range(0, x.length), x, y, keys).take(order);
    }

    public Computed take(int[] probes) {
      double[] someX = new double[probes.length];
      double[] someY = new double[probes.length];
      long[] someKeys = new long[probes.length];
      for (int i = 0; i < probes.length; i++) {
        someX[i] = x[probes[i]];
        someY[i] = y[probes[i]];
        someKeys[i] = keys[probes[i]];
      }
      return new Computed(column, RowNumbers.take(positions, probes), someX, someY, someKeys);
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
    public Box bounds() {
      return size() == 0
          ? Box.EMPTY
          : new Box(Doubles.min(x), Doubles.min(y), Doubles.max(x), Doubles.max(y));
    }

    @Override
    public KeyRanges span() {
      return size() == 0 ? KeyRanges.NONE : KeyRanges.of(keys[0], keys[size() - 1] + 1);
    }

    @Override
    public long key(int probe) {
      return keys[probe];
    }

    @Override
    public Vector geometry(int[] probes) {
      return column.take(RowNumbers.take(positions, probes));
    }
  }
}

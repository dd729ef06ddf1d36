package org.geoquilt.crs.datum;

import static org.geoquilt.crs.operation.Angles.ARC_SECOND;
import static org.geoquilt.crs.operation.CoordinateOperation.fail;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.crs.operation.Angles;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.TableFiles;

/** A datum shift that is interpolated in a grid (NTv2). It fails outside the grid. */
public final class GridShift implements CoordinateOperation {
  private static final double UNIT = ARC_SECOND / 10_000;

  /** A shift changes so slowly that each round of the inverse gains three digits. */
  private static final int ROUNDS = 3;

  private static final Map<String, GridShift> LOADED = new ConcurrentHashMap<>();

  private final double west, south, cellWidth, cellHeight;

  /** By row from the south, then by column from the west. */
  private final int[][] eastward, northward;

  private GridShift(List<List<String>> table) {
    double[] lattice = TableFiles.numbers(table.getFirst().getFirst());
    west = lattice[0] * ARC_SECOND;
    south = lattice[1] * ARC_SECOND;
    cellWidth = lattice[2] * ARC_SECOND;
    cellHeight = lattice[3] * ARC_SECOND;
    eastward = table.stream().skip(1).map(row -> sums(row.getFirst())).toArray(int[][]::new);
    northward = table.stream().skip(1).map(row -> sums(row.getLast())).toArray(int[][]::new);
  }

  /** Only the table of shifts names a grid; a client cannot. */
  public static GridShift named(String file) {
    return LOADED.computeIfAbsent(
        file.replace(".tif", ""), name -> new GridShift(TableFiles.read(name)));
  }

  private static int[] sums(String differences) {
    int[] sums = Arrays.stream(TableFiles.numbers(differences)).mapToInt(d -> (int) d).toArray();
    for (int i = 1; i < sums.length; i++) {
      sums[i] += sums[i - 1];
    }
    return sums;
  }

  @Override
  public void forward(double[] point) {
    shift(point, point[0], point[1], 1);
  }

  @Override
  public void inverse(double[] point) {
    double longitude = point[0];
    double latitude = point[1];
    shift(point, longitude, latitude, -1);
    // As in PROJ, an estimate that has left the grid stands.
    for (int round = 1; round < ROUNDS && covers(point); round++) {
      shift(point, longitude, latitude, -1);
    }
  }

  private double column(double[] point) {
    return (Angles.wrap(point[0] - west - Math.PI / 2) + Math.PI / 2) / cellWidth;
  }

  private double row(double[] point) {
    return (point[1] - south) / cellHeight;
  }

  private boolean covers(double[] point) {
    return within(column(point), eastward[0].length) && within(row(point), eastward.length);
  }

  private static boolean within(double position, int nodes) {
    return position > -1e-5 && position < nodes - 1 + 1e-5;
  }

  /** Replaces the point by a place, moved by the shift that holds at the point. */
  private void shift(double[] point, double longitude, double latitude, int sign) {
    if (!covers(point)) {
      fail(point);
      return;
    }
    double column = column(point);
    double row = row(point);
    set(
        point,
        Angles.wrap(longitude + sign * UNIT * interpolate(eastward, column, row)),
        latitude + sign * UNIT * interpolate(northward, column, row));
  }

  private static double interpolate(int[][] nodes, double column, double row) {
    int i = Math.min((int) column, nodes[0].length - 2);
    int j = Math.min((int) row, nodes.length - 2);
    double below = nodes[j][i] + (column - i) * (nodes[j][i + 1] - nodes[j][i]);
    double above = nodes[j + 1][i] + (column - i) * (nodes[j + 1][i + 1] - nodes[j + 1][i]);
    return below + (row - j) * (above - below);
  }
}

package org.geoquilt.expression.function.spatial.algorithm;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;

/**
 * DBSCAN of points on a box graph (de Berg, Gunawan and Roeloffzen, 2017). Equal points become one
 * <em>place</em> with a weight. The places are cut into strips and those into boxes, so small that
 * all in a box are neighbours. So a dense box is all core, and joins another by one close pair.
 *
 * <p>Its clusters and their numbers are those of {@link Dbscan}.
 */
public final class PointDbscan {
  /** What a point is to its cluster. */
  public enum Role {
    BORDER,
    CORE,
    /** At the cluster's least core place. */
    SEED
  }

  /** A box's side over the distance: safely less than the square root of a half. */
  private static final double SIDE = 0.7;

  private final double distance;

  /** For each point its place, or -1. Places are numbered in the order of x, then y. */
  private final int[] placeOfPoint;

  private final double[] x;
  private final double[] y;
  private final int[] weights;

  /** The least rank of a point at each place. */
  private final int[] ranks;

  private final boolean[] core;
  private final int[] clusters;
  private final DisjointSets sets;
  private final List<PlaceBox> boxes = new ArrayList<>();

  /** The first box of each strip, and then the number of boxes. Within a strip they go by y. */
  private final IntArrayList stripStarts = new IntArrayList();

  private final List<Box> stripBounds = new ArrayList<>();
  private int placeCount;

  private record PlaceBox(int[] places, Box bounds, int strip) {}

  /** Clusters the points. One that is not finite is noise. */
  public PointDbscan(
      double[] pointX, double[] pointY, int[] pointRanks, double distance, long leastNeighbours) {
    this.distance = distance;
    int size = pointX.length;
    placeOfPoint = new int[size];
    x = new double[size];
    y = new double[size];
    weights = new int[size];
    ranks = new int[size];
    findPlaces(pointX, pointY, pointRanks);
    core = new boolean[placeCount];

    sets = new DisjointSets(placeCount);
    cutIntoBoxes();
    boxes.forEach(box -> findCores(box, leastNeighbours));
    boxes.forEach(this::connect);
    clusters = sets.numbers(place -> core[place]);
    boxes.forEach(this::attachBorders);
  }

  public int clusterOf(int point) {
    return placeOfPoint[point] < 0 ? Dbscan.NOISE : clusters[placeOfPoint[point]];
  }

  /** Of a point that is in a cluster. */
  public Role roleOf(int point) {
    int place = placeOfPoint[point];
    if (!core[place]) {
      return Role.BORDER;
    }
    return sets.find(place) == place ? Role.SEED : Role.CORE;
  }

  private void findPlaces(double[] pointX, double[] pointY, int[] pointRanks) {
    Arrays.fill(placeOfPoint, -1);
    double[] xs = Arrays.stream(pointX).map(value -> value + 0.0).toArray();
    double[] ys = Arrays.stream(pointY).map(value -> value + 0.0).toArray();
    int[] sorted =
        IntStream.range(0, xs.length)
            .filter(i -> Double.isFinite(xs[i]) && Double.isFinite(ys[i]))
            .toArray();
    IntArrays.quickSort(
        sorted,
        (a, b) -> xs[a] != xs[b] ? Double.compare(xs[a], xs[b]) : Double.compare(ys[a], ys[b]));
    for (int point : sorted) {
      if (placeCount == 0 || xs[point] != x[placeCount - 1] || ys[point] != y[placeCount - 1]) {
        x[placeCount] = xs[point];
        y[placeCount] = ys[point];
        ranks[placeCount++] = pointRanks[point];
      }
      int place = placeCount - 1;
      placeOfPoint[point] = place;
      weights[place]++;
      ranks[place] = Math.min(ranks[place], pointRanks[point]);
    }
  }

  private void cutIntoBoxes() {
    int[] places = RowNumbers.range(0, placeCount);
    for (int from = 0, to; from < placeCount; from = to) {
      to = runEnd(places, x, from, placeCount);
      stripStarts.add(boxes.size());
      stripBounds.add(boundsOf(Arrays.copyOfRange(places, from, to)));
      IntArrays.quickSort(places, from, to, (a, b) -> Double.compare(y[a], y[b]));
      for (int start = from, end; start < to; start = end) {
        end = runEnd(places, y, start, to);
        int[] members = Arrays.copyOfRange(places, start, end);
        boxes.add(new PlaceBox(members, boundsOf(members), stripBounds.size() - 1));
      }
    }
    stripStarts.add(boxes.size());
  }

  private int runEnd(int[] places, double[] ordinates, int from, int to) {
    int end = from + 1;
    while (end < to && ordinates[places[end]] - ordinates[places[from]] <= SIDE * distance) {
      end++;
    }
    return end;
  }

  private Box boundsOf(int[] places) {
    Box bounds = Box.EMPTY;
    for (int place : places) {
      bounds = bounds.union(new Box(x[place], y[place], x[place], y[place]));
    }
    return bounds;
  }

  /** The boxes that may hold a neighbour of a place in this one, itself among them. */
  private List<PlaceBox> near(PlaceBox box) {
    Box own = box.bounds;
    int strip = box.strip;
    while (strip > 0 && own.minX() - stripBounds.get(strip - 1).maxX() <= distance) {
      strip--;
    }
    List<PlaceBox> near = new ArrayList<>();
    for (;
        strip < stripBounds.size() && stripBounds.get(strip).minX() - own.maxX() <= distance;
        strip++) {
      int end = stripStarts.getInt(strip + 1);
      int low = stripStarts.getInt(strip);
      for (int high = end; low < high; ) {
        int middle = (low + high) >>> 1;
        if (own.minY() - boxes.get(middle).bounds.maxY() > distance) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      for (; low < end && boxes.get(low).bounds.minY() - own.maxY() <= distance; low++) {
        near.add(boxes.get(low));
      }
    }
    return near;
  }

  private boolean isNear(int place, double otherX, double otherY) {
    double acrossX = x[place] - otherX;
    double acrossY = y[place] - otherY;
    return Math.sqrt(acrossX * acrossX + acrossY * acrossY) <= distance;
  }

  private boolean isNear(int place, Box box) {
    return isNear(
        place,
        Math.clamp(x[place], box.minX(), box.maxX()),
        Math.clamp(y[place], box.minY(), box.maxY()));
  }

  private void findCores(PlaceBox box, long leastNeighbours) {
    long weight = 0;
    for (int place : box.places) {
      weight += weights[place];
    }
    List<PlaceBox> near = weight >= leastNeighbours ? List.of() : near(box);
    for (int place : box.places) {
      long found = 0;
      for (int i = 0; i < near.size() && found < leastNeighbours; i++) {
        for (int other : near.get(i).places) {
          found += isNear(place, x[other], y[other]) ? weights[other] : 0;
        }
      }
      core[place] = Math.max(weight, found) >= leastNeighbours;
    }
  }

  private void connect(PlaceBox box) {
    int first = firstCore(box);
    if (first < 0) {
      return;
    }
    for (int place : box.places) {
      if (core[place]) {
        sets.union(first, place);
      }
    }
    for (PlaceBox other : near(box)) {
      int second = firstCore(other);
      if (second > first && sets.find(first) != sets.find(second) && haveClosePair(box, other)) {
        sets.union(first, second);
      }
    }
  }

  private int firstCore(PlaceBox box) {
    for (int place : box.places) {
      if (core[place]) {
        return place;
      }
    }
    return -1;
  }

  private boolean haveClosePair(PlaceBox box, PlaceBox other) {
    for (int place : box.places) {
      if (core[place] && isNear(place, other.bounds)) {
        for (int second : other.places) {
          if (core[second] && isNear(place, x[second], y[second])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private void attachBorders(PlaceBox box) {
    List<PlaceBox> near = null;
    for (int place : box.places) {
      if (!core[place]) {
        near = near == null ? near(box) : near;
        long earliest = Long.MAX_VALUE;
        for (PlaceBox other : near) {
          for (int second : other.places) {
            long order = (long) ranks[second] << Integer.SIZE | second;
            if (core[second] && order < earliest && isNear(place, x[second], y[second])) {
              earliest = order;
              clusters[place] = clusters[second];
            }
          }
        }
      }
    }
  }
}

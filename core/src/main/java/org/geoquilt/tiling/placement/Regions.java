package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Box;

/**
 * Connected components: the <em>regions</em> of a placement, each a set of adjacent tiles with one
 * reader, and the box around it. They are what an R*-tree's nodes are to its entries.
 */
final class Regions {
  /** Compared by identity. */
  private static final class Region {
    final IntList tiles = new IntArrayList();
    final int reader;
    Box box = Box.EMPTY;

    Region(int reader) {
      this.reader = reader;
    }
  }

  /** How much a region's box would grow, as parts of the grown box's area and margin. */
  record Growth(double overlap, double spread) {}

  private final TileGraph graph;
  private final Region[] regionOf;

  Regions(TileGraph graph, int[] readers) {
    this.graph = graph;
    regionOf = new Region[readers.length];
    for (int seed = 0; seed < readers.length; seed++) {
      if (regionOf[seed] == null) {
        fill(seed, readers);
      }
    }
  }

  private void fill(int seed, int[] readers) {
    Region region = new Region(readers[seed]);
    add(seed, region);
    for (int next = 0; next < region.tiles.size(); next++) {
      for (int other : graph.neighbours(region.tiles.getInt(next)).toIntArray()) {
        if (regionOf[other] == null && readers[other] == region.reader) {
          add(other, region);
        }
      }
    }
  }

  private void add(int tile, Region region) {
    regionOf[tile] = region;
    region.tiles.add(tile);
    region.box = region.box.union(graph.box(tile));
  }

  void move(int tile, int worker) {
    Region left = regionOf[tile];
    Region joined = home(tile, worker);
    left.box = boxWithout(tile, left);
    left.tiles.rem(tile);
    add(tile, joined);
  }

  /** The worker's region that the tile is in or next to, or else a new one. */
  private Region home(int tile, int worker) {
    return nearby(tile).stream()
        .filter(region -> region.reader == worker)
        .findFirst()
        .orElseGet(() -> new Region(worker));
  }

  private List<Region> nearby(int tile) {
    List<Region> nearby = new ArrayList<>(List.of(regionOf[tile]));
    for (int other : graph.neighbours(tile).toIntArray()) {
      if (!nearby.contains(regionOf[other])) {
        nearby.add(regionOf[other]);
      }
    }
    return nearby;
  }

  /** If the tile were taken out and given to the worker. Only its neighbours' overlap counts. */
  Growth growth(int tile, int worker) {
    Region home = home(tile, worker);
    Box before = boxWithout(tile, home);
    Box after = before.union(graph.box(tile));
    if (before.isEmpty() || after.equals(before)) {
      return new Growth(0, 0);
    }
    double overlap = 0;
    for (Region other : nearby(tile)) {
      if (other.reader != worker) {
        Box box = boxWithout(tile, other);
        overlap += after.intersection(box).area() - before.intersection(box).area();
      }
    }
    return new Growth(overlap / after.area(), 1 - before.margin() / after.margin());
  }

  /** The same box, unless the tile is at its edge. */
  private Box boxWithout(int tile, Region region) {
    if (!region.equals(regionOf[tile]) || region.box.contains(graph.box(tile).widen(0, 0))) {
      return region.box;
    }
    Box box = Box.EMPTY;
    for (int other : region.tiles.toIntArray()) {
      box = other == tile ? box : box.union(graph.box(other));
    }
    return box;
  }
}

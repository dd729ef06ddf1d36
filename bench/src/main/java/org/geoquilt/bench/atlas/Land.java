package org.geoquilt.bench.atlas;

import java.util.Arrays;
import java.util.BitSet;

/** The map that all four tables share: a grid of cells, a few of which are cities. */
final class Land {
  static final double WEST = -125;
  static final double SOUTH = 25;

  /** The side of a rural parcel in degrees, about 600 m. */
  static final double CELL = 0.00577;

  /** Independent sequences of random numbers. Their order is part of the data's definition. */
  enum Stream {
    CITY,
    SIGHTING,
    HOTSPOT,
    CORNER,
    LOT,
    PARCEL,
    ZONE,
    BURN,
    RESERVE,
    GIANT,
    FEED
  }

  final double scale;
  final int columns;
  final int rows;
  final double width;
  final double height;

  final long seed;
  private final BitSet urban = new BitSet();
  private final int[] cityCells;

  /** Cities take 0.1% of the map, and their sizes follow Zipf's law. */
  Land(double scale, long seed) {
    this.scale = scale;
    this.seed = seed;
    columns = (int) Math.round(60 * Math.sqrt(scale) / CELL);
    rows = (int) Math.round(25 * Math.sqrt(scale) / CELL);
    width = columns * CELL;
    height = rows * CELL;
    int wanted = Math.max(1, columns * rows / 1000);
    for (int rank = 1; urban.cardinality() < wanted; rank++) {
      SplitMix64 random = random(Stream.CITY, rank);
      int side = (int) Math.max(1, Math.sqrt(wanted / (5.0 * rank)));
      int corner = (int) random.below(rows - side) * columns + (int) random.below(columns - side);
      for (int row = 0; row < side; row++) {
        urban.set(corner + row * columns, corner + row * columns + side);
      }
    }
    cityCells = urban.stream().toArray();
  }

  SplitMix64 random(Stream stream, long index) {
    return new SplitMix64(new SplitMix64(seed * 64 + stream.ordinal()).next() + index);
  }

  long cells() {
    return (long) columns * rows;
  }

  boolean isUrban(int cell) {
    return urban.get(cell);
  }

  int cityCells() {
    return cityCells.length;
  }

  /** The inverse of {@link #cityCell}. */
  int cityIndex(int cell) {
    return Arrays.binarySearch(cityCells, cell);
  }

  int cityCell(int index) {
    return cityCells[index];
  }
}

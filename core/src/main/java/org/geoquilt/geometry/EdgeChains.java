package org.geoquilt.geometry;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryComponentFilter;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;

/**
 * Flattens a geometry into chains of edges, as the one {@link Fragment} of the root cell. A point
 * is an edge of no length. A GEOMETRYCOLLECTION has no such form, since its areas may overlap.
 */
public final class EdgeChains {
  private static final ValueLayout.OfInt INT =
      JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfDouble DOUBLE =
      JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int POINT = 1;
  private static final int LINE = 2;
  private static final int POLYGON = 3;
  private static final int MULTIPOLYGON = 6;
  private static final int COLLECTION = 7;
  private static final int TYPE_MASK = 0xFF;
  private static final int HAS_SRID = 0x20000000;
  private static final int HAS_Z_OR_M = 0xC0000000;

  /** A spare flag of EWKB's type word, which readers of geometries ignore. */
  private static final int UNSUITED = 0x10000000;

  private final DoubleArrayList coordinates;
  private final IntArrayList chainEnds = new IntArrayList(1);

  EdgeChains(int expectedVertices) {
    coordinates = new DoubleArrayList(2 * expectedVertices);
  }

  /**
   * Whether parity and orientation can be trusted on its chains. That is so for every valid shape
   * but a collection, and for most invalid ones. The answer is part of the stored format, because
   * it decides a row's {@link Presence}, which its tombstone must repeat.
   */
  public static boolean suit(Geometry geometry) {
    return !geometry.getGeometryType().equals(Geometry.TYPENAME_GEOMETRYCOLLECTION)
        && Irregularities.isFinite(geometry)
        && !Irregularities.hasPointRing(geometry)
        && !Irregularities.partsMayOverlap(geometry)
        && !Irregularities.holesMayStray(geometry);
  }

  /** The whole geometry, whether or not chains {@link #suit} it; null for a collection. */
  public static Fragment of(Geometry geometry) {
    if (geometry.getGeometryType().equals(Geometry.TYPENAME_GEOMETRYCOLLECTION)) {
      return null;
    }
    EdgeChains chains = new EdgeChains(geometry.getNumPoints());
    geometry.apply(
        (GeometryComponentFilter)
            component -> {
              if (component instanceof LineString line) {
                chains.add(line.getCoordinateSequence());
              } else if (component instanceof Point point) {
                chains.add(point.getCoordinateSequence());
              }
            });
    return chains.toFragment(Cell.ROOT, geometry.getDimension(), false);
  }

  /** Marks the little-endian EWKB of a shape that chains do not suit, before it is stored. */
  public static void markUnsuited(byte[] ewkb) {
    MemorySegment bytes = MemorySegment.ofArray(ewkb);
    bytes.set(INT, 1, bytes.get(INT, 1) | UNSUITED);
  }

  /**
   * Reads the chains of little-endian EWKB, making no object for each vertex. Returns null for a
   * collection, and for a shape that is {@linkplain #markUnsuited marked}.
   */
  public static Fragment of(MemorySegment ewkb) {
    int type = ewkb.get(INT, 1) & TYPE_MASK;
    if (type == COLLECTION || (ewkb.get(INT, 1) & UNSUITED) != 0) {
      return null;
    }
    EdgeChains chains = new EdgeChains((int) (ewkb.byteSize() / (2 * Double.BYTES)));
    chains.read(ewkb, 0);
    return chains.toFragment(Cell.ROOT, (type - POINT) % POLYGON, false);
  }

  /** By the first bytes of little-endian EWKB. False only if it has none. */
  public static boolean mayHaveHoles(MemorySegment ewkb) {
    int flags = ewkb.get(INT, 1);
    int type = flags & TYPE_MASK;
    long at = 1 + Integer.BYTES * ((flags & HAS_SRID) == 0 ? 1L : 2L);
    if (type != POLYGON && type < MULTIPOLYGON) {
      return false;
    }
    int members = ewkb.get(INT, at);
    return members > 1
        || (members == 1 && type != POLYGON && mayHaveHoles(ewkb.asSlice(at + Integer.BYTES)));
  }

  private void add(CoordinateSequence sequence) {
    for (int i = 0; i < sequence.size(); i++) {
      addVertex(sequence.getX(i), sequence.getY(i));
    }
    endChain();
  }

  /** Reads one geometry and returns where the next begins. */
  private long read(MemorySegment ewkb, long start) {
    int flags = ewkb.get(INT, start + 1);
    int stride = Double.BYTES * (2 + Integer.bitCount(flags & HAS_Z_OR_M));
    long at = start + 1 + Integer.BYTES * ((flags & HAS_SRID) == 0 ? 1L : 2L);
    int type = flags & TYPE_MASK;
    if (type == POINT) {
      return Double.isNaN(ewkb.get(DOUBLE, at)) ? at + stride : readChain(ewkb, at, 1, stride);
    } else if (type == LINE) {
      return readChain(ewkb, at + Integer.BYTES, ewkb.get(INT, at), stride);
    }
    int members = ewkb.get(INT, at);
    at += Integer.BYTES;
    for (int member = 0; member < members; member++) {
      at =
          type == POLYGON
              ? readChain(ewkb, at + Integer.BYTES, ewkb.get(INT, at), stride)
              : read(ewkb, at);
    }
    return at;
  }

  private long readChain(MemorySegment ewkb, long start, int vertices, long stride) {
    for (int vertex = 0; vertex < vertices; vertex++) {
      long at = start + vertex * stride;
      addVertex(ewkb.get(DOUBLE, at), ewkb.get(DOUBLE, at + Double.BYTES));
    }
    endChain();
    return start + vertices * stride;
  }

  void addVertex(double x, double y) {
    coordinates.add(x);
    coordinates.add(y);
  }

  void endChain() {
    int size = coordinates.size();
    int vertices = size / 2 - (chainEnds.isEmpty() ? 0 : chainEnds.topInt());
    if (vertices == 1) {
      addVertex(coordinates.getDouble(size - 2), coordinates.getDouble(size - 1));
    }
    if (vertices > 0) {
      chainEnds.add(coordinates.size() / 2);
    }
  }

  Fragment toFragment(Cell cell, int dimension, boolean cornerInside) {
    return new Fragment(
        cell, dimension, cornerInside, coordinates.toDoubleArray(), chainEnds.toIntArray());
  }
}

package org.geoquilt.bench.atlas;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** A generated geometry in lon/lat. Its ordinates are rounded to about a centimetre on output. */
sealed interface AtlasShape {
  int SRID = 4326;

  /** Little-endian, as PostGIS writes it. */
  byte[] ewkb();

  record Point(double x, double y) implements AtlasShape {
    @Override
    public byte[] ewkb() {
      return header(1, 2 * Double.BYTES).putDouble(round(x)).putDouble(round(y)).array();
    }
  }

  /**
   * A shell and its holes.
   *
   * @param rings x and y by turns, without the closing vertex
   */
  record Polygon(List<double[]> rings) implements AtlasShape {
    @Override
    @SuppressWarnings("ByteBufferBackingArray") // It was allocated for exactly these bytes.
    public byte[] ewkb() {
      int ringBytes =
          rings.stream().mapToInt(ring -> Integer.BYTES + Double.BYTES * (ring.length + 2)).sum();
      ByteBuffer out = header(3, Integer.BYTES + ringBytes).putInt(rings.size());
      for (double[] ring : rings) {
        out.putInt(ring.length / 2 + 1);
        for (double ordinate : ring) {
          out.putDouble(round(ordinate));
        }
        out.putDouble(round(ring[0])).putDouble(round(ring[1]));
      }
      return out.array();
    }
  }

  private static ByteBuffer header(int type, int bodyBytes) {
    int hasSrid = 0x20000000;
    return ByteBuffer.allocate(1 + 2 * Integer.BYTES + bodyBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put((byte) 1)
        .putInt(type | hasSrid)
        .putInt(SRID);
  }

  static double round(double degrees) {
    return Math.rint(degrees * 1e7) / 1e7;
  }
}

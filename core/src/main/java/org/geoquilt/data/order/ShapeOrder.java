package org.geoquilt.data.order;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeocentricBox;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.Irregularities;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.Polygon;

/**
 * The order of shapes, as in PostGIS: the empty ones, and then the others along a Hilbert curve
 * through the centres of their boxes, which for geographies are in space. The curve's grid is the
 * bits of two floats. Shapes with the same centre sort by their contents and at last by their
 * bytes, so they are equal only if those are.
 */
public final class ShapeOrder {
  private static final Comparator<Geometry> BY_CONTENTS =
      Comparator.comparingInt(Geometry::getSRID)
          .thenComparing(shape -> Dimensions.of(shape).hasZ())
          .thenComparing(shape -> Dimensions.of(shape).hasM())
          .thenComparing(ShapeOrder::contents, Arrays::compareUnsigned);

  /** In metres, more than the width of the world in Mercator's projection. */
  private static final double MERCATOR_SPAN = 0x1p26;

  private static final Comparator<ShapeOrder> ORDER =
      Comparator.<ShapeOrder, Boolean>comparing(key -> !key.shape.isEmpty())
          .thenComparing((one, other) -> Long.compareUnsigned(one.position, other.position))
          .thenComparing(key -> key.shape, BY_CONTENTS)
          .thenComparing(key -> BinaryFormat.write(key.type, key.shape), Arrays::compareUnsigned);

  private final Type type;
  private final Geometry shape;
  private final long position;

  /** A shape's place in the order, for one that is to be compared with many. */
  public ShapeOrder(Type type, Geometry shape) {
    this.type = type;
    this.shape = shape;
    position = shape.isEmpty() ? 0 : position(type, shape, boxOf(shape));
  }

  public static int compare(ShapeOrder left, ShapeOrder right) {
    return ORDER.compare(left, right);
  }

  /**
   * The kind, the counts and the ordinates, little-endian, in the order that PostGIS keeps them.
   */
  private static byte[] contents(Geometry shape) {
    ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
    write(shape, bytes);
    return bytes.toByteArray();
  }

  private static void write(Geometry shape, ByteArrayDataOutput bytes) {
    bytes.writeInt(Integer.reverseBytes(GeometryType.of(shape).code()));
    if (shape instanceof GeometryCollection) {
      bytes.writeInt(Integer.reverseBytes(shape.getNumGeometries()));
      Geometries.parts(shape).forEach(part -> write(part, bytes));
      return;
    }
    List<CoordinateSequence> paths =
        shape instanceof Polygon polygon ? Geometries.rings(polygon) : Geodesy.paths(shape);
    if (shape instanceof Polygon) {
      bytes.writeInt(Integer.reverseBytes(paths.size()));
    }
    paths.forEach(path -> bytes.writeInt(Integer.reverseBytes(path.size())));
    Dimensions dimensions = Dimensions.of(shape);
    for (CoordinateSequence path : paths) {
      for (int at = 0; at < path.size() * dimensions.count(); at++) {
        double ordinate =
            dimensions.ordinate(path, at / dimensions.count(), at % dimensions.count());
        bytes.writeLong(Long.reverseBytes(Double.doubleToLongBits(ordinate)));
      }
    }
  }

  /** With no -0, which a shape's box has or lacks by how the shape was made. */
  private static Box boxOf(Geometry shape) {
    Box box = Box.of(shape).inSinglePrecision();
    return new Box(box.minX() + 0.0, box.minY() + 0.0, box.maxX() + 0.0, box.maxY() + 0.0);
  }

  /** The common systems are moved to between 1 and 2, where floats are evenly spaced. */
  private static long position(Type type, Geometry shape, Box box) {
    double x = (float) ((box.minX() + box.maxX()) / 2);
    double y = (float) ((box.minY() + box.maxY()) / 2);
    if (type == Type.GEOGRAPHY) {
      Coordinate centre =
          Irregularities.isFinite(shape) && !Geodesy.hasAntipodalEdge(shape)
              ? new GeocentricBox(shape).centre()
              : new Coordinate(x, y);
      return position(1.5 + Math.toRadians(centre.x) / 512, 1.5 + Math.toRadians(centre.y) / 256);
    }
    return switch (shape.getSRID()) {
      case 4326 -> position(1.5 + x / 512, 1.5 + y / 256);
      case 3857, 3395 -> position(1.5 + x / MERCATOR_SPAN, 1.5 + y / MERCATOR_SPAN);
      default -> position(x, y);
    };
  }

  private static long position(double x, double y) {
    int across = Float.floatToIntBits((float) y);
    int up = Float.floatToIntBits((float) x);
    long position = 0;
    for (int bit = Integer.SIZE - 1; bit >= 0; bit--) {
      int quarter = 3 * (across >>> bit & 1) ^ (up >>> bit & 1);
      position = position << 2 | quarter;
      if (quarter == 0 || quarter == 3) {
        int turned = quarter == 0 ? across : ~across;
        across = quarter == 0 ? up : ~up;
        up = turned;
      }
    }
    return position;
  }
}

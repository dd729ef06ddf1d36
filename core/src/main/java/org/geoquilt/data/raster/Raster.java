package org.geoquilt.data.raster;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** A view of a raster's bytes, which reads only the header until it is asked. For one thread. */
public final class Raster {
  public final RasterBytes bytes;
  public final Georeference place;
  public final int srid;
  public final int width;
  public final int height;
  public final int bandCount;
  private final List<RasterBand> bands = new ArrayList<>(1);
  private Georeference inverse;

  public Raster(RasterBytes bytes) {
    this.bytes = bytes;
    byte[] head = new byte[RasterWkb.HEADER_BYTES];
    bytes.read(0, head, 0, head.length);
    ByteBuffer in = ByteBuffer.wrap(head).order(ByteOrder.LITTLE_ENDIAN);
    bandCount = in.position(RasterWkb.BAND_COUNT).getChar();
    place = RasterWkb.readPlace(in);
    srid = in.getInt();
    width = in.getChar();
    height = in.getChar();
  }

  public static Raster of(byte[] bytes) {
    return new Raster(RasterBytes.of(bytes));
  }

  public boolean isEmpty() {
    return width == 0 || height == 0;
  }

  /** Returns the map from the world to columns and rows. */
  public Georeference inverse() {
    inverse = inverse == null ? place.inverse() : inverse;
    return inverse;
  }

  /** Returns the band with this number, from 1, or null if there is none. */
  public RasterBand band(long number) {
    if (number < 1 || number > bandCount) {
      return null;
    }
    while (bands.size() < number) {
      int start = bands.isEmpty() ? RasterWkb.HEADER_BYTES : bands.getLast().end();
      bands.add(RasterBand.at(bytes, start, width, height));
    }
    return bands.get((int) number - 1);
  }

  /**
   * Returns the outline, which is a point or a line if there are no pixels. Stored rows are placed
   * by it, and so are their tombstones, so not a bit of it may ever change.
   */
  public Geometry hull() {
    GeometryFactory factory = Geometries.factory(srid);
    double x = place.originX();
    double y = place.originY();
    double farX = place.x(width, height);
    double farY = place.y(width, height);
    if (isEmpty()) {
      return width == height
          ? Geometries.point(x, y, srid)
          : factory.createLineString(Dimensions.XY.vertices(x, y, farX, farY));
    }
    double[] ring = {
      x,
      y,
      place.x(width, 0),
      place.y(width, 0),
      farX,
      farY,
      place.x(0, height),
      place.y(0, height),
      x,
      y
    };
    return factory.createPolygon(Dimensions.XY.vertices(ring));
  }
}

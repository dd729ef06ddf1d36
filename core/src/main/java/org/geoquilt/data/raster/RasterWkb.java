package org.geoquilt.data.raster;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/**
 * The well-known binary of a raster, as {@code raster2pgsql} writes it.
 *
 * <pre>
 * Raster := Order:u8 Version:u16 Bands:u16 Place Srid:i32 Width:u16 Height:u16 Band*
 * Place  := ScaleX:f64 ScaleY:f64 OriginX:f64 OriginY:f64 SkewX:f64 SkewY:f64
 * Band   := Flags:u8 NoData:Pixel Pixel*
 * </pre>
 */
public final class RasterWkb {
  public static final int HEADER_BYTES = 61;
  static final int BAND_COUNT = 3;

  /** No row can hold more, since its text is twice as long. */
  private static final long MAX_BYTES = 256 << 20;

  private RasterWkb() {}

  /** Checks what a client sent, and returns it in the one form that PostGIS would print. */
  public static byte[] checked(byte[] given) {
    if (given.length < HEADER_BYTES) {
      throw damaged("its header is cut short");
    }
    boolean isBigEndian = given[0] == 0;
    ByteBuffer in = ByteBuffer.wrap(given, 1, given.length - 1);
    in.order(isBigEndian ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
    if (in.getChar() != 0) {
      throw damaged("its version is not 0");
    }
    int bands = in.getChar();
    Georeference place = readPlace(in);
    int srid = Geometries.factory(in.getInt()).getSRID();
    int width = in.getChar();
    int height = in.getChar();
    for (int corner = 0; corner < 4; corner++) {
      int column = corner % 2 * width;
      int row = corner / 2 * height;
      if (!Double.isFinite(place.x(column, row)) || !Double.isFinite(place.y(column, row))) {
        throw damaged("its corners are not finite");
      }
    }
    byte[] out = allocate(given.length, bands, place, srid, width, height);
    System.arraycopy(given, HEADER_BYTES, out, HEADER_BYTES, given.length - HEADER_BYTES);
    int end = HEADER_BYTES;
    for (int band = 1; band <= bands; band++) {
      end = checkBand(out, end, (long) width * height, isBigEndian, band);
    }
    // PostGIS ignores what follows the last band.
    return end == out.length ? out : Arrays.copyOf(out, end);
  }

  /** Puts the band that starts here in its one form, and returns where it ends. */
  private static int checkBand(byte[] bytes, int start, long pixels, boolean reverse, int band) {
    if (start == bytes.length) {
      throw damaged("band " + band + " is missing");
    }
    int flags = bytes[start];
    PixelType type = PixelType.withCode(flags & RasterBand.TYPE_BITS);
    if (type == null) {
      throw damaged(
          "band " + band + " has the unknown pixel type " + (flags & RasterBand.TYPE_BITS));
    } else if ((flags & RasterBand.OUTSIDE) != 0) {
      throw SqlException.unsupported(
          "a raster's band that lies outside the database",
          "Load the pixels themselves: run raster2pgsql without -R.");
    }
    long end = start + 1 + (1 + pixels) * type.bytes;
    if (end > bytes.length) {
      throw damaged("band " + band + " is cut short");
    }
    bytes[start] =
        RasterBand.flags(
            type, (flags & RasterBand.HAS_NO_DATA) != 0, (flags & RasterBand.BLANK) != 0);
    if (type.greatest < Byte.MAX_VALUE) {
      bytes[start + 1] &= (byte) type.greatest;
      for (int at = start + 2; at < end; at++) {
        if (type.read(bytes, at) > type.greatest) {
          throw damaged("band " + band + " has a pixel that is too large for " + type.label);
        }
      }
    }
    for (int at = start + 1; reverse && at < end; at += type.bytes) {
      for (int low = at, high = at + type.bytes - 1; low < high; low++, high--) {
        byte swapped = bytes[low];
        bytes[low] = bytes[high];
        bytes[high] = swapped;
      }
    }
    return (int) end;
  }

  static Georeference readPlace(ByteBuffer in) {
    double scaleX = in.getDouble();
    double scaleY = in.getDouble();
    return new Georeference(
        in.getDouble(), in.getDouble(), scaleX, scaleY, in.getDouble(), in.getDouble());
  }

  /** Returns so many bytes, which begin with this header. */
  public static byte[] allocate(
      long size, int bands, Georeference place, int srid, int width, int height) {
    if (size > MAX_BYTES || bands > Character.MAX_VALUE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a raster can have at most %d MiB and 65535 bands".formatted(MAX_BYTES >> 20),
          "Cut it into tiles, as raster2pgsql -t 256x256 does.",
          null);
    }
    HeapGuard.require(size);
    return ByteBuffer.allocate((int) size)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put((byte) 1)
        .putChar((char) 0)
        .putChar((char) bands)
        .putDouble(place.scaleX())
        .putDouble(place.scaleY())
        .putDouble(place.originX())
        .putDouble(place.originY())
        .putDouble(place.skewX())
        .putDouble(place.skewY())
        .putInt(srid)
        .putChar((char) width)
        .putChar((char) height)
        .array();
  }

  private static SqlException damaged(String why) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid raster: " + why);
  }
}

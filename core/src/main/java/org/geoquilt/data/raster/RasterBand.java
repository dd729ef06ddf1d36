package org.geoquilt.data.raster;

/**
 * One band of a raster, whose pixels are read only on request.
 *
 * @param isBlank whether a flag says that no pixel has data, whatever the pixels hold
 * @param offset the place of the first pixel in the bytes. The others follow row by row
 */
public record RasterBand(
    PixelType type,
    boolean hasNoData,
    double noData,
    boolean isBlank,
    int width,
    int height,
    RasterBytes bytes,
    int offset) {
  static final int TYPE_BITS = 0x0F;
  static final int BLANK = 0x20;
  static final int HAS_NO_DATA = 0x40;
  static final int OUTSIDE = 0x80;

  /** Reads the band that begins at this byte. */
  static RasterBand at(RasterBytes bytes, int start, int width, int height) {
    byte[] head = new byte[1 + Double.BYTES];
    bytes.read(start, head, 0, Math.min(head.length, bytes.size() - start));
    PixelType type = PixelType.withCode(head[0] & TYPE_BITS);
    return new RasterBand(
        type,
        (head[0] & HAS_NO_DATA) != 0,
        type.read(head, 1),
        (head[0] & BLANK) != 0,
        width,
        height,
        bytes,
        start + 1 + type.bytes);
  }

  /** Returns the byte that a band begins with. */
  public static byte flags(PixelType type, boolean hasNoData, boolean isBlank) {
    return (byte) (type.code | (hasNoData ? HAS_NO_DATA : 0) | (hasNoData && isBlank ? BLANK : 0));
  }

  int end() {
    return offset + width * height * type.bytes;
  }

  public boolean has(double column, double row) {
    return column >= 0 && column < width && row >= 0 && row < height;
  }

  /** Returns a pixel that the band {@link #has}. The array is room for its bytes. */
  public double get(int column, int row, byte[] room) {
    if (isBlank) {
      return noData;
    }
    read(column, row, 1, room);
    return type.read(room, 0);
  }

  /** Copies the bytes of so many pixels, from this one on, to the start of an array. */
  public void read(int column, int row, int count, byte[] into) {
    read(column, row, count, into, 0);
  }

  /** Does the same, after so many pixels that the array has already. */
  public void read(int column, int row, int count, byte[] into, int before) {
    bytes.read(
        offset + (row * width + column) * type.bytes,
        into,
        before * type.bytes,
        count * type.bytes);
  }

  /** Returns the same band with all its pixels on the heap. */
  public RasterBand onHeap() {
    byte[] pixels = new byte[end() - offset];
    bytes.read(offset, pixels, 0, pixels.length);
    return new RasterBand(
        type, hasNoData, noData, isBlank, width, height, RasterBytes.of(pixels), 0);
  }

  public boolean isNoData(double value) {
    return hasNoData
        && (Georeference.areAlike(value, noData)
            || (type == PixelType.FLOAT32 && type.fit(value) == type.fit(noData)));
  }
}

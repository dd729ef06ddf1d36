package org.geoquilt.data.raster;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** How a band holds each pixel. The types of fewer than eight bits take a whole byte too. */
public enum PixelType {
  BIT("1BB", 0, 1, 0, 1),
  TWO_BITS("2BUI", 1, 1, 0, 3),
  FOUR_BITS("4BUI", 2, 1, 0, 15),
  INT8("8BSI", 3, 1, Byte.MIN_VALUE, Byte.MAX_VALUE),
  UINT8("8BUI", 4, 1, 0, 0xFF),
  INT16("16BSI", 5, 2, Short.MIN_VALUE, Short.MAX_VALUE),
  UINT16("16BUI", 6, 2, 0, 0xFFFF),
  INT32("32BSI", 7, 4, Integer.MIN_VALUE, Integer.MAX_VALUE),
  UINT32("32BUI", 8, 4, 0, 0xFFFF_FFFFL),
  FLOAT32("32BF", 10, 4, -Float.MAX_VALUE, Float.MAX_VALUE),
  FLOAT64("64BF", 11, 8, -Double.MAX_VALUE, Double.MAX_VALUE);

  private static final PixelType[] ALL = values();
  private static final VarHandle SHORTS = view(short[].class);
  private static final VarHandle INTS = view(int[].class);
  private static final VarHandle FLOATS = view(float[].class);
  private static final VarHandle DOUBLES = view(double[].class);

  public final String label;
  public final int bytes;
  public final double least;
  final int code;
  final double greatest;

  PixelType(String label, int code, int bytes, double least, double greatest) {
    this.label = label;
    this.code = code;
    this.bytes = bytes;
    this.least = least;
    this.greatest = greatest;
  }

  private static VarHandle view(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns null if no type has this code. */
  static PixelType withCode(int code) {
    for (PixelType type : ALL) {
      if (type.code == code) {
        return type;
      }
    }
    return null;
  }

  public boolean isInteger() {
    return this != FLOAT32 && this != FLOAT64;
  }

  /** Returns the pixel that begins at this byte. */
  public double read(byte[] pixels, int at) {
    return switch (this) {
      case BIT, TWO_BITS, FOUR_BITS, UINT8 -> pixels[at] & 0xFF;
      case INT8 -> pixels[at];
      case INT16 -> (short) SHORTS.get(pixels, at);
      case UINT16 -> (short) SHORTS.get(pixels, at) & 0xFFFF;
      case INT32 -> (int) INTS.get(pixels, at);
      case UINT32 -> (double) Integer.toUnsignedLong((int) INTS.get(pixels, at));
      case FLOAT32 -> (float) FLOATS.get(pixels, at);
      case FLOAT64 -> (double) DOUBLES.get(pixels, at);
    };
  }

  /** Widens the first pixels of a type of four or eight bytes. */
  public void widen(byte[] pixels, int count, double[] values) {
    if (this == FLOAT32) {
      for (int i = 0; i < count; i++) {
        values[i] = (float) FLOATS.get(pixels, i * Float.BYTES);
      }
    } else if (this == FLOAT64) {
      for (int i = 0; i < count; i++) {
        values[i] = (double) DOUBLES.get(pixels, i * Double.BYTES);
      }
    } else {
      long mask = least < 0 ? -1 : 0xFFFF_FFFFL;
      for (int i = 0; i < count; i++) {
        values[i] = (double) ((int) INTS.get(pixels, i * Integer.BYTES) & mask);
      }
    }
  }

  /** Returns what a pixel holds once it is given this value: the nearest in range, cut to fit. */
  public double fit(double value) {
    if (this == FLOAT64) {
      return value;
    }
    double inRange = Math.clamp(value, least, greatest);
    return this == FLOAT32
        ? (float) inRange
        : Double.isNaN(value) ? least : (double) (long) inRange;
  }

  /** Writes a value that {@link #fit} has given. */
  public void write(byte[] pixels, int at, double value) {
    switch (this) {
      case BIT, TWO_BITS, FOUR_BITS, INT8, UINT8 -> pixels[at] = (byte) (int) value;
      case INT16, UINT16 -> SHORTS.set(pixels, at, (short) (int) value);
      case INT32, UINT32 -> INTS.set(pixels, at, (int) (long) value);
      case FLOAT32 -> FLOATS.set(pixels, at, (float) value);
      case FLOAT64 -> DOUBLES.set(pixels, at, value);
    }
  }
}

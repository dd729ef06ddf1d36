package org.geoquilt.peers;

import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws tiles of every kind, and shapes that often run along their pixels' edges and centres. */
public final class RandomRasters {
  private static final int[] TYPES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 11};
  private static final double[] SCALES = {1, 2, 0.25, 30, 0.1, 1 / 1200d};
  private static final double[] ODD_REALS = {
    Double.NaN, Double.POSITIVE_INFINITY, -Float.MAX_VALUE, 1e-7, -0d
  };

  private final Random random;
  private double[] place;
  private int width;
  private int height;
  private boolean onGrid;

  public RandomRasters(Random random) {
    this.random = random;
  }

  /** Returns a tile at any place, as hexadecimal text. The next shapes lie around it. */
  public String tile() {
    double scale = SCALES[random.nextInt(SCALES.length)];
    boolean skewed = random.nextInt(4) == 0;
    // PostGIS fails for most rasters that are both skewed and mirrored.
    double scaleX = !skewed && random.nextInt(8) == 0 ? -scale : scale;
    double scaleY = scale * (random.nextInt(4) == 0 ? 2 : 1);
    scaleY = !skewed && random.nextInt(6) == 0 ? scaleY : -scaleY;
    onGrid = !skewed && scale >= 0.25 && random.nextBoolean();
    double skewX = skewed ? scale * random.nextDouble(-0.3, 0.3) : 0;
    double skewY = skewed ? scale * random.nextDouble(-0.3, 0.3) : 0;
    // PostGIS's ST_Clip mostly runs for ever with these signs.
    skewY = skewX > 0 ? Math.abs(skewY) : skewY;
    double x = onGrid ? random.nextInt(-50, 50) : random.nextDouble(-50, 50);
    double y = onGrid ? random.nextInt(-50, 50) : random.nextDouble(-50, 50);
    int most = random.nextInt(10) == 0 ? 60 : 12;
    return tile(
        new double[] {scaleX, scaleY, x, y, skewX, skewY},
        random.nextInt(1, most),
        random.nextInt(1, most),
        random.ints(random.nextInt(1, 4), 0, TYPES.length).map(at -> TYPES[at]).toArray());
  }

  /** Returns a tile with these numbers in its header, and a band of each of these pixel types. */
  public String tile(double[] numbers, int columns, int rows, int... types) {
    place = numbers;
    width = columns;
    height = rows;
    boolean little = random.nextBoolean();
    ByteBuffer out = ByteBuffer.allocate(61 + types.length * (9 + 8 * width * height));
    out.order(little ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    out.put((byte) (little ? 1 : 0)).putShort((short) 0).putShort((short) types.length);
    Arrays.stream(place).forEach(out::putDouble);
    out.putInt(3857).putShort((short) width).putShort((short) height);
    for (int type : types) {
      int flags = random.nextInt(4) == 0 ? 0 : random.nextInt(15) == 0 ? 0x60 : 0x40;
      out.put((byte) (type | flags));
      boolean odd = random.nextInt(8) == 0;
      long[] few = random.longs(random.nextInt(1, 7)).toArray();
      putPixel(out, type, few[0], odd);
      for (int pixel = 0; pixel < width * height; pixel++) {
        long bits = few.length > 5 ? random.nextLong() : few[random.nextInt(few.length)];
        putPixel(out, type, bits, odd);
      }
    }
    return HexFormat.of().formatHex(out.array(), 0, out.position());
  }

  private static void putPixel(ByteBuffer out, int type, long bits, boolean odd) {
    double real = odd ? ODD_REALS[Math.floorMod(bits, ODD_REALS.length)] : bits % 100_000 / 70d;
    switch (type) {
      case 0, 1, 2 -> out.put((byte) (bits & ((1 << (1 << type)) - 1)));
      case 3, 4 -> out.put((byte) bits);
      case 5, 6 -> out.putShort((short) bits);
      case 7, 8 -> out.putInt((int) bits);
      case 10 -> out.putFloat((float) real);
      default -> out.putDouble(real);
    }
  }

  String point() {
    return "SRID=3857;POINT(" + vertex(column(), row()) + ")";
  }

  /** Returns a valid shape of any kind, most often a polygon. */
  public String shape() {
    return "SRID=3857;"
        + switch (random.nextInt(12)) {
          case 0 -> "POINT(" + vertex(column(), row()) + ")";
          case 1 -> "LINESTRING(" + path(random.nextInt(2, 4)) + ")";
          case 2 -> "POLYGON(" + box(-2, -2, width + 2, height + 2) + ")";
          case 3, 4 -> {
            double left = column();
            double top = row();
            yield "POLYGON(" + box(left, top, left + size(width), top + size(height)) + ")";
          }
          case 5 -> {
            double left = Math.min(column(), width - 1);
            double top = Math.min(row(), height - 1);
            yield "POLYGON(%s,%s)"
                .formatted(
                    box(left - size(2), top - size(2), width + size(2), height + size(2)),
                    box(left, top, left + size(1), top + size(1)));
          }
          case 6 ->
              "MULTIPOLYGON((%s),(%s))"
                  .formatted(star(0, 0, width / 2d), star(width + 3, height, width / 2d));
          default -> "POLYGON(" + star(column(), row(), Math.max(width, height) * 0.8) + ")";
        };
  }

  private double snapped(double pixels) {
    return onGrid ? Math.rint(2 * pixels) / 2 : pixels;
  }

  private double column() {
    return snapped(random.nextDouble(-1, width + 1));
  }

  private double row() {
    return snapped(random.nextDouble(-1, height + 1));
  }

  private double size(int most) {
    return snapped(random.nextDouble(0.5, most));
  }

  private String path(int vertices) {
    return IntStream.range(0, vertices)
        .mapToObj(i -> vertex(column() + i * 0.01, row()))
        .collect(joining(","));
  }

  private String box(double left, double top, double right, double bottom) {
    String near = vertex(left, top);
    String one = vertex(right, top);
    String other = vertex(left, bottom);
    boolean clockwise = random.nextBoolean();
    return "(%s,%s,%s,%s,%s)"
        .formatted(
            near, clockwise ? one : other, vertex(right, bottom), clockwise ? other : one, near);
  }

  private String star(double column, double row, double radius) {
    int count = random.nextInt(3, 9);
    String[] ring = new String[count + 1];
    for (int i = 0; i < count; i++) {
      double angle = (i + random.nextDouble(0.3)) * 2 * Math.PI / count;
      double reach = random.nextDouble(0.5, 1) * radius;
      ring[i] = vertex(column + reach * Math.cos(angle), row + reach * Math.sin(angle));
    }
    ring[count] = ring[0];
    return "(" + String.join(",", ring) + ")";
  }

  private String vertex(double column, double row) {
    return (place[2] + column * place[0] + row * place[4])
        + " "
        + (place[3] + column * place[5] + row * place[1]);
  }
}

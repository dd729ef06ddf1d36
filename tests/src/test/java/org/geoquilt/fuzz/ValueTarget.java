package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.format.copy.StoredValueCheck;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Presence;
import org.locationtech.jts.geom.Geometry;

/**
 * A value as a client sends it, after a byte that picks its type. One that is accepted must also be
 * fit to store and to print.
 */
record ValueTarget(List<Type> types, boolean binary) implements Target {
  static final List<Type> OTHER_TYPES =
      Arrays.stream(Type.values())
          .filter(type -> !type.isSpatial() && type != Type.UNKNOWN && type.lasting() == type)
          .toList();

  private static final List<String> SAMPLES =
      """
      POINT(1 2)
      SRID=4326;POINT ZM (1 2 3 4)
      LINESTRING M (0 0 1,4 0 2,4e1 -4.5 3)
      POLYGON((-2 -2,7 -1,8 8,3 7.9,-1 8,-2 -2),(0.5 0.5,0.5 3,3 3,0.5 0.5))
      MULTIPOINT((1 1),EMPTY,(0 4))
      MULTILINESTRING((0 0,2 2,3 1,4 4),(2 2,5 2))
      MULTIPOLYGON(((4 0,6 0,6 2,4 2,4 0)),((2 3,5 3,3 6,2 3)))
      GEOMETRYCOLLECTION(POINT EMPTY,GEOMETRYCOLLECTION(LINESTRING(0 0,1 1)))
      0101000000000000000000F03F0000000000000040
      true
      -12
      1.50e3
      2024-02-29
      2024-02-29 12:30:01.25+02:00
      1 year 2 mons -3 days 04:05:06.7
      P1Y2M3DT4H
      \\x00ff
      BOX(0 0,1 1)
      {"a": [1, null, "\\u00e9"]}
      {1,NULL,"3"}
      {"POINT(1 2)"}
      """
          .lines()
          .toList();

  @Override
  public List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (Type type : types) {
      for (String sample : SAMPLES) {
        try {
          Object value = TextFormat.parse(type, sample);
          byte[] form = binary ? BinaryFormat.write(type, value) : sample.getBytes(UTF_8);
          seeds.add(Bytes.concat(new byte[] {(byte) types.indexOf(type)}, form));
        } catch (SqlException _) {
          // The sample is of another type.
        }
      }
    }
    return seeds;
  }

  @Override
  public void run(byte[] input) {
    if (input.length == 0) {
      return;
    }
    Type type = types.get(Byte.toUnsignedInt(input[0]) % types.size());
    Object value;
    try {
      value =
          binary
              ? BinaryFormat.read(type, input, 1, input.length)
              : TextFormat.parse(type, input, 1, input.length);
      StoredValueCheck.check(new Column("fuzzed", type), value);
    } catch (SqlException _) {
      return;
    }
    use(type, value);
  }

  /** What a load, a scan and a backup do with a value. */
  private static void use(Type type, Object value) {
    byte[] stored = BinaryFormat.write(type, value);
    String text = TextFormat.print(type, BinaryFormat.read(type, stored, 0, stored.length));
    byte[] restored = BinaryFormat.write(type, TextFormat.parse(type, text));
    if (!Arrays.equals(restored, stored) && !text.contains("NaN")) {
      throw new AssertionError("a backup would change the " + type + " " + text);
    }
    if (value instanceof Geometry geometry) {
      WktWriter.extended(geometry, WktWriter.DEFAULT_DECIMALS);
      Presence.of(geometry, 1);
    }
  }
}

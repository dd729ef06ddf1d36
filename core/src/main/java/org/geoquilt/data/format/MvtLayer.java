package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/**
 * Writes a tile of one layer, in version 2 of Mapbox's format. Its messages, with field numbers:
 *
 * <pre>
 * tile     3 layer
 * layer    1 name, 2 feature*, 3 key*, 4 value*, 5 extent, 15 version
 * feature  1 id, 2 (key's index, value's index)*, 3 kind, 4 commands
 * value    1 text, 2 float, 3 double, 5 unsigned, 6 signed, 7 boolean
 * </pre>
 */
public final class MvtLayer {
  private static final int VERSION = 2;

  private record TypedValue(Type type, Object value) {}

  private final Message layer = new Message();
  private final long extent;
  private final List<String> keys = new ArrayList<>();
  private final Map<String, Integer> firstIndexes = new HashMap<>();
  private final Map<TypedValue, Integer> values = new LinkedHashMap<>();
  private Message tags = new Message();

  /** The given keys are listed first, even if no feature has a value for them. */
  public MvtLayer(String name, long extent, List<String> firstKeys) {
    layer.text(1, name);
    this.extent = extent;
    firstKeys.forEach(key -> firstIndexes.putIfAbsent(key, addKey(key)));
  }

  private int addKey(String key) {
    keys.add(key);
    return keys.size() - 1;
  }

  /** Gives the next feature a property, unless the value is null. Most types become text. */
  public void property(String key, Type type, Object value) {
    if (value != null) {
      property(firstIndexes.computeIfAbsent(key, this::addKey), type, value);
    }
  }

  /** The same for one of the first keys, by its position, since two may have one name. */
  public void property(int key, Type type, Object value) {
    if (value != null) {
      TypedValue typed =
          switch (type) {
            case SMALLINT, INTEGER, BIGINT -> new TypedValue(Type.BIGINT, value);
            case REAL, DOUBLE, BOOLEAN -> new TypedValue(type, value);
            default -> new TypedValue(Type.TEXT, TextFormat.print(type, value));
          };
      tags.varint(key).varint(indexIn(values, typed));
    }
  }

  /**
   * Adds a feature with the properties that were given since the last one.
   *
   * @param shape in the tile's units; its parts must be of one dimension
   * @param id negative for none
   */
  public void feature(Geometry shape, long id) {
    Message feature = id < 0 ? new Message() : new Message().number(1, id);
    feature.packed(2, tags).number(3, shape.getDimension() + 1L).packed(4, new Pen().draw(shape));
    layer.nest(2, feature);
    tags = new Message();
  }

  /** Completes the tile. Nothing may be added afterwards. */
  public byte[] finish() {
    keys.forEach(key -> layer.text(3, key));
    values.keySet().forEach(value -> layer.nest(4, encode(value)));
    return new Message().nest(3, layer.number(5, extent).number(15, VERSION)).bytes.toByteArray();
  }

  private static <K> int indexIn(Map<K, Integer> known, K key) {
    return known.computeIfAbsent(key, _ -> known.size());
  }

  private static Message encode(TypedValue typed) {
    Message message = new Message();
    return switch (typed.value) {
      case Long truth when typed.type == Type.BOOLEAN -> message.number(7, truth);
      case Long number ->
          number < 0 ? message.number(6, zigzag(number)) : message.number(5, number);
      case Double number when typed.type == Type.REAL ->
          message.fixed(2, Float.floatToIntBits(number.floatValue()), Float.BYTES);
      case Double number -> message.fixed(3, Double.doubleToLongBits(number), Double.BYTES);
      default -> message.text(1, (String) typed.value);
    };
  }

  private static long zigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  /** Writes drawing commands, and each place as a step from the one before. */
  private static final class Pen {
    private static final int MOVE_TO = 1;
    private static final int LINE_TO = 2;
    private static final int CLOSE_PATH = 7;

    private final Message commands = new Message();
    private int x;
    private int y;

    Message draw(Geometry shape) {
      if (shape.getDimension() == Dimension.P) {
        command(MOVE_TO, List.of(shape.getCoordinates()));
        return commands;
      }
      for (Geometry part : Geometries.parts(shape)) {
        if (part instanceof Polygon polygon && !part.isEmpty()) {
          for (CoordinateSequence ring : Geometries.rings(polygon)) {
            line(List.of(ring.toCoordinateArray()).subList(0, ring.size() - 1));
            commands.varint(1 << 3 | CLOSE_PATH);
          }
        } else if (!part.isEmpty()) {
          line(List.of(part.getCoordinates()));
        }
      }
      return commands;
    }

    private void line(List<Coordinate> path) {
      command(MOVE_TO, path.subList(0, 1));
      command(LINE_TO, path.subList(1, path.size()));
    }

    private void command(int command, List<Coordinate> places) {
      if (!places.isEmpty()) {
        commands.varint((long) places.size() << 3 | command);
      }
      for (Coordinate place : places) {
        int right = (int) place.x - x;
        int down = (int) place.y - y;
        commands.varint(zigzag(right)).varint(zigzag(down));
        x += right;
        y += down;
      }
    }
  }

  /** The part of Protocol Buffers' encoding that the format uses. */
  private static final class Message {
    private static final int EIGHT_BYTES = 1;
    private static final int LENGTH_FOLLOWS = 2;
    private static final int FOUR_BYTES = 5;

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    Message varint(long value) {
      long rest = value;
      for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
        bytes.write((byte) (rest | 0x80));
      }
      bytes.write((byte) rest);
      return this;
    }

    Message number(long field, long value) {
      return varint(field << 3).varint(value);
    }

    Message fixed(long field, long bits, int width) {
      varint(field << 3 | (width == Long.BYTES ? EIGHT_BYTES : FOUR_BYTES));
      for (int at = 0; at < width; at++) {
        bytes.write((byte) (bits >> (Byte.SIZE * at)));
      }
      return this;
    }

    Message text(int field, String value) {
      return counted(field, value.getBytes(UTF_8));
    }

    /** Writes a list of numbers, which is left out if it is empty. */
    Message packed(int field, Message numbers) {
      return numbers.bytes.size() == 0 ? this : nest(field, numbers);
    }

    Message nest(int field, Message inner) {
      return counted(field, inner.bytes.toByteArray());
    }

    private Message counted(long field, byte[] content) {
      varint(field << 3 | LENGTH_FOLLOWS).varint(content.length).bytes.writeBytes(content);
      return this;
    }
  }
}

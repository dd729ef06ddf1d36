package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFilter;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.overlayng.RingClipper;

/**
 * A tile of one layer, in version 2 of Mapbox's format. Its messages, with their field numbers:
 *
 * <pre>
 * tile     3 layer
 * layer    1 name, 2 feature*, 3 key*, 4 value*, 5 extent, 15 version
 * feature  2 (key's index, value's index)*, 3 kind, 4 pen strokes
 * value    1 text
 * </pre>
 */
final class VectorTile {
  static final String MEDIA_TYPE = "application/vnd.mapbox-vector-tile";
  static final int EXTENT = 4096;

  /** Shapes are cut this far outside, so that no dot or outline shows the cut. */
  static final int MARGIN = 64;

  private static final int POINTS = 1;
  private static final int LINES = 2;
  private static final int POLYGONS = 3;

  private final Envelope frame = new Envelope(-MARGIN, EXTENT + MARGIN, -MARGIN, EXTENT + MARGIN);
  private final Message layer = new Message();
  private final Map<String, Integer> keys = new HashMap<>();
  private final Map<String, Integer> values = new HashMap<>();

  VectorTile(String name) {
    layer.text(1, name).number(5, EXTENT).number(15, 2);
  }

  /**
   * The shape is in the tile's units. A collection becomes one feature for each kind in it, and a
   * shape smaller than a unit becomes a point.
   */
  void add(Geometry shape, Map<String, String> properties) {
    List<Coordinate> points = new ArrayList<>();
    Pen lines = new Pen();
    Pen polygons = new Pen();
    shape.apply(
        (GeometryFilter)
            part -> {
              switch (part) {
                case Point point when frame.intersects(point.getEnvelopeInternal()) ->
                    points.add(point.getCoordinate());
                case LineString line -> trace(line, lines);
                case Polygon polygon -> trace(polygon, polygons);
                default -> {}
              }
            });
    boolean vanished = points.isEmpty() && lines.strokes.isEmpty() && polygons.strokes.isEmpty();
    if (vanished && frame.contains(shape.getEnvelopeInternal())) {
      points.add(shape.getCoordinate());
    }
    add(POINTS, new Pen().dots(points), properties);
    add(LINES, lines, properties);
    add(POLYGONS, polygons, properties);
  }

  private void trace(LineString line, Pen pen) {
    Geometry inside =
        frame.contains(line.getEnvelopeInternal())
            ? line
            : OverlayNGRobust.overlay(
                line, line.getFactory().toGeometry(frame), OverlayNG.INTERSECTION);
    for (Geometry piece : Geometries.parts(inside)) {
      Coordinate[] path = onGrid(piece.getCoordinates());
      if (path.length > 1) {
        pen.line(Arrays.asList(path));
      }
    }
  }

  /** The format tells a shell from a hole by its direction. What has no area left is dropped. */
  private void trace(Polygon polygon, Pen pen) {
    boolean shell = true;
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      Coordinate[] path = onGrid(new RingClipper(frame).clip(ring.toCoordinateArray()));
      double area = Area.ofRingSigned(path);
      if (area != 0) {
        List<Coordinate> open = Arrays.asList(path).subList(0, path.length - 1);
        pen.ring((area < 0) == shell ? open : open.reversed());
      } else if (shell) {
        return;
      }
      shell = false;
    }
  }

  private static Coordinate[] onGrid(Coordinate[] path) {
    return CoordinateArrays.removeRepeatedPoints(
        Arrays.stream(path)
            .map(place -> new Coordinate(Math.rint(place.x), Math.rint(place.y)))
            .toArray(Coordinate[]::new));
  }

  private void add(int kind, Pen pen, Map<String, String> properties) {
    if (pen.strokes.isEmpty()) {
      return;
    }
    Message tags = new Message();
    properties.forEach(
        (key, value) ->
            tags.varint(index(keys, key, () -> layer.text(3, key)))
                .varint(index(values, value, () -> layer.nest(4, new Message().text(1, value)))));
    layer.nest(2, new Message().nest(2, tags).number(3, kind).nest(4, pen.strokes));
  }

  private static int index(Map<String, Integer> known, String text, Runnable declare) {
    if (known.putIfAbsent(text, known.size()) == null) {
      declare.run();
    }
    return known.get(text);
  }

  byte[] toBytes() {
    return new Message().nest(3, layer).bytes.toByteArray();
  }

  /** Writes commands, and each place as a step from the one before. */
  private static final class Pen {
    private static final int MOVE = 1;
    private static final int DRAW = 2;
    private static final int CLOSE = 7;

    private final Message strokes = new Message();
    private int x;
    private int y;

    Pen dots(List<Coordinate> places) {
      if (!places.isEmpty()) {
        session(MOVE, places);
      }
      return this;
    }

    void line(List<Coordinate> path) {
      session(MOVE, path.subList(0, 1));
      session(DRAW, path.subList(1, path.size()));
    }

    void ring(List<Coordinate> path) {
      line(path);
      strokes.varint(1 << 3 | CLOSE);
    }

    private void session(int command, List<Coordinate> places) {
      strokes.varint(places.size() << 3 | command);
      for (Coordinate place : places) {
        int toX = (int) Math.round(place.x);
        int toY = (int) Math.round(place.y);
        strokes.signed(toX - x).signed(toY - y);
        x = toX;
        y = toY;
      }
    }
  }

  /** The little of Protocol Buffers' encoding that the format uses. */
  private static final class Message {
    private static final int LENGTH_FOLLOWS = 2;

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    boolean isEmpty() {
      return bytes.size() == 0;
    }

    Message varint(int value) {
      int rest = value;
      for (; (rest & ~0x7f) != 0; rest >>>= 7) {
        bytes.write((rest & 0x7f) | 0x80);
      }
      bytes.write(rest);
      return this;
    }

    Message signed(int value) {
      return varint((value << 1) ^ (value >> 31));
    }

    Message number(int field, int value) {
      return varint(field << 3).varint(value);
    }

    Message text(int field, String value) {
      return counted(field, value.getBytes(UTF_8));
    }

    Message nest(int field, Message inner) {
      return counted(field, inner.bytes.toByteArray());
    }

    private Message counted(int field, byte[] content) {
      varint(field << 3 | LENGTH_FOLLOWS).varint(content.length).bytes.writeBytes(content);
      return this;
    }
  }
}

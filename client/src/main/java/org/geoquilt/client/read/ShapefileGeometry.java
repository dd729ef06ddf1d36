package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.index.strtree.STRtree;

/** Decodes one record of a Shapefile. A line or a polygon of one part is no multi-geometry. */
final class ShapefileGeometry {
  private static final int NULL_SHAPE = 0;
  private static final int POINT = 1;
  private static final int POLYLINE = 3;
  private static final int POLYGON = 5;
  private static final int MULTIPOINT = 8;
  private static final int MULTIPATCH = 31;
  private static final int RANGE_BYTES = 2 * Double.BYTES;

  /** The format takes any smaller measure for "no data". */
  private static final double LEAST_MEASURE = -1e38;

  private final ByteBuffer in;
  private final GeometryFactory factory;
  private Dimensions dimensions;
  private double[] ordinates;

  private ShapefileGeometry(byte[] record, int srid) {
    in = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
    factory = Geometries.factory(srid);
  }

  /** Returns null for a null shape, and throws SqlException for one that cannot be read. */
  static Geometry decode(byte[] record, int srid) {
    try {
      return new ShapefileGeometry(record, srid).shape();
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw InputRow.bad(
          "its geometry cannot be read: " + Objects.toString(e.getMessage(), "it ends too soon"));
    }
  }

  /** A type's last digit is its kind. Its tens are 1 with Z and perhaps M, and 2 with M alone. */
  private Geometry shape() {
    int type = in.getInt();
    if (type == NULL_SHAPE) {
      return null;
    }
    int kind = type % 10;
    checkArgument(type != MULTIPATCH, "it is a MultiPatch, which no column can hold");
    checkArgument(
        type < MULTIPATCH && List.of(POINT, POLYLINE, POLYGON, MULTIPOINT).contains(kind),
        "its type %s is unknown",
        type);
    if (kind == POINT) {
      readVertices(1, type / 10, 0);
      return factory.createPoint(vertices(0, 1));
    }
    in.position(in.position() + 2 * RANGE_BYTES);
    int parts = kind == MULTIPOINT ? 0 : count(Integer.BYTES);
    int points = count(2 * Double.BYTES);
    int[] starts =
        kind == MULTIPOINT
            ? IntStream.rangeClosed(0, points).toArray()
            : IntStream.rangeClosed(0, parts)
                .map(at -> at < parts ? in.getInt() : points)
                .toArray();
    checkArgument(starts[0] == 0, "it has vertices outside its parts");
    readVertices(points, type / 10, RANGE_BYTES);
    Stream<CoordinateSequence> runs =
        IntStream.range(1, starts.length).mapToObj(at -> vertices(starts[at - 1], starts[at]));
    return switch (points == 0 ? NULL_SHAPE : kind) {
      case NULL_SHAPE -> null;
      case MULTIPOINT ->
          GeometryType.MULTIPOINT.collect(factory, runs.map(factory::createPoint).toList());
      case POLYLINE ->
          factory.buildGeometry(runs.map(run -> Geometries.line(factory, run)).toList());
      default -> polygons(runs.map(run -> Geometries.polygon(factory, List.of(run))).toList());
    };
  }

  private int count(int bytesEach) {
    return Objects.checkIndex(in.getInt(), in.remaining() / bytesEach + 1);
  }

  private void readVertices(int count, int variant, int rangeBytes) {
    double[] planar = doubles(2 * count, 0);
    double[] heights = variant == 1 ? doubles(count, rangeBytes) : null;
    double[] measures =
        variant > 0 && in.hasRemaining() ? doubles(count, rangeBytes) : new double[0];
    long measured = Arrays.stream(measures).filter(measure -> measure >= LEAST_MEASURE).count();
    dimensions = Dimensions.of(heights != null, measured > 0);
    ordinates = new double[count * dimensions.count()];
    for (int vertex = 0, at = 0; vertex < count; vertex++) {
      ordinates[at++] = planar[2 * vertex];
      ordinates[at++] = planar[2 * vertex + 1];
      if (dimensions.hasZ()) {
        ordinates[at++] = heights[vertex];
      }
      if (dimensions.hasM()) {
        // Beside real measures, "no data" stays a number, as in GDAL and shp2pgsql.
        ordinates[at++] =
            measures[vertex] >= -Double.MAX_VALUE ? measures[vertex] : -Double.MAX_VALUE;
      }
    }
  }

  private double[] doubles(int count, int skippedBytes) {
    double[] values = new double[count];
    in.position(in.position() + skippedBytes);
    Arrays.setAll(values, _ -> in.getDouble());
    return values;
  }

  private CoordinateSequence vertices(int from, int to) {
    int width = dimensions.count();
    Objects.checkFromToIndex(from, to, ordinates.length / width);
    return dimensions.vertices(Arrays.copyOfRange(ordinates, from * width, to * width));
  }

  /** An outer ring, and after it the holes that have been found for it. */
  private record Shell(
      double area, IndexedPointInAreaLocator locator, List<CoordinateSequence> rings) {
    Shell(Polygon outline) {
      this(
          outline.getArea(),
          new IndexedPointInAreaLocator(outline),
          new ArrayList<>(Geometries.rings(outline)));
    }

    boolean surrounds(Polygon hole) {
      return Arrays.stream(hole.getCoordinates())
              .mapToInt(locator::locate)
              .filter(location -> location != Location.BOUNDARY)
              .findFirst()
              .orElse(Location.INTERIOR)
          == Location.INTERIOR;
    }
  }

  /**
   * The format lists rings in any order. A clockwise ring is a shell, and any other is a hole of
   * the smallest shell around it. Some writers turn all rings the other way, which the largest
   * shows, since it is always a shell. A hole that lies in no shell becomes one.
   */
  private Geometry polygons(List<Polygon> rings) {
    if (rings.size() == 1) {
      return rings.getFirst();
    }
    boolean shellsTurn =
        isClockwise(Collections.max(rings, Comparator.comparingDouble(Polygon::getArea)));
    Map<Boolean, List<Polygon>> byTurn =
        rings.stream().collect(Collectors.partitioningBy(ShapefileGeometry::isClockwise));
    List<Shell> shells = new ArrayList<>();
    STRtree tree = new STRtree();
    for (Polygon ring : byTurn.get(shellsTurn)) {
      shells.add(new Shell(ring));
      tree.insert(ring.getEnvelopeInternal(), shells.getLast());
    }
    for (Polygon hole : byTurn.get(!shellsTurn)) {
      List<?> near = tree.query(hole.getEnvelopeInternal());
      double area = hole.getArea();
      near.stream()
          .map(Shell.class::cast)
          .filter(shell -> shell.area >= area && shell.surrounds(hole))
          .min(Comparator.comparingDouble(Shell::area))
          .ifPresentOrElse(
              shell -> shell.rings.addAll(Geometries.rings(hole)),
              () -> shells.add(new Shell(hole)));
    }
    return factory.buildGeometry(
        shells.stream().map(shell -> Geometries.polygon(factory, shell.rings)).toList());
  }

  private static boolean isClockwise(Polygon ring) {
    return Area.ofRingSigned(ring.getExteriorRing().getCoordinateSequence()) >= 0;
  }
}

package org.geoquilt.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.algorithm.distance.DiscreteHausdorffDistance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.simplify.DouglasPeuckerSimplifier;

/** The two answers to a call of the sweep, compared within the tolerances of docs/sql.md. */
record SweepResult(SweepCall call, Answer ours, Answer postgis) {
  private static final Pattern HEX_SHAPE = Pattern.compile("(?<![\\w.])01(?:[0-9A-F]{2}){8,}\\b");

  /** Those whose rings may start elsewhere, and whose parts may come in another order. */
  private static final Pattern OVERLAYS =
      Pattern.compile(
          "st_(intersection|(sym)?difference|(unary)?union|clipbybox2d|split|node|buildarea|polygonize"
              + "|makevalid|reduceprecision|linemerge|con(vex|cave)hull|orientedenvelope"
              + "|delaunaytriangles)");

  boolean agrees() {
    if (ours.state() != null || postgis.state() != null) {
      // PostGIS reports bad input under several codes. Ours must be about the data, or a refusal.
      return postgis.state() != null && ours.state() != null && ours.state().matches("22...|0A000");
    }
    if (ours.text().equals(postgis.text())) {
      return true;
    }
    return switch (call.function()) {
      case "st_minimumboundingcircle" -> Answer.isClose(ordinates(ours), ordinates(postgis), 1e-9);
      case "st_buffer" ->
          sameWhole(
              shape -> call.isOnGeography() ? Geodesy.area(shape, Geodesy.SPHERE) : shape.getArea(),
              0.001);
      case "st_simplifypreservetopology" -> isWithin(call.number(1));
      case "st_asmvtgeom" -> bothHaveShapes() && isWithin(Math.sqrt(2));
      case "st_generatepoints" ->
          sameWhole(shape -> (double) shape.getNumPoints(), 0)
              && Geometries.parts(shapes(ours).getFirst()).stream()
                  .allMatch(point -> point.distance(call.shapes().getFirst()) == 0);
      case "st_maximuminscribedcircle" ->
          Math.abs(radius(ours) - radius(postgis))
              <= call.shapes().getFirst().getEnvelopeInternal().maxExtent() / 1000;
      case "st_voronoipolygons" ->
          agreesAfter(cells -> DouglasPeuckerSimplifier.simplify(cells, 1e-9));
      case "st_subdivide" ->
          sameWhole(shape -> shape.getDimension() == 2 ? shape.getArea() : shape.getLength(), 1e-9);
      case String name when OVERLAYS.matcher(name).matches() -> isClose(SweepResult::canonical);
      case "st_closestpoint", "st_shortestline", "st_longestline" ->
          isClose(SweepResult::text) || isAsNear();
      default -> isClose(SweepResult::text);
    };
  }

  private boolean bothHaveShapes() {
    return !shapes(ours).isEmpty() && !shapes(postgis).isEmpty();
  }

  private static double radius(Answer circle) {
    return Double.parseDouble(circle.text().replaceAll(".*,|\\)", ""));
  }

  /** Whether two answers that are shapes would agree once each was changed so. */
  boolean agreesAfter(UnaryOperator<Geometry> change) {
    return ours.state() == null
        && postgis.state() == null
        && isClose(shape -> canonical(change.apply(shape)));
  }

  /** Of several places that are equally near, or far, any will do. */
  private boolean isAsNear() {
    List<Geometry> given = call.shapes().stream().map(Dimensions.XY::force).toList();
    if (shapes(ours).isEmpty() || shapes(postgis).isEmpty()) {
      return false;
    }
    ToDoubleFunction<Answer> span =
        answer -> {
          Geometry found = shapes(answer).getFirst();
          return found instanceof Point ? found.distance(given.getLast()) : found.getLength();
        };
    Geometry found = shapes(ours).getFirst();
    boolean endsOnShapes =
        found instanceof LineString line
            ? line.getStartPoint().isWithinDistance(given.getFirst(), 1e-9)
                && line.getEndPoint().isWithinDistance(given.getLast(), 1e-9)
            : found.isWithinDistance(given.getFirst(), 1e-9);
    return endsOnShapes
        && heading(found).equals(heading(shapes(postgis).getFirst()))
        && Math.abs(span.applyAsDouble(ours) - span.applyAsDouble(postgis)) < 1e-9;
  }

  private boolean isClose(Function<Geometry, String> form) {
    return Answer.isClose(spell(ours, form), spell(postgis, form), tolerance());
  }

  private double tolerance() {
    boolean inMetres = call.isOnGeography() || call.function().contains("spher");
    return switch (call.function()) {
      case "st_transform" -> 0.001;
      case "st_area" -> inMetres ? areaTolerance() : 0;
      case "st_distance", "<->", "st_distancesphere", "st_distancespheroid" ->
          inMetres ? 0.01 : 1e-9;
      default -> 1e-9;
    };
  }

  private boolean isWithin(double distance) {
    Geometry found = shapes(ours).getFirst();
    Geometry expected = shapes(postgis).getFirst();
    return heading(found).equals(heading(expected))
        && found.getNumGeometries() == expected.getNumGeometries()
        && DiscreteHausdorffDistance.distance(
                Dimensions.XY.force(found), Dimensions.XY.force(expected))
            <= distance;
  }

  private double areaTolerance() {
    boolean onSphere = call.arguments().size() > 1 && call.number(1) == 0;
    return Math.max(1, onSphere ? Double.parseDouble(postgis.text()) / 1e6 : 0);
  }

  /** Whether the shapes are of one kind and, all together, of one size. */
  private boolean sameWhole(Function<Geometry, Double> size, double share) {
    Function<Answer, List<String>> kinds =
        answer -> shapes(answer).stream().map(SweepResult::heading).distinct().toList();
    double expected = shapes(postgis).stream().mapToDouble(size::apply).sum();
    double actual = shapes(ours).stream().mapToDouble(size::apply).sum();
    return kinds.apply(ours).equals(kinds.apply(postgis))
        && Math.abs(actual - expected) <= share * expected;
  }

  static List<Geometry> shapes(Answer answer) {
    return HEX_SHAPE.matcher(answer.text()).results().map(hex -> read(hex.group())).toList();
  }

  /** PostGIS gives a vertex without a height a Z of NaN, which we cannot hold. It is read as 0. */
  private static Geometry read(String hex) {
    try {
      return Ewkb.read(HexFormat.of().parseHex(hex));
    } catch (SqlException _) {
      return Ewkb.read(HexFormat.of().parseHex(hex.replace("000000000000F87F", "0".repeat(16))));
    }
  }

  /** The answer with each shape in it, which is hexadecimal, put in another form. */
  private static String spell(Answer answer, Function<Geometry, String> form) {
    return HEX_SHAPE
        .matcher(answer.text())
        .replaceAll(
            hex -> {
              try {
                return Matcher.quoteReplacement(form.apply(read(hex.group())));
              } catch (SqlException e) {
                return "malformed shape: " + e.getMessage();
              }
            });
  }

  /** Of a shape of one ring or none, unparsed, since PostGIS's circles are not quite closed. */
  private static String ordinates(Answer answer) {
    ByteBuffer bytes =
        ByteBuffer.wrap(HexFormat.of().parseHex(answer.text())).order(ByteOrder.LITTLE_ENDIAN);
    StringBuilder text = new StringBuilder(answer.text().substring(0, 18));
    for (bytes.position(Math.min(bytes.limit(), 17)); bytes.remaining() >= Double.BYTES; ) {
      text.append(' ').append(rounded(bytes.getDouble()));
    }
    return text.toString();
  }

  private static String heading(Geometry shape) {
    return "SRID=%d;%s %s".formatted(shape.getSRID(), GeometryType.of(shape), Dimensions.of(shape));
  }

  private static String text(Geometry shape) {
    return "SRID=" + shape.getSRID() + ";" + WktWriter.iso(shape, 15);
  }

  /** Parts and holes are sorted, and each ring runs anticlockwise from its least vertex. */
  private static String canonical(Geometry shape) {
    List<String> parts = new ArrayList<>();
    if (shape instanceof GeometryCollection) {
      Geometries.parts(shape).forEach(part -> parts.add(canonical(part)));
      Collections.sort(parts);
    } else if (shape instanceof Polygon polygon && !shape.isEmpty()) {
      Geometries.rings(polygon).forEach(ring -> parts.add(canonical(ring)));
      Collections.sort(parts.subList(1, parts.size()));
    } else {
      parts.add(vertices(List.of(shape.getCoordinates())));
    }
    return heading(shape) + parts;
  }

  private static String canonical(CoordinateSequence ring) {
    List<Coordinate> open = new ArrayList<>(List.of(ring.toCoordinateArray()));
    open.removeLast();
    if (!Orientation.isCCW(ring)) {
      Collections.reverse(open);
    }
    Comparator<Coordinate> order = Comparator.comparing(at -> vertices(List.of(at)));
    Collections.rotate(open, -open.indexOf(Collections.min(open, order)));
    return vertices(open);
  }

  /** Rounded, so that both sides sort alike. */
  private static String vertices(List<Coordinate> path) {
    return path.stream()
        .map(
            at ->
                rounded(at.x)
                    + " "
                    + rounded(at.y)
                    + " "
                    + rounded(at.getZ())
                    + " "
                    + rounded(at.getM()))
        .collect(Collectors.joining(",", "(", ")"));
  }

  private static String rounded(double ordinate) {
    return Double.isNaN(ordinate)
        ? "_"
        : WktWriter.ordinate(Math.rint(ordinate * 1e10) / 1e10, 10).toLowerCase(Locale.ROOT);
  }

  /** The call and our answer, as a line of {@code examined_differences.txt}. */
  String fingerprint() {
    return "%08x %s"
        .formatted(Hashing.crc32().hashString(describe(ours), UTF_8).asInt(), call.sql());
  }

  @Override
  public String toString() {
    return "%s%n  ours:    %s%n  PostGIS: %s"
        .formatted(fingerprint(), describe(ours), describe(postgis));
  }

  private static String describe(Answer answer) {
    return answer.state() == null
        ? spell(answer, SweepResult::text)
        : answer.state() + " " + answer.text();
  }
}

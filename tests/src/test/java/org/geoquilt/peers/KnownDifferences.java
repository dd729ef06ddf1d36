package org.geoquilt.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.geoquilt.peers.ShapeTraits.hasVertexOn;
import static org.geoquilt.peers.ShapeTraits.isCollection;
import static org.geoquilt.peers.ShapeTraits.isOnePlace;
import static org.geoquilt.peers.ShapeTraits.linework;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.geometry.RationalReferee;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Puntal;

/**
 * Where the sweep's answers may differ from PostGIS 3.3's, and why. Each entry names its functions
 * (without {@code st_}) and the condition under which it holds. None excuses an internal error.
 */
final class KnownDifferences {
  private record Entry(Pattern functions, Predicate<SweepResult> applies, String reason) {}

  private static final String PREDICATES =
      "intersects disjoint contains containsproperly within covers coveredby touches overlaps crosses equals relate";
  private static final String OVERLAYS =
      "intersection difference symdifference union unaryunion split clipbybox2d";
  private static final String DISTANCES =
      "<-> distance distancesphere distancespheroid dwithin dfullywithin maxdistance closestpoint shortestline longestline";

  private static final Pattern CRASH_ON_EMPTY_PARTS =
      names(
          "concavehull hausdorffdistance issimple node pointonsurface removerepeatedpoints unaryunion");

  private static final List<Entry> ENTRIES =
      Stream.of(failuresOfPostgis(), mistakesOfPostgis(), openQuestions(), refusals(), examined())
          .flatMap(List::stream)
          .toList();

  private KnownDifferences() {}

  /** These calls would end the server's process, so they are not made. */
  static boolean crashesPostgis(SweepCall call) {
    boolean fragile =
        CRASH_ON_EMPTY_PARTS.matcher(call.function()).matches()
            || (call.function().equals("st_centroid") && call.isOnGeography())
            || (call.function().equals("st_union") && call.arguments().size() == 1);
    return (fragile && call.any(ShapeTraits::hasEmptyPart))
        || (call.function().equals("st_concavehull")
            && call.any(shape -> shape instanceof Polygon && isOnePlace(shape)));
  }

  static Optional<String> reasonFor(SweepResult result) {
    return ENTRIES.stream()
        .filter(entry -> !"XX000".equals(result.ours().state()))
        .filter(
            entry ->
                entry.functions.matcher(result.call().function()).matches()
                    && entry.applies.test(result))
        .map(Entry::reason)
        .findFirst();
  }

  static List<String> reasons() {
    return ENTRIES.stream().map(Entry::reason).toList();
  }

  /** PostGIS gives an error, and Geoquilt an answer. */
  private static List<Entry> failuresOfPostgis() {
    return List.of(
        entry(
            "force_2d geomfromewk[bt] wkttosql makepointm (linestring|multi[a-z]+)from(text|wkb)",
            r -> "42883".equals(r.postgis().state()),
            "An old synonym, or a signature with an SRID, that PostGIS does not have."),
        entry(
            "maximuminscribedcircle",
            fails("GEOSLargestEmptyCircle").and(given(ShapeTraits::isCollection)),
            "GEOS 3.11 finds no empty circle in some collections."),
        entry("<> !=", fails("operator is not unique"), "PostGIS 3.3 has no such operator."),
        entry(
            PREDICATES + " " + OVERLAYS + " clusterintersecting",
            fails(
                    "TopologyException|not supported by GeometryCollection|Error performing clustering")
                .and(given(ShapeTraits::isCollection)),
            "GEOS 3.11 fails on collections, above all on those whose polygons overlap."),
        entry(
            "union symdifference snap polygonize clusterintersecting makevalid normalize makeline node offsetcurve",
            fails("mixed dimension|Dimensions mismatch")
                .and(given(shape -> Dimensions.of(shape) != Dimensions.XY)),
            "PostGIS cannot put together parts of which only some have Z or M."),
        entry(
            "intersects dwithin segmentize offsetcurve clusterwithin clusterdbscan",
            fails("returned negative|at least 1 ring|not linear|clustering")
                .and(given(ShapeTraits::hasEmptyPart)),
            "PostGIS fails on an empty part."),
        entry(
            "azimuth project dumprings",
            fails("empty|extracting point|not a polygon").and(given(Geometry::isEmpty)),
            "PostGIS fails on an empty shape. Geoquilt gives NULL, or no rows."),
        entry(
            "asgeojson centroid distancespheroid node",
            fails("not supported|unhandled|Only point|invalid type")
                .and(given(ShapeTraits::isCollection)),
            "PostGIS takes no collection here, or no nested one."));
  }

  private static List<Entry> mistakesOfPostgis() {
    return List.of(
        entry(
            DISTANCES
                + " "
                + PREDICATES
                + " intersection difference symdifference union clipbybox2d subdivide linefrommultipoint segmentize asmvtgeom",
            given(ShapeTraits::hasEmptyPart).and(KnownDifferences::ignoresEmptyParts),
            "PostGIS counts an empty part as a place or for the dimension, or stops at it."),
        entry(
            "generatepoints",
            given(shape -> shape.getNumGeometries() > 1)
                .and(
                    r ->
                        SweepResult.shapes(r.ours()).stream()
                            .anyMatch(points -> points.getNumPoints() == r.call().number(1))),
            "PostGIS rounds each part's share, and so may give more points than were asked for."),
        entry(
            "makevalid",
            r ->
                r.call().sql().contains("keepcollapsed=true")
                    && r.call().sql().contains("EMPTY")
                    && r.ours().state() == null,
            "GEOS and JTS take different empty polygons for collapsed ones, and make empty lines of them."),
        entry(
            "asmvtgeom",
            given(shape -> shape instanceof LineString line && line.isClosed() && !line.isSimple())
                .and(r -> r.postgis().text().equals("NULL")),
            "PostGIS drops a line that runs out and straight back."),
        entry(
            "asmvtgeom",
            given(shape -> shape instanceof Puntal && Dimensions.of(shape).hasM())
                .and(KnownDifferences::agreesInPlane),
            "PostGIS drops the M of a multipoint only if it clips one of its points."),
        entry(
            "covers coveredby",
            r ->
                r.call().isOnGeography()
                    && r.ours().text().equals("t")
                    && (hasVertexOn(r.call().shapes())
                        || r.call().shapes().getFirst().equalsExact(r.call().shapes().getLast())),
            "On geography, PostGIS denies that a shape covers itself, or what runs along its edge."),
        entry(
            "asgeojson",
            r -> r.postgis().text().contains("[,"),
            "PostGIS writes nothing for an empty point, which is not JSON."),
        entry(
            "asgeojson force3dz? removerepeatedpoints union collectionextract",
            given(shape -> shape.isEmpty() && shape.getNumGeometries() > 1)
                .and(r -> r.ours().state() == null),
            "PostGIS drops the parts of a collection if all are empty, in some functions only."),
        entry(
            "distancespheroid",
            r -> r.ours().text().equals("NULL") && r.postgis().text().equals("-1"),
            "PostGIS gives -1 for the distance to an empty shape."),
        entry(
            "addpoint setpoint linelocatepoint",
            given(shape -> shape instanceof Point && shape.isEmpty()),
            "PostGIS reads an empty point's coordinates from memory that was never set."),
        entry(
            "lineinterpolatepoints centroid voronoipolygons subdivide",
            given(ShapeTraits::isOnePlace),
            "Of a shape without extent, PostGIS gives nothing, or memory that was never set."),
        entry(
            "[a-z]+from(text|wkb)",
            r ->
                r.postgis().text().equals("NULL")
                    && SweepResult.shapes(r.ours()).stream()
                        .anyMatch(shape -> Dimensions.of(shape) == Dimensions.XYM),
            "PostGIS takes LINESTRINGM and its like for other types."),
        entry(
            "covers coveredby",
            r ->
                r.call().isOnGeography()
                    && r.ours().text().equals("t")
                    && r.call().any(shape -> Dimensions.of(shape) != Dimensions.XY),
            "PostGIS holds two points apart if only one has Z or M, but on geography only."),
        entry(
            "crosses overlaps relate",
            given(ShapeTraits::hasMixedParts).and(KnownDifferences::isExact),
            "In a collection, GEOS 3.11 mixes up parts of different dimensions."),
        entry(
            "difference symdifference union",
            given(ShapeTraits::hasMixedParts)
                .and(r -> r.agreesAfter(ShapeTraits::withoutPointsOnLines)),
            "GEOS 3.11 keeps a collection's point that lies on one of its lines, if that is cut."),
        entry(
            "&&",
            r ->
                r.call().isOnGeography()
                    && r.postgis().text().equals("t")
                    && r.call().any(shape -> Dimensions.of(shape).hasM()),
            "PostGIS's box of a geography with M lacks an axis."),
        entry(
            "distancespheroid",
            r ->
                r.postgis().state() == null
                    && Answer.isClose(
                        r.ours().text(),
                        r.call().asGeography("st_distance").evaluate().text(),
                        0.01),
            "PostGIS's differs from its own ST_Distance on geography: it overlooks crossings and insides."),
        entry(
            "maxdistance longestline",
            r -> r.postgis().text().equals("NULL") && !r.call().any(Geometry::isEmpty),
            "PostGIS gives NULL for some shapes that have edges along one line."),
        entry(
            "intersection difference",
            given(ShapeTraits::isCollection)
                .and(
                    given(
                        shape ->
                            shape instanceof Point point
                                && !point.isEmpty()
                                && Double.compare(point.getCoordinateSequence().getX(0), -0.0)
                                    == 0)),
            "Beside a collection, GEOS 3.11 takes -0 for another place than 0."),
        entry(
            "clipbybox2d",
            r -> !SweepResult.shapes(r.postgis()).stream().allMatch(Geometry::isValid),
            "PostGIS's clipped polygon may be invalid."),
        entry(
            "asgeojson",
            r -> r.ours().text().contains("bbox") && r.call().number(1) < 0,
            "PostGIS gives a box six decimals if asked for fewer than none."),
        entry(
            "linelocatepoint",
            given(shape -> shape instanceof LineString && shape.getLength() == 0),
            "On a line without length, PostGIS gives 0 or 1."),
        entry(
            "linemerge",
            given(shape -> isCollection(shape.getGeometryN(0))),
            "PostGIS overlooks the lines in a nested collection."),
        entry(
            "snap",
            r -> r.call().shapes().getFirst() instanceof Polygon polygon && polygon.isEmpty(),
            "GEOS 3.11 turns an empty polygon into a line."),
        entry(
            "expand asgeojson",
            given(
                    shape ->
                        shape instanceof Polygon polygon
                            && polygon.getNumInteriorRing() > 0
                            && Dimensions.of(shape) != Dimensions.XY)
                .and(r -> r.ours().text().contains("bbox") || agreesInPlane(r)),
            "PostGIS leaves the Z and M of holes out of the box."),
        entry(
            "simplify",
            r ->
                r.postgis().text().equals("NULL")
                    && r.call().any(ShapeTraits::hasTwoHeightsAtOnePlace),
            "PostGIS loses a line that returns to its start, at a tolerance of zero."),
        entry(
            "setsrid",
            r -> r.call().isOnGeography() && r.call().number(1) <= 0,
            "PostGIS makes a geography without an SRID, which it takes for 4326."),
        entry(
            "transform",
            given(shape -> shape.getSRID() == 0),
            "PostGIS gives NULL for a shape without an SRID, but only for a target in text."));
  }

  /** Neither answer is wrong. */
  private static List<Entry> openQuestions() {
    return List.of(
        entry(
            PREDICATES
                + " "
                + OVERLAYS
                + " buffer maxdistance longestline forcerhr forcepolygonc?cw ispolygonc?cw segmentize",
            given(shape -> !shape.isValid()),
            "The answer for an invalid shape, such as a line without length, is not defined."),
        entry(
            OVERLAYS + " snap polygonize normalize",
            r -> isZAmbiguous(r.call()) && agreesInPlane(r) && !losesZ(r),
            "Where the shapes give a place two heights or none, JTS and GEOS choose differently."),
        entry(
            "intersection union split",
            r ->
                r.call().any(Geometry::isEmpty)
                    && SweepResult.shapes(r.ours()).stream().allMatch(Geometry::isEmpty)
                    && (agreesInPlane(r) || r.postgis().text().equals("NULL")),
            "An empty result of empty shapes may have other dimensions, or be NULL in PostGIS."),
        entry(
            "polygonize",
            r -> !linework(r.call().shapes()).isSimple(),
            "The faces of lines that are not noded are not defined."),
        entry(
            "clusterdbscan",
            given(Geometry::isEmpty),
            "PostGIS numbers each empty shape by its row. Here clusters are numbered by place, and it has none."),
        entry(
            "reduceprecision",
            r -> r.agreesAfter(ShapeTraits::withoutEmptyParts),
            "GEOS drops the empty parts of a shape that it does not change."),
        entry(
            "delaunaytriangles voronoipolygons",
            r -> r.call().arguments().size() > 1 && r.call().number(1) >= 1,
            "Which sites a tolerance merges depends on their order."));
  }

  /** Geoquilt gives an error, and PostGIS an answer. */
  private static List<Entry> refusals() {
    return List.of(
        entry("concavehull", refuses("of polygons"), "Not implemented: the hull of polygons."),
        entry(
            "removerepeatedpoints",
            refuses("of a multipoint"),
            "Not implemented: a tolerance for the points of a multipoint."),
        entry(
            "hausdorffdistance distancesphere makeline covers union clusterdbscan",
            refuses("mixed SRID"),
            "PostGIS overlooks two SRIDs here, if only in an aggregate or beside an empty shape."),
        entry(
            "clusterintersecting",
            refuses("mix dimensionality"),
            "PostGIS drops Z from a cluster whose first shape is flat."),
        entry(
            "buffer",
            refuses("Invalid buffer parameter"),
            "PostGIS reads a bad number as 0, and no options for an empty shape."),
        entry(
            "subdivide",
            refuses("fewer than 5")
                .and(r -> r.call().number(1) < 0 || r.postgis().text().equals("{}")),
            "PostGIS takes a negative count for a huge one."),
        entry("relatematch", refuses("not nine"), "PostGIS takes a matrix of any length."),
        entry(
            "geomfromgeojson",
            refuses("invalid GeoJSON"),
            "PostGIS reads coordinates of the wrong depth as zeros, or as empty."));
  }

  /** One entry for each line, so that each must still occur. */
  private static List<Entry> examined() {
    try {
      URL file = Resources.getResource(KnownDifferences.class, "examined_differences.txt");
      return Resources.readLines(file, UTF_8).stream()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .map(line -> entry(".*", r -> r.fingerprint().equals(line), line))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether our answer to a predicate is that of exact arithmetic. */
  private static boolean isExact(SweepResult result) {
    List<Geometry> shapes = result.call().shapes();
    IntersectionMatrix matrix = RationalReferee.relate(shapes.getFirst(), shapes.getLast());
    List<SweepCall.Literal> arguments = result.call().arguments();
    String ours = result.ours().text();
    return switch (result.call().function()) {
      case "st_crosses" -> ours.equals(RationalReferee.holds("Crosses", matrix) ? "t" : "f");
      case "st_overlaps" -> ours.equals(RationalReferee.holds("Overlaps", matrix) ? "t" : "f");
      default ->
          arguments.getLast().constant().value() instanceof String pattern
              ? ours.equals(matrix.matches(pattern.toUpperCase(Locale.ROOT)) ? "t" : "f")
              : ours.equals(matrix.toString());
    };
  }

  private static Entry entry(String functions, Predicate<SweepResult> applies, String reason) {
    return new Entry(names(functions), applies, reason);
  }

  private static Pattern names(String functions) {
    return Pattern.compile("(st_)?(" + functions.replace(' ', '|') + ")");
  }

  private static Predicate<SweepResult> fails(String message) {
    return r -> r.ours().state() == null && isError(r.postgis(), message);
  }

  private static Predicate<SweepResult> refuses(String message) {
    return r -> isError(r.ours(), message);
  }

  private static boolean isError(Answer answer, String message) {
    return answer.state() != null && Pattern.compile(message).matcher(answer.text()).find();
  }

  private static Predicate<SweepResult> given(Predicate<Geometry> property) {
    return r -> r.call().any(property);
  }

  private static boolean agreesInPlane(SweepResult result) {
    return result.agreesAfter(Dimensions.XY::force);
  }

  /** Whether ours is also the answer without the empty parts, which other calls compare. */
  private static boolean ignoresEmptyParts(SweepResult result) {
    Answer without = result.call().with(ShapeTraits::withoutEmptyParts).evaluate();
    return without.equals(result.ours())
        || new SweepResult(result.call(), result.ours(), without)
            .agreesAfter(ShapeTraits::withoutEmptyParts);
  }

  /** But for two lines or areas whose edges only cross: there both libraries guess alike. */
  private static boolean isZAmbiguous(SweepCall call) {
    boolean guessedAlike =
        call.function().matches("st_(intersection|(sym)?difference|union)")
            && call.arguments().size() == 2
            && !call.any(shape -> shape instanceof Puntal || isCollection(shape))
            && !hasVertexOn(call.shapes())
            && !hasVertexOn(call.shapes().reversed());
    return call.any(ShapeTraits::hasTwoHeightsAtOnePlace)
        || (call.any(shape -> Dimensions.of(shape).hasZ()) && !guessedAlike);
  }

  private static boolean losesZ(SweepResult result) {
    return result.call().shapes().stream().allMatch(shape -> Dimensions.of(shape).hasZ())
        && SweepResult.shapes(result.ours()).stream()
            .anyMatch(shape -> !shape.isEmpty() && !Dimensions.of(shape).hasZ());
  }
}

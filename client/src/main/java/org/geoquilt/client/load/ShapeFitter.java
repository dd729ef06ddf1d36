package org.geoquilt.client.load;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.geoquilt.client.read.FurtherShapeSurvey;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.crs.CrsIdentifier;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.GeometryConversions;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.StraightEdges;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;

/** Brings the shapes of a file into the system of their column. For any threads. */
final class ShapeFitter {
  /** Longitudes from 0 to 360 are in use, and real maps overshoot a pole by a rounding error. */
  private static final Envelope LON_LAT = new Envelope(-360, 360, -90.001, 90.001);

  @SuppressWarnings("ThreadLocalUsage") // Each load has its own systems.
  private final ThreadLocal<GeometryConversions> functions;

  private final Map<Integer, Integer> horizontalParts = new ConcurrentHashMap<>();
  private final int srid;
  private final boolean makeValid;
  private final boolean round;
  private final boolean isSystemGiven;

  /** Shapes go to {@code srid} if their column does not demand another. */
  ShapeFitter(
      int srid, boolean makeValid, boolean round, AddedDefinitions added, boolean isSystemGiven) {
    this.isSystemGiven = isSystemGiven;
    functions = ThreadLocal.withInitial(() -> new GeometryConversions(added));
    this.srid = srid;
    this.makeValid = makeValid;
    this.round = round;
  }

  /** The declared type is the file's GEOMETRY or GEOGRAPHY, or another if it declares neither. */
  Geometry fit(Geometry shape, Type declared, Type column, TypeModifiers modifiers) {
    TypeModifiers.Shape demanded = modifiers instanceof TypeModifiers.Shape given ? given : null;
    int target = demanded != null && demanded.srid() != 0 ? demanded.srid() : srid;
    // A shape that says it has no system does not get that of its column unasked.
    if (shape.getSRID() == 0 && !shape.isEmpty() && !isSystemGiven) {
      if (column == Type.GEOGRAPHY || (demanded != null && demanded.srid() != 0)) {
        throw bad(
            "it has no SRID; give --from-srid, or keep its numbers in a new table with --srid 0");
      }
      target = 0;
    }
    if (target != 0) {
      requireOnGlobe(shape);
    }
    if (declared == Type.GEOGRAPHY && column == Type.GEOMETRY) {
      requireStraightEnough(shape);
    }
    Geometry moved = transformed(shape, target);
    requireOnGlobe(moved);
    if (declared == Type.GEOMETRY
        && column == Type.GEOGRAPHY
        && !round
        && !StraightEdges.followGeodesics(moved)) {
      throw bad(
          "the file's edges are planar, and as geodesics they would run elsewhere; load it into a"
              + " geometry column, or allow that with --round");
    }
    GeometryType kind = GeometryType.of(moved);
    if (demanded != null
        && !(moved instanceof GeometryCollection)
        && demanded.kind() == kind.multi()) {
      // Shapefiles do not tell single shapes from those of several parts, and other sources mix
      // them.
      List<Geometry> parts = moved.isEmpty() ? List.of() : List.of(moved);
      moved =
          Dimensions.of(moved)
              .mark(kind.multi().collect(Geometries.factory(moved.getSRID()), parts));
    }
    if (round && demanded != null) {
      Dimensions has = Dimensions.of(moved);
      Dimensions room = demanded.dimensions();
      moved = Dimensions.of(has.hasZ() && room.hasZ(), has.hasM() && room.hasM()).force(moved);
    }
    // The planar repair would take a polygon across the antimeridian for one that crosses itself.
    boolean isPlanar =
        column == Type.GEOMETRY
            || declared == Type.GEOMETRY
            || (declared != Type.GEOGRAPHY && !(makeValid && crossesDateLine(moved)));
    return makeValid && isPlanar && moved.getDimension() == Dimension.A
        ? functions.get().makeValid(moved)
        : moved;
  }

  /**
   * Gives its system to a shape that a row has as text beside its geometry. Returns nothing if the
   * shape is to be stored as COPY would. Its numbers can make a row bad, but never make it mean
   * something else than its neighbours do.
   *
   * @param ofRow the system of the row's shapes that name none
   * @param isDeclared whether the user or the file has named a system for all the rows
   * @param isProjected whether a sample shows that the shapes of this field are not in degrees
   */
  Optional<Geometry> placeFurther(
      Geometry shape,
      IntSupplier ofRow,
      boolean isDeclared,
      BooleanSupplier isProjected,
      Type column,
      TypeModifiers modifiers) {
    int demanded = modifiers instanceof TypeModifiers.Shape given ? given.srid() : 0;
    if (shape.getSRID() != 0) {
      return Optional.of(shape)
          .filter(_ -> demanded != 0 || (column == Type.GEOGRAPHY && shape.getSRID() == srid));
    }
    if (shape.isEmpty() || (demanded == 0 && column == Type.GEOMETRY)) {
      return Optional.empty();
    }
    int system = ofRow.getAsInt();
    boolean needsDegrees = column == Type.GEOGRAPHY || CrsTables.isInDegrees(demanded);
    if (CrsTables.isInDegrees(system)
        && !needsDegrees
        && (!isDeclared || isProjected.getAsBoolean())) {
      if (FurtherShapeSurvey.mayBeDegrees(shape)) {
        throw bad(
            "its coordinates may be degrees, or be in the column's system; %s, or write SRID=%d; before it"
                .formatted(
                    (isDeclared ? "write SRID=%d;" : "give --from-srid %d").formatted(system),
                    demanded));
      }
      return Optional.empty();
    }
    if (CrsTables.isProjected(system)
        && needsDegrees
        && LON_LAT.covers(shape.getEnvelopeInternal())) {
      throw bad(
          "its coordinates may be degrees, or be in the file's system %d; write SRID=4326; or SRID=%d; before it"
              .formatted(system, system));
    }
    return Optional.of(Geometries.withSrid(shape, system));
  }

  /** Whether an edge does. One from -180 to 180 is a side of the map instead. */
  private static boolean crossesDateLine(Geometry shape) {
    return Geodesy.simpleParts(shape).stream()
        .flatMap(part -> Geodesy.paths(part).stream())
        .anyMatch(
            path ->
                IntStream.range(1, path.size())
                    .mapToDouble(at -> Math.abs(path.getX(at) - path.getX(at - 1)))
                    .anyMatch(span -> span > 180 && span < 360));
  }

  private Geometry transformed(Geometry shape, int target) {
    try {
      // Most loads transform nothing, and so never set up the library of functions.
      return shape.getSRID() == target
          ? shape
          : functions.get().transform(withoutVerticalDatum(shape), target);
    } catch (SqlException e) {
      throw new SqlException(
          e.state(), e.getMessage() + "; --from-srid names another system for the file", null, e);
    }
  }

  /** Heights cannot be transformed, so they are carried along as they are. */
  private Geometry withoutVerticalDatum(Geometry shape) {
    int horizontal =
        horizontalParts.computeIfAbsent(shape.getSRID(), CrsIdentifier::horizontalPartOf);
    return horizontal == shape.getSRID() ? shape : Geometries.withSrid(shape, horizontal);
  }

  private static void requireOnGlobe(Geometry shape) {
    if (CrsTables.isInDegrees(shape.getSRID())
        && !shape.isEmpty()
        && !LON_LAT.covers(shape.getEnvelopeInternal())) {
      throw bad(
          "not longitude and latitude; they may be swapped, or if the file is in another system, give --from-srid");
    }
  }

  private void requireStraightEnough(Geometry shape) {
    boolean isClose = StraightEdges.followGeodesics(shape);
    if (shape.getDimension() > Dimension.P && !shape.isEmpty() && !(round && isClose)) {
      throw bad(
          "the file's edges are spherical, and the column's are planar; load it into a geography column"
              + (isClose ? ", or allow straight edges with --round" : ""));
    }
  }

  private static SqlException bad(String reason) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, reason);
  }
}

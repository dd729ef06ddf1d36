package org.geoquilt.crs;

import static java.util.Comparator.comparing;
import static org.geoquilt.crs.ReferenceSystem.UNKNOWN_DATUM;
import static org.geoquilt.crs.ReferenceSystem.WGS_84;
import static org.geoquilt.crs.operation.CoordinateOperation.failed;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.crs.datum.GeographicOffset;
import org.geoquilt.crs.operation.ConcatenatedOperation;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;

/**
 * Chooses the datum shift for each point as PROJ 9.1 does. The shifts that meet the areas of both
 * systems are listed by how much they cover. Of those whose box, in the source's coordinates, holds
 * the point, the most accurate is tried first, and of equally accurate ones the innermost.
 */
final class ShiftChoice {
  private static final int STEPS_ALONG_AN_EDGE = 20;

  private record Candidate(DatumShift shift, Box box, CoordinateOperation operation) {
    /** Whether it takes a point from another that is listed before it. */
    boolean beats(Candidate other) {
      double accuracy = shift.accuracy();
      boolean narrower =
          box.minX() > other.box.minX()
              && box.minY() > other.box.minY()
              && box.maxX() < other.box.maxX()
              && box.maxY() < other.box.maxY();
      return !shift.offshore()
          && (accuracy == other.shift.accuracy()
              ? narrower
              : accuracy >= 0 && accuracy < other.shift.accuracy());
    }
  }

  private final Candidate[] candidates;

  /** For a point that no candidate takes; null if PROJ's choice for it is not known. */
  private final CoordinateOperation fallback;

  ShiftChoice(ReferenceSystem source, ReferenceSystem target) {
    List<DatumShift> shifts = shifts(source, target);
    if (shifts.size() == 1) {
      candidates = new Candidate[0];
      fallback = operation(source, shifts.getFirst(), target);
      return;
    }
    List<Candidate> found = new ArrayList<>();
    for (DatumShift shift : shifts) {
      CoordinateOperation operation = operation(source, shift, target);
      for (AreaOfUse part : shift.area().parts()) {
        Box box = boxIn(source, part);
        if (!box.isEmpty() && !boxIn(target, part).isEmpty()) {
          found.add(new Candidate(shift, box, operation));
        }
      }
    }
    candidates = found.toArray(Candidate[]::new);
    boolean known = eitherIsWgs84(source, target) || !shifts.getFirst().needsGrid();
    fallback =
        found.stream()
            .filter(candidate -> known && !candidate.shift.needsGrid())
            .map(Candidate::operation)
            .findFirst()
            .orElse(null);
  }

  /** Moves a point from the source's coordinates to the target's. */
  void apply(double[] point) {
    double x = point[0];
    double y = point[1];
    double z = point[2];
    Candidate best = best(x, y, true);
    if (best != null && best.shift.needsGrid()) {
      best.operation.forward(point);
      if (!failed(point)) {
        return;
      }
      set(point, x, y);
      point[2] = z;
      best = best(x, y, false);
    }
    if (best == null && fallback == null) {
      throw unknownShift();
    }
    (best == null ? fallback : best.operation).forward(point);
  }

  boolean isSingle() {
    return candidates.length == 0;
  }

  private Candidate best(double x, double y, boolean gridsToo) {
    Candidate best = null;
    for (Candidate candidate : candidates) {
      if (candidate.box.contains(x, y)
          && (best == null || candidate.beats(best))
          && (gridsToo || !candidate.shift.needsGrid())) {
        best = candidate;
      }
    }
    return best;
  }

  private static List<DatumShift> shifts(ReferenceSystem source, ReferenceSystem target) {
    if (source.datum() == target.datum()
        || source.datum() == UNKNOWN_DATUM
        || target.datum() == UNKNOWN_DATUM) {
      return List.of(DatumShift.none(AreaOfUse.WORLD));
    }
    if (source.srid != source.datum() && !CrsTables.shifts(source.srid, target.srid).isEmpty()) {
      // EPSG ties these two projections to each other by a formula of their own.
      throw unknownShift();
    }
    AreaOfUse interest =
        source.area().size() < target.area().size() ? source.area() : target.area();
    List<DatumShift> shifts = new ArrayList<>(CrsTables.shifts(source.datum(), target.datum()));
    shifts.removeIf(
        shift ->
            shift.area().overlap(source.area()) < 0 || shift.area().overlap(target.area()) < 0);
    shifts.sort(
        comparing((DatumShift shift) -> shift.accuracy() < 0)
            .thenComparingDouble(shift -> -shift.area().overlap(interest)));
    List<DatumShift> covering =
        shifts.stream().filter(shift -> shift.area().contains(interest)).toList();
    // Where these do not serve, PROJ searches again, and may find what the table lacks.
    if (!eitherIsWgs84(source, target)
        && (source.meridian == target.meridian ? shifts : covering).isEmpty()) {
      throw unknownShift();
    }
    if (covering.stream().allMatch(DatumShift::needsGrid)) {
      AreaOfUse area = ReferenceSystem.of(source.datum()).area();
      boolean shared = area.equals(ReferenceSystem.of(target.datum()).area());
      shifts.add(DatumShift.none(shared ? area : AreaOfUse.WORLD));
    }
    return shifts;
  }

  private static boolean eitherIsWgs84(ReferenceSystem source, ReferenceSystem target) {
    return source.datum() == WGS_84 || target.datum() == WGS_84;
  }

  private static SqlException unknownShift() {
    return SqlException.unsupported(
        "a direct transformation between these two datums",
        "Transform to SRID 4326 first, and from there to the target.");
  }

  private static CoordinateOperation operation(
      ReferenceSystem source, DatumShift shift, ReferenceSystem target) {
    return ConcatenatedOperation.of(
        source.conversion.inverted(),
        shift.isNone()
            ? GeographicOffset.rotation(source.meridian - target.meridian)
            : PipelineParser.parse(shift.pipeline()),
        target.conversion);
  }

  /** The box around an area's boundary in a system's coordinates; empty if none of it is there. */
  private static Box boxIn(ReferenceSystem system, AreaOfUse area) {
    if (area.equals(AreaOfUse.WORLD)) {
      return Box.EVERYWHERE;
    }
    CoordinateOperation conversion =
        ConcatenatedOperation.of(GeographicOffset.rotation(-system.meridian), system.conversion);
    Box box = Box.EMPTY;
    for (int i = 0; i <= STEPS_ALONG_AN_EDGE; i++) {
      double x = area.west() + i * area.width() / STEPS_ALONG_AN_EDGE;
      double y = area.south() + i * (area.north() - area.south()) / STEPS_ALONG_AN_EDGE;
      double[][] boundary = {
        {x, area.south(), 0}, {x, area.north(), 0}, {area.west(), y, 0}, {area.east(), y, 0}
      };
      for (double[] point : boundary) {
        set(point, Math.toRadians(point[0]), Math.toRadians(point[1]));
        conversion.forward(point);
        if (!failed(point)) {
          box = box.union(new Box(point[0], point[1], point[0], point[1]));
        }
      }
    }
    return box;
  }
}

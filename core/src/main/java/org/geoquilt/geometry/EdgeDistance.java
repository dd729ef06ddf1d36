package org.geoquilt.geometry;

/**
 * A floating-point filter: tests whether the edges of shapes come within a planar distance, in
 * plain floating point. It leaves the few cases that rounding could decide to its caller. Interiors
 * are not looked at.
 */
public final class EdgeDistance {
  /** What the test found. */
  public enum Verdict {
    NEARER,
    FARTHER,
    TOO_CLOSE_TO_CALL
  }

  /** Far more than the rounding error of a distance, relative to the coordinates. */
  private static final double ERROR = 0x1p-40;

  private final double surelyNear;
  private final double surelyFar;
  private double least;

  /**
   * Prepares a test.
   *
   * @param around holds every point that it will be asked about
   */
  public EdgeDistance(double distance, Box around) {
    double error = ERROR * (distance + around.magnitude()) + Math.sqrt(Double.MIN_NORMAL);
    surelyNear = distance - error;
    surelyFar = distance + error;
  }

  /** Whether shapes that touch are surely near enough, and squares of distances cannot overflow. */
  public boolean isUsable() {
    return surelyNear > 0 && surelyFar < 1e100;
  }

  public Verdict ofPoint(PreparedShape shape, double x, double y) {
    least = Double.POSITIVE_INFINITY;
    Box window = new Box(x, y, x, y).widen(surelyFar, surelyFar);
    shape.any(window, fragment -> fragment.anyEdge(window, edge -> note(fragment.xy, edge, x, y)));
    return verdict();
  }

  /** For shapes whose edges do not cross. */
  public Verdict ofShapes(PreparedShape one, PreparedShape other) {
    least = Double.POSITIVE_INFINITY;
    Box shared = other.bounds().widen(surelyFar, surelyFar);
    one.any(shared, mine -> mine.anyEdge(shared, edge -> isNearEdge(other, mine.xy, edge)));
    return verdict();
  }

  private boolean isNearEdge(PreparedShape shape, double[] xy, int edge) {
    Box window = EdgePredicates.box(xy, edge).widen(surelyFar, surelyFar);
    return shape.any(
        window,
        fragment ->
            fragment.anyEdge(
                window,
                other ->
                    note(fragment.xy, other, xy[edge], xy[edge + 1])
                        || note(fragment.xy, other, xy[edge + 2], xy[edge + 3])
                        || note(xy, edge, fragment.xy[other], fragment.xy[other + 1])
                        || note(xy, edge, fragment.xy[other + 2], fragment.xy[other + 3])));
  }

  /** Takes in the distance from an edge to a point, and says whether that settles it. */
  private boolean note(double[] xy, int edge, double x, double y) {
    least = Math.min(least, Math.sqrt(squared(xy, edge, x, y)));
    return least < surelyNear;
  }

  /** The square of the distance from an edge to a point, roughly. */
  static double squared(double[] xy, int edge, double x, double y) {
    double alongX = xy[edge + 2] - xy[edge];
    double alongY = xy[edge + 3] - xy[edge + 1];
    double toX = x - xy[edge];
    double toY = y - xy[edge + 1];
    double squared = alongX * alongX + alongY * alongY;
    double ahead = toX * alongX + toY * alongY;
    double share = ahead <= 0 ? 0 : ahead >= squared ? 1 : ahead / squared;
    double offX = toX - share * alongX;
    double offY = toY - share * alongY;
    return offX * offX + offY * offY;
  }

  private Verdict verdict() {
    return least < surelyNear
        ? Verdict.NEARER
        : least > surelyFar ? Verdict.FARTHER : Verdict.TOO_CLOSE_TO_CALL;
  }
}

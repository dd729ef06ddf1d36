package org.geoquilt.geometry;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Decides whether one geography covers another, to within some micrometres.
 *
 * <p>Every arc is cut wherever another meets it. No piece then changes sides, so its middle stands
 * for it, and the two places just beside that middle stand for the faces that it borders.
 */
public record GeodesicCover(GeodesicShape outer, GeodesicShape inner) {
  /** Six micrometres, in radians. That is twenty times the distance at which places coincide. */
  private static final double BESIDE = 1e-12;

  /** Returns false if either shape is empty. */
  public boolean holds() {
    return !inner.trees().isEmpty()
        && allPieces(
            inner, (middle, normal) -> outer.covers(middle) && coversBeside(middle, normal))
        && (!inner.isArea() || allPieces(outer, this::coversBeside));
  }

  private boolean coversBeside(UnitVector middle, UnitVector normal) {
    return Stream.of(middle.plus(BESIDE, normal), middle.plus(-BESIDE, normal))
        .allMatch(place -> !inner.contains(place) || outer.covers(place));
  }

  /** Tests the middle of each piece of a shape's arcs, with the arc's normal. A point has none. */
  private boolean allPieces(GeodesicShape shape, BiPredicate<UnitVector, UnitVector> test) {
    for (ArcTree arcs : shape.trees()) {
      for (int arc = 0; arc < arcs.size(); arc++) {
        UnitVector from = arcs.start(arc);
        UnitVector normal = UnitVector.normal(from, arcs.end(arc));
        normal = normal.dot(normal) == 0 ? normal : normal.unit();
        for (UnitVector to : cuts(from, arcs.end(arc), normal)) {
          if (!test.test(from.plus(1, to).unit(), normal)) {
            return false;
          }
          from = to;
        }
      }
    }
    return true;
  }

  /**
   * Returns in order where other arcs may meet this one, and its end. A needless cut is harmless.
   */
  private List<UnitVector> cuts(UnitVector from, UnitVector to, UnitVector normal) {
    List<UnitVector> cuts = new ArrayList<>(List.of(to));
    for (ArcTree others : Iterables.concat(outer.trees(), inner.trees())) {
      others.forEachNear(
          from,
          to,
          arc -> {
            UnitVector start = others.start(arc);
            UnitVector end = others.end(arc);
            double startSide = normal.dot(start);
            double endSide = normal.dot(end);
            if (startSide * endSide < 0) {
              UnitVector crossing =
                  start.plus(startSide / (startSide - endSide), end.plus(-1, start));
              cuts.add(crossing.unit().nearestOnArc(from, to));
            }
            Stream.of(start, end)
                .filter(vertex -> Math.abs(normal.dot(vertex)) < BESIDE)
                .forEach(vertex -> cuts.add(vertex.nearestOnArc(from, to)));
          });
    }
    cuts.sort(Comparator.comparingDouble(from::separation));
    return cuts;
  }
}

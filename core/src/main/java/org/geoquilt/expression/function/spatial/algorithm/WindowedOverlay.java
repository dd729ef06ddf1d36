package org.geoquilt.expression.function.spatial.algorithm;

import static org.geoquilt.expression.function.spatial.algorithm.ShapePairs.box;
import static org.geoquilt.expression.function.spatial.algorithm.ShapePairs.whole;

import java.util.Optional;
import java.util.function.BinaryOperator;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.CrossingOverlay;
import org.geoquilt.geometry.Crossings;
import org.geoquilt.geometry.DeferredShape;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.WindowClip;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/**
 * Clip, then overlay: an intersection or a difference, whose result lies within one of its shapes.
 * Shapes in general position need only a {@link CrossingOverlay}. Otherwise, if the other is a
 * giant area, its {@link WindowClip} takes its place, so the cost is that of the edges nearby. Each
 * argument is a {@link Geometry} or a {@link DeferredShape}, with the same result. For one thread.
 */
public final class WindowedOverlay {
  /** Beyond this, a frame's arithmetic could overflow. */
  private static final double GREATEST_COORDINATE = 1e100;

  private final int operation;
  private final BinaryOperator<Geometry> ofWholes;
  private final ShapePairs pairs = new ShapePairs();

  /**
   * @param operation {@link OverlayNG#INTERSECTION}, {@link OverlayNG#DIFFERENCE} or {@link
   *     OverlayNG#UNION}, which is never clipped
   * @param ofWholes the same, for any two shapes
   */
  public WindowedOverlay(int operation, BinaryOperator<Geometry> ofWholes) {
    this.operation = operation;
    this.ofWholes = ofWholes;
  }

  public Geometry apply(Object first, Object second) {
    Geometry traced = byCrossings(first, second);
    if (traced != null) {
      return traced;
    }
    boolean clipsFirst =
        operation == OverlayNG.INTERSECTION && box(first).margin() > box(second).margin();
    Object large = clipsFirst ? first : second;
    Geometry small = whole(clipsFirst ? second : first);
    Geometry standIn = operation == OverlayNG.UNION ? null : standIn(large, small).orElse(null);
    if (standIn != null) {
      return Overlays.overlay(
          clipsFirst ? standIn : small, clipsFirst ? small : standIn, operation);
    }
    Geometry a = clipsFirst ? whole(large) : small;
    Geometry b = clipsFirst ? small : whole(large);
    ShapeChecks.requireSameSrid(a, b);
    return ofWholes.apply(a, b);
  }

  private Optional<Geometry> standIn(Object large, Geometry small) {
    GiantShape giant = pairs.asGiant(large);
    if (giant == null
        || small.isEmpty()
        || Overlays.isMixed(small)
        || Dimensions.of(small) != Dimensions.XY
        || !(giant.box().union(Box.of(small)).magnitude() < GREATEST_COORDINATE)) {
      return Optional.empty();
    }
    return giant.within(Box.of(small)).filter(near -> near.getSRID() == small.getSRID());
  }

  /** Returns null unless the shapes are flat, and in general position. */
  private Geometry byCrossings(Object first, Object second) {
    boolean isIntersection = operation == OverlayNG.INTERSECTION;
    Crossings crossings =
        isFlat(first)
                && isFlat(second)
                && box(first).intersects(box(second))
                && (isIntersection || !ShapePairs.isGiant(first))
                && (operation != OverlayNG.UNION || !ShapePairs.isGiant(second))
            ? pairs.crossings(first, second)
            : null;
    if (crossings == null) {
      return null;
    }
    return switch (operation) {
      case OverlayNG.INTERSECTION -> CrossingOverlay.intersection(crossings);
      case OverlayNG.DIFFERENCE -> CrossingOverlay.difference(crossings);
      default -> CrossingOverlay.union(crossings);
    };
  }

  private static boolean isFlat(Object shape) {
    return shape instanceof DeferredShape deferred
        ? deferred.isFlat()
        : Dimensions.of((Geometry) shape) == Dimensions.XY;
  }
}

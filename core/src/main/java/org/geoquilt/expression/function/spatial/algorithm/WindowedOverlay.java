package org.geoquilt.expression.function.spatial.algorithm;

import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.WindowClip;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/**
 * Clip, then overlay: an intersection or a difference, whose result lies within one of its shapes.
 * If the other is a giant area, its {@link WindowClip} takes its place, so the cost is that of the
 * edges nearby. Each argument is a {@link Geometry} or a {@link GiantShape}, with the same result.
 * For one thread.
 */
public final class WindowedOverlay {
  /** Beyond this, a frame's arithmetic could overflow. */
  private static final double GREATEST_COORDINATE = 1e100;

  private static final int MOST_VERTICES_KEPT = 1_000_000;

  private final int operation;
  private final BinaryOperator<Geometry> ofWholes;
  private final IdentityHashMap<Geometry, GiantShape> indexed = new IdentityHashMap<>();
  private long indexedVertices;

  /**
   * @param operation {@link OverlayNG#INTERSECTION} or {@link OverlayNG#DIFFERENCE}
   * @param ofWholes the same, for any two shapes
   */
  public WindowedOverlay(int operation, BinaryOperator<Geometry> ofWholes) {
    this.operation = operation;
    this.ofWholes = ofWholes;
  }

  public Geometry apply(Object first, Object second) {
    boolean clipsFirst =
        operation == OverlayNG.INTERSECTION && box(first).margin() > box(second).margin();
    Object large = clipsFirst ? first : second;
    Geometry small = whole(clipsFirst ? second : first);
    Geometry standIn = standIn(large, small).orElse(null);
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
    GiantShape giant = asGiant(large);
    if (giant == null
        || small.isEmpty()
        || Overlays.isMixed(small)
        || Dimensions.of(small) != Dimensions.XY
        || !(giant.box().union(Box.of(small)).magnitude() < GREATEST_COORDINATE)) {
      return Optional.empty();
    }
    return giant.within(Box.of(small)).filter(near -> near.getSRID() == small.getSRID());
  }

  /** Null for an ordinary shape, and for one that cannot be clipped by its chains. */
  private GiantShape asGiant(Object shape) {
    if (!(shape instanceof Geometry whole)) {
      return (GiantShape) shape;
    }
    if (!indexed.containsKey(whole) && whole.getNumPoints() > Presence.ORDINARY_VERTICES) {
      indexedVertices += whole.getNumPoints();
      if (indexedVertices > MOST_VERTICES_KEPT && indexed.size() > 1) {
        indexed.clear();
        indexedVertices = whole.getNumPoints();
      }
      indexed.put(whole, EdgeChains.suit(whole) ? new IndexedGiant(whole) : null);
    }
    return indexed.get(whole);
  }

  private static Box box(Object shape) {
    return shape instanceof GiantShape giant ? giant.box() : Box.of((Geometry) shape);
  }

  private static Geometry whole(Object shape) {
    return shape instanceof GiantShape giant ? giant.whole() : (Geometry) shape;
  }
}

package org.geoquilt.expression.function.spatial.algorithm;

import java.util.IdentityHashMap;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Crossings;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.Outline;
import org.geoquilt.geometry.Presence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Puntal;

/**
 * Finds the {@link Crossings} of a function's two arguments, each of which is a {@link Geometry} or
 * a {@link GiantShape}. It keeps the outlines of the shapes that it saw last, since a join brings
 * each of them again and again. For one thread.
 */
public final class ShapePairs {
  private static final int MOST_GIANT_VERTICES = 1_000_000;
  private static final int MOST_OUTLINE_VERTICES = 20_000;

  private final IdentityHashMap<Geometry, GiantShape> giants = new IdentityHashMap<>();
  private final IdentityHashMap<Geometry, Outline> outlines = new IdentityHashMap<>();
  private long giantVertices;
  private long outlineVertices;

  /** Returns null for all that only the general algorithms can tell, errors included. */
  public Crossings crossings(Object first, Object second) {
    if (first instanceof Puntal || second instanceof Puntal) {
      return null;
    }
    boolean secondIsSmall = isGiant(first);
    if (secondIsSmall && isGiant(second)) {
      return null;
    }
    Outline small = outline((Geometry) (secondIsSmall ? second : first));
    Outline other = small == null ? null : outline(secondIsSmall ? first : second, small.window());
    if (other == null || other.srid() != small.srid()) {
      return null;
    }
    return secondIsSmall ? Crossings.of(other, small) : Crossings.of(small, other);
  }

  private Outline outline(Object shape, Box window) {
    if (!isGiant(shape)) {
      return outline((Geometry) shape);
    }
    GiantShape giant = asGiant(shape);
    return giant == null || window.contains(giant.box()) || !Outline.suits(giant.box())
        ? null
        : giant.outlineIn(window);
  }

  private Outline outline(Geometry shape) {
    Outline outline = outlines.get(shape);
    if (outline == null && !outlines.containsKey(shape)) {
      outlineVertices += 1 + shape.getNumPoints();
      if (outlineVertices > MOST_OUTLINE_VERTICES) {
        outlines.clear();
        outlineVertices = 0;
      }
      outline = shape.getSRID() == shape.getFactory().getSRID() ? Outline.of(shape) : null;
      outlines.put(shape, outline);
    }
    return outline;
  }

  private static boolean isGiant(Object shape) {
    return !(shape instanceof Geometry whole) || whole.getNumPoints() > Presence.ORDINARY_VERTICES;
  }

  /** Returns null for an ordinary shape, and for one that cannot be clipped by its chains. */
  GiantShape asGiant(Object shape) {
    if (!(shape instanceof Geometry whole)) {
      return (GiantShape) shape;
    }
    if (!giants.containsKey(whole) && isGiant(whole)) {
      giantVertices += whole.getNumPoints();
      if (giantVertices > MOST_GIANT_VERTICES && giants.size() > 1) {
        giants.clear();
        giantVertices = whole.getNumPoints();
      }
      giants.put(whole, EdgeChains.suit(whole) ? new IndexedGiant(whole) : null);
    }
    return giants.get(whole);
  }

  public static Box box(Object shape) {
    return shape instanceof GiantShape giant ? giant.box() : Box.of((Geometry) shape);
  }

  public static Geometry whole(Object shape) {
    return shape instanceof GiantShape giant ? giant.whole() : (Geometry) shape;
  }
}

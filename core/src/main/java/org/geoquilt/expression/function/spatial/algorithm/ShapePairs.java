package org.geoquilt.expression.function.spatial.algorithm;

import java.util.IdentityHashMap;
import java.util.function.BiFunction;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Contacts;
import org.geoquilt.geometry.Crossings;
import org.geoquilt.geometry.DeferredShape;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.Outline;
import org.geoquilt.geometry.OutlinedShape;
import org.geoquilt.geometry.Presence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Puntal;

/**
 * Finds the {@link Contacts} or {@link Crossings} of a function's two arguments, each of which is a
 * {@link Geometry} or a {@link DeferredShape}. It keeps the outlines of the shapes that it saw
 * last, since a join brings each of them again and again. For one thread.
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
    return compare(first, second, Crossings::of);
  }

  /** Returns the DE-9IM matrix, or null as above. */
  public IntersectionMatrix matrix(Object first, Object second) {
    if (first instanceof Point point) {
      return ofPoint(point, second);
    } else if (second instanceof Point point) {
      IntersectionMatrix converse = ofPoint(point, first);
      return converse == null ? null : converse.transpose();
    }
    return compare(first, second, Contacts::matrix);
  }

  /** Outlining a shape that is at hand whole would cost more than locating one point in it. */
  private IntersectionMatrix ofPoint(Point point, Object shape) {
    if (!(shape instanceof DeferredShape area)
        || !area.box().contains(Box.of(point))
        || point.isEmpty()
        || point.getSRID() != area.srid()) {
      return null;
    }
    Outline outline = outline(area, Outline.window(point.getX(), point.getY()));
    return outline == null || !outline.isArea()
        ? null
        : Contacts.matrix(point.getX(), point.getY(), outline);
  }

  private <T> T compare(Object first, Object second, BiFunction<Outline, Outline, T> function) {
    boolean secondIsSmall = isGiant(first);
    if (first instanceof Puntal || second instanceof Puntal || (secondIsSmall && isGiant(second))) {
      return null;
    }
    Outline small = wholeOutline(secondIsSmall ? second : first);
    Outline other = small == null ? null : outline(secondIsSmall ? first : second, small.window());
    if (other == null || other.srid() != small.srid()) {
      return null;
    }
    return secondIsSmall ? function.apply(other, small) : function.apply(small, other);
  }

  private Outline outline(Object shape, Box window) {
    if (!isGiant(shape)) {
      return wholeOutline(shape);
    }
    GiantShape giant = asGiant(shape);
    return giant == null || window.contains(giant.box()) || !Outline.suits(giant.box())
        ? null
        : giant.outlineIn(window);
  }

  private Outline wholeOutline(Object given) {
    if (!(given instanceof Geometry shape)) {
      return ((OutlinedShape) given).outline();
    }
    Outline outline = outlines.get(shape);
    if (outline == null && !outlines.containsKey(shape)) {
      outlineVertices += 1 + shape.getNumPoints();
      if (outlineVertices > MOST_OUTLINE_VERTICES) {
        outlines.clear();
        outlineVertices = 0;
      }
      outline = Outline.of(shape);
      outlines.put(shape, outline);
    }
    return outline;
  }

  static boolean isGiant(Object shape) {
    return shape instanceof Geometry whole
        ? whole.getNumPoints() > Presence.ORDINARY_VERTICES
        : shape instanceof GiantShape;
  }

  /** Returns null for an ordinary shape, and for one that cannot be clipped by its chains. */
  GiantShape asGiant(Object shape) {
    if (!(shape instanceof Geometry whole)) {
      return shape instanceof GiantShape giant ? giant : null;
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
    return shape instanceof DeferredShape deferred ? deferred.box() : Box.of((Geometry) shape);
  }

  public static Geometry whole(Object shape) {
    return shape instanceof DeferredShape deferred ? deferred.whole() : (Geometry) shape;
  }

  public static int srid(Object shape) {
    return shape instanceof DeferredShape deferred ? deferred.srid() : ((Geometry) shape).getSRID();
  }
}

package org.geoquilt.geometry;

import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;

/**
 * The keys at which a row is present, as its {@link SpatialForm} describes.
 *
 * @param fragments in key order; only a giant has any
 * @param footprint for a giant, a few ranges that hold all its fragments; otherwise none
 * @param unsuited whether it is a geometry that {@linkplain EdgeChains#suit chains do not suit}.
 *     Such a shape is ordinary whatever its size, and joins leave its tests to SQL's functions
 */
public record Presence(
    SpatialForm form,
    long homeKey,
    Box box,
    List<Fragment> fragments,
    KeyRanges footprint,
    boolean unsuited) {

  /** Above this, copying a shape whole to each worker that its box touches costs too much. */
  public static final int ORDINARY_VERTICES = 1024;

  private static final int MOST_FOOTPRINT_RANGES = 128;

  public Presence(
      SpatialForm form, long homeKey, Box box, List<Fragment> fragments, KeyRanges footprint) {
    this(form, homeKey, box, fragments, footprint, false);
  }

  /** For a value of the type geometry, which may be null or invalid. */
  public static Presence onPlane(Geometry geometry, long rowId) {
    if (!(geometry instanceof Polygonal) || geometry.isEmpty() || EdgeChains.suit(geometry)) {
      return of(geometry, rowId);
    }
    Presence whole = of(geometry, rowId, Integer.MAX_VALUE, Fragmenter.EDGES_PER_FRAGMENT);
    return new Presence(whole.form, whole.homeKey, whole.box, List.of(), KeyRanges.NONE, true);
  }

  /** For a geography, or a geometry that chains suit. It may be null. */
  public static Presence of(Geometry geometry, long rowId) {
    return of(geometry, rowId, ORDINARY_VERTICES, Fragmenter.EDGES_PER_FRAGMENT);
  }

  /** With other limits. They change what a join costs, never what it finds. */
  public static Presence of(
      Geometry geometry, long rowId, int ordinaryVertices, int edgesPerFragment) {
    if (geometry == null || geometry.isEmpty()) {
      return whole(SpatialForm.PLACELESS, Grid.placelessKey(rowId), Box.EMPTY);
    }
    Box box = Box.of(geometry);
    if (geometry instanceof Point) {
      return whole(SpatialForm.POINT, Grid.key(box.minX(), box.minY(), rowId), box);
    }
    Fragment chains = geometry.getNumPoints() > ordinaryVertices ? EdgeChains.of(geometry) : null;
    if (chains == null) {
      double x = Math.clamp(box.minX() / 2 + box.maxX() / 2, box.minX(), box.maxX());
      double y = Math.clamp(box.minY() / 2 + box.maxY() / 2, box.minY(), box.maxY());
      return whole(SpatialForm.ORDINARY, Grid.key(x, y, rowId), box);
    }
    List<Fragment> fragments = Fragmenter.cut(chains, edgesPerFragment);
    KeyRanges cells = KeyRanges.of(fragments.stream().map(Fragment::cell).toList());
    long home = Grid.key(chains.coordinates()[0], chains.coordinates()[1], rowId);
    return new Presence(
        SpatialForm.GIANT, home, box, fragments, cells.coarsen(MOST_FOOTPRINT_RANGES));
  }

  private static Presence whole(SpatialForm form, long homeKey, Box box) {
    return new Presence(form, homeKey, box, List.of(), KeyRanges.NONE);
  }

  /** Whether the row is present at any of these keys. */
  public boolean isIn(KeyRanges ranges) {
    return switch (form) {
      case PLACELESS, POINT -> ranges.contains(homeKey);
      case ORDINARY -> ranges.intersects(box);
      case GIANT -> fragments.stream().anyMatch(fragment -> ranges.intersects(fragment.cell()));
    };
  }
}

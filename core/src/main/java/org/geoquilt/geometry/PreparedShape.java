package org.geoquilt.geometry;

import java.util.List;
import java.util.function.Predicate;
import org.locationtech.jts.geom.Geometry;

/**
 * A geometry made ready for tests: one {@link PreparedFragment} if it is ordinary, or those of a
 * giant's that are at hand. Immutable.
 *
 * <p>Law: with all their outlines, two shapes meet exactly when RelateNG says that they intersect.
 */
public final class PreparedShape {
  private final List<PreparedFragment> outlines;

  /** Null when there is only one outline. */
  private final PackedRTree tree;

  /** Of outlines whose cells are disjoint, in key order. */
  public PreparedShape(List<PreparedFragment> outlines) {
    this.outlines = outlines;
    tree =
        outlines.size() == 1
            ? null
            : PackedRTree.over(outlines.stream().map(outline -> outline.box).toArray(Box[]::new));
  }

  /** Of the whole geometry; null for a collection, which only RelateNG can test. */
  public static PreparedShape of(Geometry geometry) {
    Fragment whole = EdgeChains.of(geometry);
    if (whole == null) {
      return null;
    }
    boolean giant = geometry.getNumPoints() > Presence.ORDINARY_VERTICES;
    return of(
        giant ? Fragmenter.cut(whole, Fragmenter.EDGES_PER_FRAGMENT) : List.of(whole),
        Box.of(geometry));
  }

  public static PreparedShape of(List<Fragment> fragments, Box box) {
    return new PreparedShape(
        fragments.size() == 1
            ? List.of(new PreparedFragment(fragments.getFirst(), box))
            : fragments.stream().map(fragment -> new PreparedFragment(fragment, box)).toList());
  }

  public List<PreparedFragment> outlines() {
    return outlines;
  }

  public boolean isArea() {
    return !outlines.isEmpty() && outlines.getFirst().isArea;
  }

  /** The boxes of its outlines. */
  public PackedRTree boxes() {
    return tree == null ? PackedRTree.over(new Box[] {bounds()}) : tree;
  }

  Box bounds() {
    return tree == null ? outlines.getFirst().box : tree.bounds();
  }

  /** Whether the shape may have a point in the box. */
  public boolean mayTouch(Box box) {
    return any(box, outline -> true);
  }

  /** True only if all of the box is in the shape's interior. */
  public boolean encloses(Box box) {
    return any(box, outline -> outline.encloses(box));
  }

  /** Whether some of their outlines witness a shared point. */
  public boolean meets(PreparedShape other) {
    if (outlines.size() > other.outlines.size()) {
      return other.meets(this);
    }
    for (PreparedFragment mine : outlines) {
      if (other.any(mine.box, mine::meets)) {
        return true;
      }
    }
    return false;
  }

  boolean any(Box box, Predicate<PreparedFragment> test) {
    if (tree == null) {
      return outlines.getFirst().box.intersects(box) && test.test(outlines.getFirst());
    }
    return tree.any(box, leaf -> test.test(outlines.get(leaf)));
  }
}

package org.geoquilt.geometry;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.locationtech.jts.geom.Geometry;

/**
 * A prepared geometry, made ready for tests: one {@link PreparedFragment} if it is ordinary, or
 * those of a giant's that are at hand. Immutable.
 *
 * <p>Law: with all their fragments, two shapes meet exactly when RelateNG says that they intersect.
 */
public final class PreparedShape {
  private final List<PreparedFragment> fragments;

  /** Null when there is only one fragment. */
  private final PackedRTree tree;

  /** Made on first use. Threads may race to do so, with equal results. */
  private volatile EdgeTree edgeTree;

  /** Of fragments whose cells are disjoint, in key order. */
  public PreparedShape(List<PreparedFragment> fragments) {
    this.fragments = fragments;
    tree =
        fragments.size() == 1
            ? null
            : PackedRTree.over(
                fragments.stream().map(fragment -> fragment.box).toArray(Box[]::new));
  }

  /** Of any whole geometry; null unless {@linkplain EdgeChains#suit chains suit it}. */
  public static PreparedShape of(Geometry geometry) {
    return EdgeChains.suit(geometry) ? ofValid(geometry) : null;
  }

  /** The same, for a valid geometry or for a geography, whose holes go by parity. */
  public static PreparedShape ofStored(Geometry geometry) {
    return geometry.getGeometryType().equals(Geometry.TYPENAME_GEOMETRYCOLLECTION)
            || Irregularities.partsMayOverlap(geometry)
        ? null
        : ofValid(geometry);
  }

  /** The same, for one that they are known to suit. */
  public static PreparedShape ofValid(Geometry geometry) {
    Fragment whole = EdgeChains.of(geometry);
    boolean giant = geometry.getNumPoints() > Presence.ORDINARY_VERTICES;
    return of(
        giant ? Fragmenter.cut(whole, Fragmenter.EDGES_PER_FRAGMENT) : List.of(whole),
        Box.of(geometry));
  }

  /** As one fragment whatever its size, which is quick to make. Not for a collection. */
  public static PreparedShape uncut(Geometry geometry) {
    return of(List.of(EdgeChains.of(geometry)), Box.of(geometry));
  }

  public static PreparedShape of(List<Fragment> stored, Box box) {
    return new PreparedShape(
        stored.size() == 1
            ? List.of(new PreparedFragment(stored.getFirst(), box))
            : stored.stream().map(fragment -> new PreparedFragment(fragment, box)).toList());
  }

  public List<PreparedFragment> fragments() {
    return fragments;
  }

  /** About what it takes of the heap, once it has been used. */
  public long heapBytes() {
    return fragments.stream().mapToLong(each -> 512 + 14L * each.xy.length).sum();
  }

  public boolean isArea() {
    return !fragments.isEmpty() && fragments.getFirst().isArea;
  }

  /** The boxes of its fragments. */
  public PackedRTree boxes() {
    return tree == null ? PackedRTree.over(new Box[] {bounds()}) : tree;
  }

  Box bounds() {
    return tree == null ? fragments.getFirst().box : tree.bounds();
  }

  EdgeTree edgeTree() {
    EdgeTree known = edgeTree;
    if (known == null) {
      known = new EdgeTree(fragments);
      edgeTree = known;
    }
    return known;
  }

  /** True only if this is an area with one vertex of the other inside, or on its boundary. */
  boolean holdsFirstVertexOf(PreparedShape other) {
    double[] xy = other.fragments.isEmpty() ? new double[0] : other.fragments.getFirst().xy;
    return xy.length > 0 && holds(xy[0], xy[1]);
  }

  /** Visits at least the fragments whose boxes have any of the points. */
  void forEachNear(PointTree points, Consumer<PreparedFragment> visitor) {
    if (tree != null) {
      tree.search(
          0,
          fragments.size(),
          1,
          points::mayTouch,
          (leaf, _) -> visitor.accept(fragments.get(leaf)));
    } else if (fragments.getFirst().box.intersects(points.bounds())) {
      visitor.accept(fragments.getFirst());
    }
  }

  /** Whether the shape may have a point in the box. */
  public boolean mayTouch(Box box) {
    return any(box, fragment -> true);
  }

  /** Whether it is an area with the point inside. One on the boundary may go either way. */
  boolean holds(double x, double y) {
    if (tree == null) {
      PreparedFragment only = fragments.getFirst();
      return only.isArea && only.box.contains(x, y) && only.isInside(x, y);
    }
    return isArea()
        && any(new Box(x, y, x, y), each -> each.box.contains(x, y) && each.isInside(x, y));
  }

  /** True only if all of the box is in the shape's interior. */
  public boolean encloses(Box box) {
    return any(box, fragment -> fragment.encloses(box));
  }

  /** True only if no point of the box is in the shape. Unlike {@link #mayTouch}, it tests edges. */
  public boolean misses(Box box) {
    return !any(box, fragment -> !fragment.misses(box));
  }

  /** Whether some of their fragments witness a shared point. */
  public boolean meets(PreparedShape other) {
    if (fragments.size() > other.fragments.size()) {
      return other.meets(this);
    }
    for (PreparedFragment mine : fragments) {
      if (other.any(mine.box, mine::meets)) {
        return true;
      }
    }
    return false;
  }

  boolean any(Box box, Predicate<PreparedFragment> test) {
    if (tree == null) {
      return fragments.getFirst().box.intersects(box) && test.test(fragments.getFirst());
    }
    return tree.any(box, leaf -> test.test(fragments.get(leaf)));
  }
}

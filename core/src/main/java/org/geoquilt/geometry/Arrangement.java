package org.geoquilt.geometry;

import static org.locationtech.jts.geom.Location.BOUNDARY;
import static org.locationtech.jts.geom.Location.EXTERIOR;
import static org.locationtech.jts.geom.Location.INTERIOR;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.geoquilt.geometry.IndexedEdges.Edge;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.IntersectionMatrix;

/**
 * The DE-9IM matrix of two shapes, from the exact arrangement of their edges. Each edge is walked
 * from cut to cut, knowing which polygons lie on either side of it. So every face, every piece of
 * an edge and every node is located in both shapes, and no coordinate is ever rounded.
 *
 * <p>A collection is the union of its parts. A point of an area hides a line there, and a point of
 * a line hides a point.
 */
public final class Arrangement {
  /** What is known of one shape at a face, a piece or a node. */
  private static final class Label {
    boolean touchesOutside;
    boolean onRing;
    boolean onLine;

    void add(Label other) {
      touchesOutside |= other.touchesOutside;
      onRing |= other.onRing;
      onLine |= other.onLine;
    }

    int location(boolean isOddEnd) {
      return !touchesOutside
          ? INTERIOR
          : onRing || isOddEnd ? BOUNDARY : onLine ? INTERIOR : EXTERIOR;
    }
  }

  /** One shape, as seen from the piece of an edge that a walk has reached. */
  private static final class Walk {
    final IntSet onTheLeft;

    /** The polygons that are on one side only. */
    final IntSet alongside = new IntOpenHashSet(1);

    /** For each ring that runs along the piece, its polygon. */
    final IntList rings = new IntArrayList(1);

    int lines;

    Walk(IntSet onTheLeft) {
      this.onTheLeft = onTheLeft;
    }

    /** An edge of the shape starts (1) or stops (-1) running along the one that is walked. */
    void runAlong(Edge edge, int change) {
      if (edge.isOfRing()) {
        if (change > 0) {
          rings.add(edge.polygon());
        } else {
          rings.rem(edge.polygon());
        }
        IndexedEdges.toggle(alongside, edge.polygon());
      } else {
        lines += change;
      }
    }

    int left() {
      return onTheLeft.isEmpty() ? EXTERIOR : INTERIOR;
    }

    int right() {
      return onTheLeft.equals(alongside) ? EXTERIOR : INTERIOR;
    }

    /** A ring that runs into its polygon and back is still its boundary, as in PostGIS. */
    private boolean isSlit() {
      return alongside.isEmpty() && rings.containsAll(onTheLeft);
    }

    Label label() {
      Label label = new Label();
      label.touchesOutside = left() == EXTERIOR || right() == EXTERIOR || isSlit();
      label.onRing = !rings.isEmpty();
      label.onLine = lines > 0;
      return label;
    }
  }

  private record Labels(Label first, Label second) {}

  private final IndexedEdges first;
  private final IndexedEdges second;
  private final Map<ExactPoint, Labels> nodes = new TreeMap<>();
  private final IntersectionMatrix matrix = new IntersectionMatrix();

  private Arrangement(IndexedEdges first, IndexedEdges second) {
    this.first = first;
    this.second = second;
  }

  /** Relates two shapes, either of which may be empty. */
  public static IntersectionMatrix relate(IndexedEdges first, IndexedEdges second) {
    return relate(first, second, _ -> false);
  }

  /** The same, but it may stop at a matrix that suffices, whose entries may yet be too low. */
  public static IntersectionMatrix relate(
      IndexedEdges first, IndexedEdges second, Predicate<IntersectionMatrix> suffices) {
    Arrangement arrangement = new Arrangement(first, second);
    if (arrangement.walkAll(true, suffices) && arrangement.walkAll(false, suffices)) {
      arrangement.nodes.forEach(arrangement::locateNode);
    }
    arrangement.matrix.set(EXTERIOR, EXTERIOR, Dimension.A);
    return arrangement.matrix;
  }

  /**
   * Far from the other shape, an edge is left out once it could add nothing to the matrix. False if
   * it stopped early.
   */
  private boolean walkAll(boolean ofFirst, Predicate<IntersectionMatrix> suffices) {
    Box other = (ofFirst ? second : first).box;
    for (Edge edge : (ofFirst ? first : second).edges) {
      boolean isKnown =
          edge.isOfRing()
              ? outside(ofFirst, BOUNDARY) == Dimension.L
                  && outside(ofFirst, INTERIOR) == Dimension.A
              : outside(ofFirst, INTERIOR) >= Dimension.L;
      if (edge.isPoint()) {
        visit(edge, ofFirst);
      } else if (!isKnown || edge.box().intersects(other)) {
        walk(edge);
        if (suffices.test(matrix)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The dimension so far of that part of one shape which is outside the other. */
  private int outside(boolean ofFirst, int location) {
    return ofFirst ? matrix.get(location, EXTERIOR) : matrix.get(EXTERIOR, location);
  }

  /** The edges that pass through the point tell its node the rest. */
  private void visit(Edge point, boolean ofFirst) {
    Labels labels =
        new Labels(
            new Walk(first.polygonsBeside(point)).label(),
            new Walk(second.polygonsBeside(point)).label());
    (ofFirst ? labels.first : labels.second).onLine = true;
    addToNode(new ExactPoint(point.from()), labels);
  }

  private void walk(Edge edge) {
    TreeMap<ExactPoint, List<Runnable>> cuts = new TreeMap<>();
    BiConsumer<ExactPoint, Runnable> cut =
        (at, change) -> cuts.computeIfAbsent(at, _ -> new ArrayList<>()).add(change);
    Walk one = new Walk(first.polygonsBeside(edge));
    Walk other = new Walk(second.polygonsBeside(edge));
    first.search(edge.box(), near -> findCuts(edge, near, one, cut));
    second.search(edge.box(), near -> findCuts(edge, near, other, cut));
    while (cuts.size() > 1) {
      Map.Entry<ExactPoint, List<Runnable>> start = cuts.pollFirstEntry();
      start.getValue().forEach(Runnable::run);
      Labels piece = new Labels(one.label(), other.label());
      matrix.setAtLeast(one.left(), other.left(), Dimension.A);
      matrix.setAtLeast(one.right(), other.right(), Dimension.A);
      matrix.setAtLeast(piece.first.location(false), piece.second.location(false), Dimension.L);
      addToNode(start.getKey(), piece);
      addToNode(cuts.firstKey(), piece);
    }
  }

  /** Gives each place where another edge meets the walked one, and what that changes. */
  private static void findCuts(
      Edge edge, Edge other, Walk walk, BiConsumer<ExactPoint, Runnable> cut) {
    int sideOfFrom = edge.side(other.from());
    int sideOfTo = edge.side(other.to());
    if (sideOfFrom == 0 && sideOfTo == 0) {
      Coordinate from = edge.from().compareTo(other.from()) > 0 ? edge.from() : other.from();
      Coordinate to = edge.to().compareTo(other.to()) < 0 ? edge.to() : other.to();
      if (from.compareTo(to) <= 0) {
        cut.accept(new ExactPoint(from), () -> walk.runAlong(other, 1));
        cut.accept(new ExactPoint(to), () -> walk.runAlong(other, -1));
      }
    } else if (sideOfFrom != sideOfTo) {
      int atStart = other.side(edge.from());
      // What happens at the very start is in the walk's first state.
      if (atStart != 0 && atStart != other.side(edge.to())) {
        boolean crossesLeft = other.isOfRing() && (sideOfFrom > 0 || sideOfTo > 0);
        cut.accept(
            sideOfFrom == 0 || sideOfTo == 0
                ? new ExactPoint(sideOfFrom == 0 ? other.from() : other.to())
                : ExactPoint.crossing(edge.from(), edge.to(), other.from(), other.to()),
            crossesLeft ? () -> IndexedEdges.toggle(walk.onTheLeft, other.polygon()) : () -> {});
      }
    }
  }

  private void addToNode(ExactPoint place, Labels labels) {
    Labels node = nodes.computeIfAbsent(place, _ -> new Labels(new Label(), new Label()));
    node.first.add(labels.first);
    node.second.add(labels.second);
  }

  private void locateNode(ExactPoint place, Labels node) {
    matrix.setAtLeast(
        node.first.location(first.oddEnds.contains(place)),
        node.second.location(second.oddEnds.contains(place)),
        Dimension.P);
  }
}

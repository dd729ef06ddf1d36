package org.geoquilt.expression.function.spatial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.spatial.algorithm.NestedGrid;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.Puntal;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * The union of many shapes, cascaded over a {@link NestedGrid}. Overlays round their crossings, so
 * a union depends on the order of its steps. These steps follow from the shapes alone. The result
 * is therefore the same, bit for bit, whether one node takes all steps or the optimiser deals out
 * the cells.
 *
 * <p>A point or an area is united in the smallest cell that holds it, together with those
 * <em>pieces</em> of the cells below whose boxes it meets. A piece is one point, line or polygon of
 * an earlier step's result. Lines and general collections are all united in the last step, since a
 * line that was cut at a rounded crossing no longer coincides with another along the same stretch.
 */
public final class CellwiseUnion {
  /** The {@link #kind} of a shape that no cell can hold. */
  public static final long UNPLACED = -1;

  /** JTS's own order takes no account of Z, or of the sign of zero. */
  private static final Comparator<Geometry> ORDER =
      Comparator.<Geometry>naturalOrder()
          .thenComparing((a, b) -> ValueOrder.compare(Type.GEOMETRY, a, b));

  private record Place(double column, double row) {
    static Place of(Geometry shape, int level) {
      Box box = Box.of(shape);
      return new Place(NestedGrid.index(box.minX(), level), NestedGrid.index(box.minY(), level));
    }
  }

  private record Contents(List<Geometry> shapes, List<Geometry> pieces) {
    Contents() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private CellwiseUnion() {}

  /** Whether these shapes are united so: they are many, of one {@link #kind}, and have a place. */
  static boolean suits(List<Geometry> shapes) {
    if (shapes.size() < Overlays.MANY_SHAPES || shapes.stream().allMatch(Geometry::isEmpty)) {
      return false;
    }
    long first = kind(shapes.getFirst());
    return first != UNPLACED && shapes.stream().allMatch(shape -> kind(shape) == first);
  }

  /**
   * Returns a code of the SRID and dimensions, if all vertices lie in the shape's box, in range.
   */
  static long kind(Geometry shape) {
    Box box = Box.of(shape);
    for (Geometry part : Geodesy.simpleParts(shape)) {
      for (CoordinateSequence path : Geodesy.paths(part)) {
        for (int i = 0; i < path.size(); i++) {
          if (!box.contains(path.getX(i), path.getY(i))) {
            return UNPLACED;
          }
        }
      }
    }
    return shape.isEmpty() || box.magnitude() < NestedGrid.RANGE
        ? Integer.toUnsignedLong(shape.getSRID()) << 2 | Dimensions.of(shape).ordinal()
        : UNPLACED;
  }

  /** Whether a shape is united in its cell, and need not wait for the last step. */
  static boolean isUnitedInCell(Geometry shape) {
    return (shape instanceof Polygonal || shape instanceof Puntal) && !shape.isEmpty();
  }

  /**
   * Takes all steps that some shapes call for, and returns the pieces. The given pieces must come
   * from smaller cells than any that holds one of the shapes.
   */
  static List<Geometry> unite(List<Geometry> shapes, List<Geometry> earlier) {
    List<Geometry> pieces = new ArrayList<>(where(earlier, Geometry::isEmpty));
    pieces.addAll(
        inCells(
            where(shapes, CellwiseUnion::isUnitedInCell),
            where(earlier, piece -> !piece.isEmpty())));
    return step(where(shapes, shape -> !isUnitedInCell(shape) && !shape.isEmpty()), pieces);
  }

  private static List<Geometry> inCells(List<Geometry> shapes, List<Geometry> earlier) {
    if (shapes.isEmpty() || (shapes.size() == 1 && earlier.isEmpty())) {
      return step(shapes, earlier);
    }
    Box all =
        Stream.concat(shapes.stream(), earlier.stream()).map(Box::of).reduce(Box.EMPTY, Box::union);
    int below = NestedGrid.levelHolding(all) - 1;
    if (below < NestedGrid.LOWEST_LEVEL) {
      return step(shapes, earlier);
    }
    Map<Place, Contents> cells = new HashMap<>();
    List<Geometry> crossing = new ArrayList<>();
    for (Geometry shape : shapes) {
      (NestedGrid.fitsCell(Box.of(shape), below)
              ? cells.computeIfAbsent(Place.of(shape, below), _ -> new Contents()).shapes
              : crossing)
          .add(shape);
    }
    List<Geometry> pieces = new ArrayList<>();
    for (Geometry piece : earlier) {
      Contents cell = cells.get(Place.of(piece, below));
      (cell != null && NestedGrid.fitsCell(Box.of(piece), below) ? cell.pieces : pieces).add(piece);
    }
    cells.values().forEach(cell -> pieces.addAll(inCells(cell.shapes, cell.pieces)));
    return step(crossing, pieces);
  }

  /** If all that is united collapses, an empty piece is left, so that there always is one. */
  private static List<Geometry> step(List<Geometry> shapes, List<Geometry> earlier) {
    if (shapes.isEmpty()) {
      return earlier;
    }
    Predicate<Geometry> isMet = earlier.isEmpty() ? _ -> false : meetingAny(shapes);
    List<Geometry> pieces = new ArrayList<>();
    List<Geometry> united = new ArrayList<>(shapes);
    earlier.forEach(piece -> (isMet.test(piece) ? united : pieces).add(piece));
    united.sort(ORDER);
    Geometry union = overlaid(united);
    pieces.addAll(union.isEmpty() ? List.of(union) : Geodesy.simpleParts(union));
    return pieces;
  }

  private static Geometry overlaid(List<Geometry> shapes) {
    if (shapes.size() == 1 && shapes.getFirst() instanceof Point point) {
      return point;
    }
    return (Geometry)
        DimensionRule.KEEP_Z.apply(
            new Arguments(List.of(Type.GEOMETRY_ARRAY), new Object[] {shapes}),
            row -> Overlays.partOfUnion(row.array(0).stream().map(Geometry.class::cast).toList()));
  }

  /** Returns the test of whether a piece's box meets that of one of some shapes. */
  static Predicate<Geometry> meetingAny(List<Geometry> shapes) {
    STRtree boxes = new STRtree();
    shapes.forEach(shape -> boxes.insert(shape.getEnvelopeInternal(), shape));
    return piece -> !boxes.query(piece.getEnvelopeInternal()).isEmpty();
  }

  /** Returns the union that has these pieces, of which there is at least one. */
  static Geometry assemble(List<Geometry> pieces) {
    List<Geometry> parts = where(pieces, piece -> !piece.isEmpty());
    Dimensions kept =
        Dimensions.of(parts.stream().allMatch(part -> Dimensions.of(part).hasZ()), false);
    return pieces
        .getFirst()
        .getFactory()
        .buildGeometry(
            parts.stream()
                .map(part -> Dimensions.of(part) == kept ? part : kept.force(part))
                .sorted(ORDER)
                .toList());
  }

  private static List<Geometry> where(List<Geometry> shapes, Predicate<Geometry> test) {
    return shapes.stream().filter(test).toList();
  }
}

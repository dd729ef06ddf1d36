package org.geoquilt.peers;

import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.util.LinearComponentExtracter;

/** What makes a shape odd, in the words of {@link KnownDifferences}. */
final class ShapeTraits {
  private ShapeTraits() {}

  static Geometry withoutEmptyParts(Geometry shape) {
    return hasEmptyPart(shape)
        ? GeometryType.of(shape).collect(shape.getFactory(), Geodesy.simpleParts(shape))
        : shape;
  }

  static boolean hasEmptyPart(Geometry shape) {
    return !shape.isEmpty() && Geometries.parts(shape).stream().anyMatch(Geometry::isEmpty);
  }

  static boolean isCollection(Geometry shape) {
    return GeometryType.of(shape) == GeometryType.GEOMETRYCOLLECTION;
  }

  static boolean isOnePlace(Geometry shape) {
    return shape.getNumPoints() > 1 && shape.getEnvelopeInternal().getDiameter() == 0;
  }

  static boolean hasTwoHeightsAtOnePlace(Geometry shape) {
    List<Coordinate> all = List.of(shape.getCoordinates());
    return all.stream()
        .anyMatch(
            one -> all.stream().anyMatch(other -> one.equals2D(other) && !one.equals3D(other)));
  }

  static boolean hasVertexOn(List<Geometry> pair) {
    Geometry first = Dimensions.XY.force(pair.getFirst());
    return first
        .getFactory()
        .createMultiPointFromCoords(first.getCoordinates())
        .intersects(linework(List.of(pair.getLast())));
  }

  static Geometry linework(List<Geometry> shapes) {
    Geometry all = shapes.getFirst().getFactory().buildGeometry(shapes);
    return LinearComponentExtracter.getGeometry(Dimensions.XY.force(all), true);
  }

  static boolean hasMixedParts(Geometry shape) {
    return Geodesy.simpleParts(shape).stream()
        .anyMatch(part -> part.getDimension() != shape.getDimension());
  }

  static Geometry withoutPointsOnLines(Geometry shape) {
    Geometry lines = linework(List.of(shape));
    return GeometryType.GEOMETRYCOLLECTION.collect(
        shape.getFactory(),
        Geodesy.simpleParts(Dimensions.XY.force(shape)).stream()
            .filter(part -> !(part instanceof Point && part.isWithinDistance(lines, 1e-9)))
            .toList());
  }
}

package org.geoquilt.data.type;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.CoordinateSequenceFactory;
import org.locationtech.jts.geom.Coordinates;
import org.locationtech.jts.geom.impl.CoordinateArraySequence;
import org.locationtech.jts.geom.impl.PackedCoordinateSequence;

/**
 * A packed coordinate sequence: interleaved ordinates, with zero made canonical where JTS reads
 * them. To JTS, a {@link Coordinate} at -0 equals one at 0 but has another hash, so every map of
 * nodes would take them for two places.
 *
 * <p>Law: no {@code Coordinate} of a shape from {@link Geometries#factory} has an X or a Y of -0.
 * The ordinates themselves keep their bits, so what is stored and printed is what was given.
 */
sealed class PackedVertices extends PackedCoordinateSequence.Double {
  /** Keeps the law for the shapes that JTS computes. */
  static final CoordinateSequenceFactory FACTORY = new CanonicalFactory();

  private static final long serialVersionUID = 1;

  PackedVertices(double[] ordinates, int dimension, int measures) {
    super(ordinates, dimension, measures);
  }

  @Override
  public Coordinate getCoordinateInternal(int vertex) {
    return clearSignsOfZero(super.getCoordinateInternal(vertex));
  }

  /** Fills only the ordinates that the target has, where JTS's own would fail. */
  @Override
  public void getCoordinate(int vertex, Coordinate target) {
    target.x = getX(vertex) + 0.0;
    target.y = getY(vertex) + 0.0;
    if (hasZ() && Coordinates.hasZ(target)) {
      target.setZ(getZ(vertex));
    }
    if (hasM() && Coordinates.measures(target) > 0) {
      target.setM(getM(vertex));
    }
  }

  @Override
  public PackedVertices copy() {
    return new PackedVertices(getRawCoordinates().clone(), dimension, measures);
  }

  private static Coordinate clearSignsOfZero(Coordinate vertex) {
    vertex.x += 0.0;
    vertex.y += 0.0;
    return vertex;
  }

  /**
   * The vertices of a line of one point, which JTS does not allow. It is given that point twice, as
   * PostGIS gives it to GEOS. Whatever shows or counts vertices asks {@link Geometries#asWritten}.
   */
  static final class Lone extends PackedVertices {
    private static final long serialVersionUID = 1;

    Lone(double[] vertex, int measures) {
      super(Doubles.concat(vertex, vertex), vertex.length, measures);
    }

    PackedVertices once() {
      return new PackedVertices(Arrays.copyOf(getRawCoordinates(), dimension), dimension, measures);
    }

    @Override
    public Lone copy() {
      return new Lone(once().getRawCoordinates(), measures);
    }
  }

  private static final class CanonicalFactory implements CoordinateSequenceFactory {
    @Override
    public CoordinateSequence create(Coordinate[] vertices) {
      for (int i = 0; vertices != null && i < vertices.length; i++) {
        if (vertices[i].x == 0 || vertices[i].y == 0) {
          clearSignsOfZero(vertices[i]);
        }
      }
      return new CoordinateArraySequence(vertices);
    }

    @Override
    public CoordinateSequence create(CoordinateSequence vertices) {
      return vertices.copy();
    }

    @Override
    public CoordinateSequence create(int size, int dimension) {
      return create(size, Math.clamp(dimension, 2, 3), 0);
    }

    @Override
    public CoordinateSequence create(int size, int dimension, int measures) {
      double[] ordinates = new double[size * dimension];
      for (int at = 0; at < ordinates.length; at++) {
        ordinates[at] = at % dimension < 2 ? 0 : java.lang.Double.NaN;
      }
      return new PackedVertices(ordinates, dimension, measures);
    }
  }
}

package org.geoquilt.crs;

import static org.geoquilt.crs.operation.CoordinateOperation.failed;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import org.geoquilt.crs.ReferenceSystem.Kind;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/**
 * The way from one reference system to another. All the looking up is done when it is made, so a
 * point costs only arithmetic and allocates nothing. Threads may share it.
 *
 * <p>What cannot be computed as PROJ does is refused with 0A000:
 *
 * <ul>
 *   <li>rare projections, such as van der Grinten's or the orthographic one, and any parameter that
 *       would be ignored;
 *   <li>heights in a system with a vertical datum, and a geocentric system together with another
 *       datum;
 *   <li>two datums between which the tables have no shift, and for which the caller can go through
 *       4326;
 *   <li>an SRID with a datum of its own, paired with a text.
 * </ul>
 */
public final class Transformation {
  private static final int MAX_CACHED = 512;
  private static final Cache<List<Object>, Transformation> CACHE =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED).build();

  private final ShiftChoice choice;
  private final boolean geocentric;

  /** Whether Z would need a model of the geoid or a shift in three dimensions. */
  private final boolean refusesHeights;

  private Transformation(ReferenceSystem source, ReferenceSystem target) {
    List<Kind> kinds = List.of(source.kind, target.kind);
    boolean sameDatum = source.datum() == target.datum();
    geocentric = kinds.contains(Kind.GEOCENTRIC);
    if (geocentric && (!sameDatum || kinds.contains(Kind.COMPOUND))) {
      throw SqlException.unsupported("a geocentric system together with another datum");
    }
    if (!kinds.contains(Kind.HORIZONTAL) && !sameDatum) {
      throw SqlException.unsupported(
          "a change of datum between two systems that have heights",
          "Use a two-dimensional system at one end.");
    }
    refusesHeights =
        kinds.contains(Kind.COMPOUND) || (kinds.contains(Kind.ELLIPSOIDAL) && !sameDatum);
    choice = new ShiftChoice(source, target);
  }

  /** Each end is an SRID as a number, or a text for {@link ReferenceSystem#of(String)}. */
  public static Transformation between(Object source, Object target) {
    List<Object> ends = List.of(source, target);
    Transformation transformation = CACHE.getIfPresent(ends);
    if (transformation == null) {
      transformation =
          new Transformation(
              ReferenceSystem.of(source.toString()), ReferenceSystem.of(target.toString()));
      CACHE.put(ends, transformation);
    }
    return transformation;
  }

  /** Moves {@code {x, y, z}} in place. Z changes only from or to a geocentric system. */
  public void apply(double[] point) {
    double z = point[2];
    if (!tryApply(point)) {
      throw ProjParameters.invalid("a point lies outside the projection's domain");
    }
    if (!geocentric) {
      point[2] = z;
    }
  }

  /** Like {@link #apply(double[])}, but returns false for a point outside the domain. */
  boolean tryApply(double[] point) {
    choice.apply(point);
    return !failed(point);
  }

  boolean isGeocentric() {
    return geocentric;
  }

  /** Whether one datum shift serves everywhere. */
  boolean isContinuous() {
    return choice.isSingle();
  }

  public Geometry apply(Geometry shape, int srid) {
    boolean hasZ = Dimensions.of(shape).hasZ();
    if (hasZ && refusesHeights) {
      throw SqlException.unsupported(
          "a transformation of heights", "Use ST_Force2D, or two-dimensional systems.");
    }
    double[] point = new double[3];
    int ordinates = hasZ ? 3 : 2;
    return Geometries.move(
        shape,
        srid,
        vertex -> {
          point[2] = 0;
          System.arraycopy(vertex, 0, point, 0, ordinates);
          apply(point);
          System.arraycopy(point, 0, vertex, 0, ordinates);
        });
  }
}

package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.Transformation;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.LastValueCache;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeocentricBox;
import org.locationtech.jts.geom.Geometry;

/**
 * Reprojection: moves shapes between reference systems. One instance keeps its latest
 * transformation, for one thread.
 */
public final class ShapeTransformer {
  private static final String LON_LAT = "+proj=longlat +datum=WGS84";
  private static final String IN_METRES = " +datum=WGS84 +units=m";

  /** SRIDs that are not built in, each followed by its definition. */
  private List<?> added = List.of();

  private final LastValueCache<List<Object>, Transformation> transformation =
      new LastValueCache<>(
          ends -> Transformation.between(definition(ends.getFirst()), definition(ends.getLast())));
  private final LastValueCache<Integer, String> projText =
      new LastValueCache<>(
          srid -> definition(srid) instanceof String text ? text : CrsTables.projText(srid));

  /**
   * A planar function of the first few arguments, which are geographies. As in PostGIS, it works in
   * a projection that suits their extent.
   */
  public static BoxedCall.Body inMetres(
      int shapeCount, BiFunction<List<Geometry>, Arguments, Geometry> function) {
    ShapeTransformer there = new ShapeTransformer();
    ShapeTransformer back = new ShapeTransformer();
    return row -> {
      List<Geometry> shapes = ShapeChecks.shapes(List.of(row.values()).subList(0, shapeCount));
      String plane =
          suitablePlane(
              new GeocentricBox(row.shape(0).getFactory().buildGeometry(shapes)).roughExtent());
      Geometry result =
          function.apply(
              shapes.stream().map(shape -> there.project(shape, LON_LAT, plane, 0)).toList(), row);
      return Geometries.toGeography(back.project(result, plane, LON_LAT, row.shape(0).getSRID()));
    };
  }

  public Geometry transform(Arguments row) {
    Geometry shape = row.shape(0);
    Transformation way = way(shape.getSRID(), row);
    return way == null ? shape : way.apply(shape, targetSrid(row));
  }

  /** The same, where the second argument is a constant that lists the added systems. */
  public Geometry transformWithSystems(Arguments row) {
    return transform(takeSystems(row));
  }

  public Vector transformAllWithSystems(PointColumn points, Arguments constants) {
    return transformAll(points, takeSystems(constants));
  }

  private Arguments takeSystems(Arguments row) {
    List<Type> types = new ArrayList<>(row.types());
    List<Object> values = new ArrayList<>(Arrays.asList(row.values()));
    types.remove(1);
    added = (List<?>) values.remove(1);
    return new Arguments(types, values.toArray());
  }

  private Object definition(Object system) {
    return system instanceof Integer srid ? AddedDefinitions.definitionAmong(added, srid) : system;
  }

  /** The same for a column of points. */
  public Vector transformAll(PointColumn points, Arguments constants) {
    Transformation way = way(points.srid(), constants);
    return way == null
        ? PointKernels.vector(points.x(), points.y(), points.srid())
        : PointKernels.move(points, targetSrid(constants), way::apply);
  }

  /**
   * Null if nothing moves. As in PostGIS, an SRID that is paired with a text stands for its {@code
   * proj4text}.
   */
  private Transformation way(int source, Arguments row) {
    if (row.size() == 2 && source == 0) {
      throw Arguments.invalid("ST_Transform: Input geometry has unknown (0) SRID");
    }
    if (row.get(row.size() - 1) instanceof String target) {
      return transformation.of(List.of(row.size() == 2 ? projText.of(source) : row.get(1), target));
    }
    int target = targetSrid(row);
    if (row.size() == 3) {
      return transformation.of(List.of(row.get(1), projText.of(target)));
    }
    return target == source ? null : transformation.of(List.of(source, target));
  }

  private static int targetSrid(Arguments row) {
    return row.get(row.size() - 1) instanceof Long srid ? srid.intValue() : 0;
  }

  private Geometry project(Geometry shape, Object from, Object to, int srid) {
    return transformation.of(List.of(from, to)).apply(shape, srid);
  }

  /** A polar plane, a UTM zone, an equal-area zone 30 degrees high, or else Mercator's. */
  private static String suitablePlane(Box box) {
    double x = (box.minX() + box.maxX()) / 2;
    double y = (box.minY() + box.maxY()) / 2;
    double width = box.maxX() - box.minX();
    double height = box.maxY() - box.minY();
    if (Math.abs(y) > 70 && height < 45) {
      return (y > 0 ? "+proj=laea +lat_0=90 +lon_0=-40" : "+proj=laea +lat_0=-90 +lon_0=0")
          + IN_METRES;
    }

    if (width < 6) {
      return "+proj=utm +zone="
          + Math.min(60, (int) ((x + 180) / 6) + 1)
          + (y < 0 ? " +south" : "")
          + IN_METRES;
    }
    double latitude = Math.floor(y / 30) * 30 + 15;
    double zoneWidth = Math.abs(latitude) < 30 ? 30 : Math.abs(latitude) < 60 ? 45 : 90;
    return height < 25 && width < zoneWidth
        ? "+proj=laea +lat_0="
            + latitude
            + " +lon_0="
            + (Math.floor(x / zoneWidth) + 0.5) * zoneWidth
            + IN_METRES
        : "+proj=merc" + IN_METRES;
  }
}

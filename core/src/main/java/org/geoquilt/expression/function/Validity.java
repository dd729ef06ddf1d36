package org.geoquilt.expression.function;

import java.util.List;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/** Why a shape is invalid, and where, in the words of PostGIS's {@code ST_IsValidReason}. */
public final class Validity {
  private Validity() {}

  public static String describe(Geometry shape) {
    TopologyValidationError error = new IsValidOp(shape).getValidationError();
    if (error == null) {
      return "Valid Geometry";
    }
    String place = WktWriter.iso(location(error), WktWriter.DEFAULT_DECIMALS);
    return reason(error) + place.replaceFirst(".*\\((.*)\\)", "[$1]");
  }

  public static Point location(TopologyValidationError error) {
    Coordinate at = error.getCoordinate();
    return Geometries.factory(0)
        .createPoint(
            Geometries.vertices(List.of(at), Dimensions.of(!Double.isNaN(at.getZ()), false)));
  }

  /** In the words of GEOS. */
  public static String reason(TopologyValidationError error) {
    return error.getMessage().replace("distinct ", "");
  }
}

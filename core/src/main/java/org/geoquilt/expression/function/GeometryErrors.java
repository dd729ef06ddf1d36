package org.geoquilt.expression.function;

import java.util.List;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/**
 * Error translation for JTS: what it throws becomes an error that names the cause in the client's
 * terms. Its algorithms assume valid shapes and do not check, so that is looked at only afterwards.
 */
final class GeometryErrors {
  private GeometryErrors() {}

  /** Whether this is a failure of an algorithm, and not the end of the query. */
  static boolean isFromLibrary(Throwable failure) {
    return failure.getClass().getPackageName().startsWith("org.locationtech.jts")
        || failure instanceof IllegalArgumentException
        || failure instanceof IllegalStateException
        || failure instanceof IndexOutOfBoundsException
        || failure instanceof NullPointerException
        || failure instanceof NegativeArraySizeException
        || failure instanceof ClassCastException
        || failure instanceof StackOverflowError;
  }

  static SqlException explain(String function, List<Geometry> shapes, Throwable failure) {
    String name = function.replace(FunctionRegistry.allOf(""), "");
    for (Geometry shape : shapes) {
      if (!shape.isValid()) {
        return new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "%s cannot work with an invalid %s: %s"
                .formatted(name, GeometryType.of(shape).title(), Validity.describe(shape)),
            "Repair it with ST_MakeValid.",
            failure);
      }
    }
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        name + " could not be computed for these shapes",
        "Rounding may be the cause, or a number that is extreme. ST_ReducePrecision may help.",
        failure);
  }
}

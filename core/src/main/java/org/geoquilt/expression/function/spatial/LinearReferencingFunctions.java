package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;

import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.LinearReferencing;
import org.geoquilt.expression.function.spatial.algorithm.PreparedPair;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;

/** Functions that go between places on a line and fractions of its length. */
public final class LinearReferencingFunctions {
  private LinearReferencingFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_lineinterpolatepoint", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY,
            AS_FIRST.on(row -> new LinearReferencing(row.shape(0)).points(fraction(row, 1), 1)));
    registry
        .define("st_lineinterpolatepoints", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY,
            AS_FIRST.on(
                row -> {
                  double step = fraction(row, 1);
                  return new LinearReferencing(row.shape(0))
                      .points(step, step == 0 ? 1 : (long) (1 / step));
                }));
    registry
        .define("st_linesubstring", GEOMETRY, DOUBLE, DOUBLE)
        .returns(
            GEOMETRY,
            row -> LinearReferencing.substring(row.shape(0), fraction(row, 1), fraction(row, 2)));
    registry
        .define("st_linelocatepoint", GEOMETRY, GEOMETRY)
        .remembers(
            DOUBLE,
            PreparedPair.bodies(
                (_, row) ->
                    new LinearReferencing(row.shape(0)).locate(ShapeChecks.point(row.shape(1)))));
  }

  private static double fraction(Arguments row, int argument) {
    if (!(row.real(argument) >= 0 && row.real(argument) <= 1)) {
      throw Arguments.invalid("a fraction of a line must be within [0,1]");
    }
    return row.real(argument);
  }
}

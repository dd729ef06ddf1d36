package org.geoquilt.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.expression.function.SpatialSignature;
import org.junit.jupiter.api.Test;

/**
 * Every spatial function on arguments for which PostGIS is no guide: whatever it answers, it must
 * end, and any error must be Geoquilt's own.
 */
class ShapeFailuresTest {
  private static final String NAN = "000000000000F87F";
  private static final String INFINITY = "000000000000F07F";
  private static final String ZERO = "0000000000000000";
  private static final String ONE = "000000000000F03F";

  private static final List<String> SHAPES =
      List.of(
          "* POINT(1 1)",
          "* LINESTRING Z (0 0 1,2 3 2,4 0 3)",
          "* POLYGON((0 0,4 3,4 0,0 3,0 0))",
          "POLYGON((0 0,5 0,5 5,0 0),(6 6,7 6,7 7,6 6))",
          "MULTIPOINT(0 0,1e-300 0,0 1e-300,1e-300 1e-300)",
          "POLYGON((-1e308 -1e308,1e308 -1e308,0 1e308,-1e308 -1e308))",
          "LINESTRING(-1e308 0,1e308 1)",
          "0101000000" + NAN + ONE,
          "0101000000" + INFINITY + ONE,
          "010200000003000000" + ZERO + ZERO + NAN + NAN + ONE + ONE,
          "01030000000100000004000000" + ZERO + ZERO + ONE + ZERO + INFINITY + ONE + ZERO + ZERO,
          "01030000000100000004000000" + ZERO + ZERO + ONE + ZERO + NAN + ONE + ZERO + ZERO);

  private static final List<String> REALS =
      List.of("0.5", "NaN", "Infinity", "-Infinity", "1e308", "1e-300", "-1e308");
  private static final List<String> INTEGERS = List.of("5", "2147483647", "-2147483648");

  @Test
  void noLibraryExceptionReachesAClient() {
    SweepArguments arguments = new SweepArguments(SHAPES, REALS, INTEGERS);
    List<String> unexplained = new ArrayList<>();
    for (SpatialSignature signature : SpatialSignature.all()) {
      for (SweepCall call : arguments.calls(signature)) {
        Answer answer = call.evaluate();
        if ("XX000".equals(answer.state())) {
          unexplained.add(call.sql() + ": " + answer.text());
        }
      }
    }
    assertThat(unexplained).isEmpty();
  }
}

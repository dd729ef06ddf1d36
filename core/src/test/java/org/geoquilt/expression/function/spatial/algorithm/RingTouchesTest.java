package org.geoquilt.expression.function.spatial.algorithm;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

class RingTouchesTest {
  /** Its hole touches the middle of its eastern edge. */
  private static final String HOLED = "POLYGON((0 0,10 0,10 10,0 10,0 0),(10 5,5 4,5 6,10 5))";

  private static final String NEIGHBOUR = "POLYGON((10 3,10 7,14 5,10 3))";

  private static Object value(String function, String first, String second) {
    return ((Expr.Constant) Expressions.call(function, shape(first), shape(second))).value();
  }

  private static Expr shape(String text) {
    return new Expr.Constant(TextFormat.parse(Type.GEOMETRY, text), Type.GEOMETRY);
  }

  @Test
  void aNeighbourAlongAnEdgeThatAHoleTouchesOnlyTouches() {
    assertThat(value("st_relate", HOLED, NEIGHBOUR)).isEqualTo("FF2F11212");
    assertThat(value("st_touches", HOLED, NEIGHBOUR)).isEqualTo(1L);
    assertThat(value("st_touches", NEIGHBOUR, HOLED)).isEqualTo(1L);
    assertThat(value("st_overlaps", HOLED, NEIGHBOUR)).isEqualTo(0L);
  }
}

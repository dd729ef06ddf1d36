package org.geoquilt.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DATE;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.SMALLINT;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TIMESTAMPTZ;
import static org.geoquilt.data.type.Type.UNKNOWN;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.expression.Expressions.number;

import java.math.BigDecimal;
import java.util.List;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

/** The rules of typing. The peer tests compare each function's values with PostGIS's. */
class ExpressionsTest {
  @Test
  void overloadsResolveAsInPostgreSql() {
    assertThat(call("+", column(SMALLINT), number("1")).type()).isEqualTo(INTEGER);
    assertThat(call("*", column(INTEGER), number("1.0")).type()).isEqualTo(NUMERIC);
    assertThat(call("*", column(REAL), number("1.0")).type()).isEqualTo(DOUBLE);
    assertThat(call("round", column(INTEGER)).type()).isEqualTo(DOUBLE);
    assertThat(call("date_trunc", literal("month"), column(DATE)).type()).isEqualTo(TIMESTAMPTZ);
    assertThat(call("st_buffer", column(GEOGRAPHY), number("5")).type()).isEqualTo(GEOGRAPHY);
    assertThatThrownBy(() -> call("round", column(DOUBLE), number("2")))
        .hasMessage("function round(double precision, integer) does not exist");
    assertThatThrownBy(() -> call("=", column(TEXT), number("1")))
        .hasMessage("operator does not exist: text = integer");
  }

  @Test
  void aColumnComparedWithAConstantStaysVisibleToPruning() {
    Expr day = call("+", Expressions.cast(literal("1970-01-02"), DATE), number("120"));
    assertThat(call("<", column(DATE), day))
        .isEqualTo(
            new Expr.Call("<", List.of(column(DATE), new Expr.Constant(121L, DATE)), BOOLEAN));
    assertThat(((Expr.Call) call("=", column(SMALLINT), number("70000"))).arguments())
        .startsWith(column(SMALLINT));
  }

  @Test
  void constantsFoldUnlessTheyFailOrVary() {
    assertThat(call("/", number("1"), number("3.0")))
        .isEqualTo(new Expr.Constant(new BigDecimal("0.33333333333333333333"), NUMERIC));
    assertThat(call("/", number("1"), number("0"))).isInstanceOf(Expr.Call.class);
    assertThat(call("random")).isInstanceOf(Expr.Call.class);
    assertThatThrownBy(() -> call("+", column(INTEGER), literal("one")))
        .hasMessageContaining("invalid input syntax");
  }

  @Test
  void constantShapesThatDifferOnlyInSridAreDifferent() {
    assertThat(Expressions.cast(literal("SRID=4326;POINT(1 2)"), GEOMETRY))
        .isNotEqualTo(Expressions.cast(literal("POINT(1 2)"), GEOMETRY));
  }

  @Test
  void aRepeatedArgumentIsIndexedOnEitherSideWithTheSameAnswers() {
    Expr square = Expressions.cast(literal("POLYGON((0 0,2 0,2 2,0 2,0 0))"), GEOMETRY);
    Vector points =
        Vector.of(
            GEOMETRY,
            Geometries.point(5, 5, 0),
            Geometries.point(1, 1, 0),
            Geometries.point(2, 1, 0),
            null);
    Batch batch = new Batch(4, List.of(points));
    assertThat(
            ExpressionCompiler.compile(call("st_contains", square, column(GEOMETRY))).select(batch))
        .containsExactly(1);
    assertThat(
            ExpressionCompiler.compile(call("st_coveredby", column(GEOMETRY), square))
                .select(batch))
        .containsExactly(1, 2);
    assertThat(
            ExpressionCompiler.compile(call("st_containsproperly", column(GEOMETRY), square))
                .select(batch))
        .isEmpty();
  }

  @Test
  void whatWouldBeWrongIsRefused() {
    Expr bonne =
        call(
            "st_transform",
            Expressions.cast(literal("SRID=4326;POINT(-100 40)"), GEOMETRY),
            number("54024"));
    assertThatThrownBy(() -> ExpressionCompiler.compile(bonne).evaluate(new Batch(1, List.of())))
        .hasMessageEndingWith("is not supported");
    assertThatThrownBy(() -> call("st_voronoilines", column(GEOMETRY)))
        .hasMessageEndingWith("is not supported");
  }

  /** Lesotho's border, as Natural Earth draws it. JTS alone leaves a hole in its buffer. */
  @Test
  void aBufferHoldsItsShape() {
    Expr border =
        Expressions.cast(
            literal(
                """
                LINESTRING(26.999 -29.876,27.749 -30.645,28.107 -30.546,28.291 -30.226,
                  28.848 -30.07,29.018 -29.744,29.325 -29.257,28.978 -28.956,28.542 -28.648,
                  28.074 -28.851,27.533 -29.243,26.999 -29.876)
                """),
            GEOMETRY);
    assertThat(call("st_covers", call("st_buffer", border, number("2")), border))
        .isEqualTo(Expr.TRUE);
  }

  @Test
  void aSignatureThatOnlyPostgisHasIsNotSupported() {
    Expr shape = column(GEOMETRY);
    assertThatThrownBy(() -> call("st_relate", shape, shape, number("2")))
        .hasMessage("the function st_relate(geometry, geometry, integer) is not supported");
    assertThatThrownBy(() -> call("st_offsetcurve", shape, number("1"), literal("join=mitre")))
        .hasMessageEndingWith("(geometry, double precision, text) is not supported");
    assertThatThrownBy(() -> call("st_subdivide[]", shape, number("8"), number("0.1")))
        .hasMessageStartingWith("the function st_subdivide(");
    assertThatThrownBy(() -> call("st_relate", shape, shape, column(DATE)))
        .hasMessage("function st_relate(geometry, geometry, date) does not exist");
  }

  private static Expr column(Type type) {
    return new Expr.Input(0, type);
  }

  private static Expr literal(String text) {
    return new Expr.Constant(text, UNKNOWN);
  }
}

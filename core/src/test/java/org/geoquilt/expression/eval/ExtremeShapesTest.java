package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PreparedShape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;

/** Shapes that are vast, infinite or collapsed, and buffers far wider than a line's bends. */
class ExtremeShapesTest {
  @ParameterizedTest
  @ValueSource(doubles = {1e120, 1e200, 1e308, Double.POSITIVE_INFINITY})
  void aWindowWithFarSidesActsAsItsNearOnesSay(double far) {
    for (Geometry window : List.of(box(5, 5, far, far), box(-far, 5, far, 7))) {
      for (int x = 5; x < 9; x++) {
        for (int y = 5; y < 7; y++) {
          assertThat(ask("st_contains", window, box(x, y, x + 1, y + 1))).isEqualTo(1L);
        }
        assertThat(ask("st_distance", window, box(x, 3, x + 1, 4))).isEqualTo(1.0);
        assertThat(ask("st_distance", shape("POINT(" + x + " 2)"), window)).isEqualTo(3.0);
      }
    }
  }

  @Test
  void theDistanceToAVastSlantingLineIsMeasured() {
    Geometry line = shape("LINESTRING(-1e200 -1e200,1e200 1e200)");
    assertThat(ask("st_distance", line, shape("POINT(2 0)"))).isEqualTo(Math.sqrt(2));
    assertThat(ask("st_distance", line, box(3, 0, 4, 1))).isEqualTo(Math.sqrt(2));
  }

  @Test
  void aPolygonThatIsCollapsedCoversItsRing() {
    assertThat(ask("st_covers", box(5, 2, 5, 9), shape("POINT(5 4)"))).isEqualTo(1L);
    assertThat(ask("st_coveredby", shape("POINT(5 4)"), box(5, 2, 5, 9))).isEqualTo(1L);
    assertThat(ask("st_contains", box(5, 2, 5, 9), shape("POINT(5 4)"))).isEqualTo(0L);
  }

  /** To the functions it is a point, and to a search it would be a boundary. */
  @Test
  void oneThatIsCollapsedToAPointIsLeftToTheFunctions() {
    assertThat(PreparedShape.of(box(5, 2, 5, 2))).isNull();
  }

  /** The areas are PostGIS's; for the mitred loop, of the polygon that it bounds. */
  @ParameterizedTest
  @CsvSource({
    "line, 100, endcap=flat, 35200",
    "line, 1000, endcap=flat join=mitre, 1271826",
    "line, 1000, endcap=square, 4240047",
    "line, 1000, join=mitre, 3437669",
    "line, 1000, join=bevel, 3428144",
    "line, 100, side=left, 21597",
    "line, 10000, side=right, 1150699",
    "line, -1000, side=left join=bevel, 476599",
    "line, 1000, quad_segs=2, 3226127",
    "area, 1000, quad_segs=2, 4847868",
    "loop, 1000, join=mitre, 11669234",
    "loop, 1000, join=bevel, 3582717",
    "area, 1000, join=mitre, 11669234",
  })
  void aWideBufferOfAJaggedShapeIsWithinItsTolerance(
      String kind, double distance, String style, double area) {
    CoordinateList path = new CoordinateList();
    for (int k = 1; k <= 150; k++) {
      path.add(
          new Coordinate(k + k * k * k % 41 / 82.0, 10 * Math.sin(k / 15.0) + k * k % 41 / 41.0));
    }
    Geometry shape = Geometries.factory(0).createLineString(path.toCoordinateArray());
    if (!kind.equals("line")) {
      path.add(new Coordinate(75, -900));
      path.closeRing();
      shape = Geometries.factory(0).createPolygon(path.toCoordinateArray());
      shape = kind.equals("loop") ? shape.getBoundary() : shape;
    }
    Object buffer =
        value(
            "st_buffer",
            new Expr.Constant(shape, Type.GEOMETRY),
            new Expr.Constant(distance, Type.DOUBLE),
            new Expr.Constant(style, Type.TEXT));
    assertThat(((Geometry) buffer).getArea()).isCloseTo(area, withinPercentage(0.1));
  }

  @Test
  void soIsACoarseBufferOfALineThatEndsInTinyEdges() {
    Geometry line =
        shape(
            "LINESTRING(0 0,-0.005754 0.000551,-0.66027 -1.364789,-0.831411 1.073761,"
                + "-1.612761 0.724661,-1.613749 0.725488,-1.614307 0.725945)");
    Object buffer =
        value(
            "st_buffer",
            new Expr.Constant(line, Type.GEOMETRY),
            Expressions.number("0.3"),
            Expressions.number("2"));
    assertThat(((Geometry) buffer).getArea()).isCloseTo(2.85209, withinPercentage(0.1));
  }

  /** The areas are PostGIS's. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 0,-0.002092 -0.01084,-0.000755 0.021119,-0.001709 0.019916,0 0 | 100 | endcap=flat | 31255.43
          0 0,-0.01168 0.032828,0.022214 0.000913,-0.511646 -0.185712,0 0 | 10 | join=bevel | 121.1317
          0 0,-0.043636 -0.25394,0.013664 0.626139,0.206493 1.002595,0 0 | 100 | join=mitre | 200294.9
          """)
  void andThatOfAThinClosedLine(String path, double distance, String style, double area) {
    Object buffer =
        value(
            "st_buffer",
            new Expr.Constant(shape("LINESTRING(" + path + ")"), Type.GEOMETRY),
            new Expr.Constant(distance, Type.DOUBLE),
            new Expr.Constant(style, Type.TEXT));
    assertThat(((Geometry) buffer).getArea()).isCloseTo(area, withinPercentage(0.1));
  }

  @Test
  void andAMitredOneOfAPolygonWithGentleCorners() {
    Object buffer =
        value(
            "st_buffer",
            new Expr.Constant(shape("POINT(0 0)").buffer(2, 32), Type.GEOMETRY),
            Expressions.number("1000"),
            new Expr.Constant("join=mitre", Type.TEXT));
    assertThat(((Geometry) buffer).getArea()).isCloseTo(3154801, withinPercentage(0.1));
  }

  @Test
  void aTriangleThatShrinksToAPointIsEmpty() {
    Expr triangle = new Expr.Constant(shape("POLYGON((0 0,4 0,4 3,0 0))"), Type.GEOMETRY);
    assertThat(((Geometry) value("st_buffer", triangle, Expressions.number("-1"))).isEmpty())
        .isTrue();
  }

  @Test
  void anOffsetCurveHasTwoVerticesAtAGentleOuterCorner() {
    Object curve =
        value(
            "st_offsetcurve",
            new Expr.Constant(shape("LINESTRING(0 0,100 0,200 -2)"), Type.GEOMETRY),
            Expressions.number("10"));
    assertThat(((Geometry) curve).getCoordinates()).hasSize(4);
  }

  private static Geometry box(double minX, double minY, double maxX, double maxY) {
    return Geometries.rectangle(new Box(minX, minY, maxX, maxY), 0);
  }

  private static Geometry shape(String text) {
    return (Geometry) TextFormat.parse(Type.GEOMETRY, text);
  }

  private static Object ask(String function, Geometry one, Geometry other) {
    return value(
        function, new Expr.Constant(one, Type.GEOMETRY), new Expr.Constant(other, Type.GEOMETRY));
  }

  private static Object value(String function, Expr... arguments) {
    return ExpressionCompiler.compile(Expressions.call(function, arguments))
        .evaluate(new Batch(1, List.of()))
        .get(0);
  }

  @Test
  void testOffsetCurveEndsWhereItsLineCutsIt() {
    Geometry curve =
        (Geometry)
            value(
                "st_offsetcurve",
                new Expr.Constant(shape("LINESTRING(0 0,4 4,4 0,0 3)"), Type.GEOMETRY),
                Expressions.number("0.25"));
    assertThat(curve.equalsExact(shape("LINESTRING(-0.177 0.177,1.334 1.687,-0.15 2.8)"), 0.001))
        .as(curve.toText())
        .isTrue();
  }

  @Test
  void testOffsetCurveFollowsAnExposedEnd() {
    Geometry curve =
        (Geometry)
            value(
                "st_offsetcurve",
                new Expr.Constant(shape("LINESTRING(8.3 0.9,5.1 8.4,7.4 6.7)"), Type.GEOMETRY),
                Expressions.number("5"));
    assertThat(curve.getLength()).isBetween(24.926, 24.927);
  }

  /** The counts of each piece's vertices are those of PostGIS 3.3 and 3.6. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LINESTRING(0 0,1 0,2 2,3 0,4 4,5 0,6 6)|5|[2, 3, 2, 2, 2, 3, 2]
          LINESTRING(0.1 0.1,1 0.2,2 2,3 0.3,4 4,5 0.2,6 6.1,6.3 5)|5|[5, 5]
          POLYGON((0 0,1 0,2 0,9 0,9 4,5 8,0 4,0 0))|6|[5, 5]
          POLYGON((0 0,9 0,9 8,0 8,0 0),(1 1,2 1,3 2,2 3,1 3,1 1))|8|[8, 4, 5, 5]
          """)
  void testSubdivideMakesThePiecesOfPostgis(String whole, String most, String vertices) {
    List<?> pieces =
        (List<?>)
            value(
                "st_subdivide[]",
                new Expr.Constant(shape(whole), Type.GEOMETRY),
                Expressions.number(most));
    assertThat(pieces.stream().map(piece -> ((Geometry) piece).getNumPoints()).toList())
        .hasToString(vertices);
  }
}

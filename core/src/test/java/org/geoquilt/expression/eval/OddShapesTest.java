package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

/** A sample of what the sweep against PostGIS covers, for runs that have no PostGIS. */
class OddShapesTest {
  /**
   * A call is a name and its arguments, with {@code ;} between. An argument may begin with a type.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          st_intersection;POLYGON Z((0 0 1,6 0 1,7 5 1,0 6 1,0 0 1));LINESTRING(2 -1,2 3) | LINESTRING Z (2 0 1,2 3 1)
          st_intersection;LINESTRING ZM(0 0 5 1,9 0 5 9);POLYGON((2 -1,2 1,6 1,6 -1,2 -1)) | LINESTRING Z (2 0 5,6 0 5)
          st_intersection;LINESTRING Z(0 0 10,4 0 20);POINT(4 0) | POINT Z (4 0 20)
          st_difference;LINESTRING M(0 0 1,4 0 2);POINT EMPTY | LINESTRING M (0 0 1,4 0 2)
          st_split;LINESTRING M(0 0 0,4 0 20);POINT(1 0) | GEOMETRYCOLLECTION M (LINESTRING M (0 0 0,1 0 5),LINESTRING M (1 0 5,4 0 20))
          st_lineinterpolatepoint;LINESTRING M(0 0 100,4 0 120,8 0 150);0.25 | POINT M (2 0 110)
          st_linesubstring;LINESTRING M(0 0 100,4 0 120,8 0 150);0.25;0.75 | LINESTRING M (2 0 110,4 0 120,6 0 135)
          st_length;geography LINESTRING Z(1 1 10,1 1 25) | 15
          st_expand;geometry POINT Z(1 1 5);1 | POLYGON Z ((0 0 4,0 2 4,2 2 6,2 0 6,0 0 4))
          st_makeline;POINT M(0 0 9);POINT Z(1 1 5) | LINESTRING ZM (0 0 0 9,1 1 5 0)
          st_boundary;MULTILINESTRING Z((0 0 0,1 1 0),(1 1 0,0 0 5)) | MULTIPOINT Z ((0 0 0),(0 0 5))
          st_exteriorring;POLYGON ZM EMPTY | LINESTRING ZM EMPTY
          geography;geometry POINT(180.00000000000003 10) | POINT(180 10)
          st_minimumboundingcircle;MULTIPOINT(3 4,3 4) | POINT(3 4)
          st_split;LINESTRING(3 4,3 4);POINT(3 4) | GEOMETRYCOLLECTION(LINESTRING(3 4,3 4))
          st_removerepeatedpoints;GEOMETRYCOLLECTION(MULTIPOINT(1 1,2 2,1 1)) | GEOMETRYCOLLECTION(MULTIPOINT((1 1),(2 2)))
          st_removerepeatedpoints;LINESTRING(3 4,3 4,3 4) | LINESTRING(3 4,3 4)
          st_linemerge;POLYGON((0 0,5 0,5 5,0 0)) | GEOMETRYCOLLECTION EMPTY
          st_buildarea;LINESTRING EMPTY | POLYGON EMPTY
          st_orientedenvelope;LINESTRING EMPTY | POLYGON EMPTY
          st_geomfromgeojson;{"coordinates": [[]], "type": "MultiPoint"} | MULTIPOINT EMPTY
          st_issimple;LINESTRING(0 0,0 0,2 1,4 0,4 0) | t
          st_node;MULTILINESTRING((0 0,2 1,4 1,6 0),(2 1,4 1,6 0,9 9)) | MULTILINESTRING((0 0,2 1),(2 1,4 1,6 0),(6 0,9 9))
          st_linelocatepoint;LINESTRING(5 5,5 5,5 5);POINT(7 7) | 0
          st_tileenvelope;3;3;3 | POLYGON((-5009377.085697312 0,-5009377.085697312 5009377.085697312,0 5009377.085697312,0 0,-5009377.085697312 0))
          st_clipbybox2d;LINESTRING(1 1,11 6,1 1);BOX(0 0,4 4) | MULTILINESTRING((1 1,4 2.5),(4 2.5,1 1))
          st_clipbybox2d;LINESTRING(1 1,3 3,1 3,3 1,9 1);BOX(0 0,4 4) | LINESTRING(1 1,3 3,1 3,3 1,4 1)
          st_clipbybox2d;LINESTRING(-1 5,1 1,2 0,3 0,3 2,9 2,5 9);BOX(0 0,4 4) | MULTILINESTRING((0 3,1 1,2 0),(3 0,3 2,4 2))
          st_distancesphere;POINT(7 95);POINT(7 85) | 0
          st_distancespheroid;POINT(7 95);POINT(7 85) | 0
          st_centroid;geography LINESTRING(3 4,3 4) | POINT(3 4)
          st_snap;LINESTRING(0 0,0.2 0,5 0);POINT(0.3 0.1);1 | LINESTRING(0 0,0.3 0.1,5 0)
          st_relate;GEOMETRYCOLLECTION(POLYGON EMPTY,POINT(1 1));GEOMETRYCOLLECTION(POINT(9 1),POLYGON((2 2,3 2,3 4,2 2))) | FF0FFF212
          """)
  void answersAsPostgisDoes(String call, String expected) {
    assertThat(print(parse(call))).isEqualTo(expected);
  }

  @Test
  void aHexagonThatOnlyTouchesTheBoundsFromBelowIsLeftOut() {
    assertThat((List<?>) value(parse("st_hexagongrid[];2;POINT(2 0)"))).hasSize(2);
  }

  @Test
  void anEmptyPartOfAComputedShapeHasItsDimensions() {
    Expr boundary =
        parse("st_boundary;GEOMETRYCOLLECTION Z(POINT Z(0 0 0),LINESTRING Z(0 1 2,3 1 5))");
    Object first = ((List<?>) value(Expressions.call("st_dump[]", boundary))).getFirst();
    assertThat(print(Expressions.call(".geom", new Expr.Constant(first, Type.RECORD))))
        .isEqualTo("POINT Z EMPTY");
  }

  @Test
  void aRepairDropsVerticesThatAreNotNumbers() {
    Expr nowhere = parse("st_point;NaN;NaN");
    Expr ring = parse("st_geomfromtext;LINESTRING(0 0,4 0,4 4,0 0)");
    Expr broken =
        Expressions.call(
            "st_makepolygon",
            Expressions.call("st_addpoint", ring, nowhere, Expressions.number("2")));
    assertThat(print(Expressions.call("st_makevalid", broken)))
        .isEqualTo("POLYGON((0 0,4 0,4 4,0 0))");
  }

  @Test
  void errorsSayWhatIsWrongWithTheShapes() {
    assertThatThrownBy(
            () ->
                value(
                    parse(
                        "st_difference;POLYGON((0 0,4 4,4 0,0 4,0 0));POLYGON((1 0,5 0,5 5,1 0))")))
        .hasMessage("st_difference cannot work with an invalid Polygon: Self-intersection[2 2]");
    assertThatThrownBy(() -> value(parse("st_collect;POINT(1 1);POINT Z(2 2 2)")))
        .hasMessage("can not mix dimensionality in a geometry: XY and XYZ");
  }

  @Test
  void whatWeLackIsRefusedAndNotCalledInvalid() {
    assertThatThrownBy(() -> value(parse("st_clipbybox2d;POLYGON((1 1,1 4,1 9,1 1));BOX(0 0,5 5)")))
        .hasMessageContaining("not supported");
    assertThatThrownBy(() -> TextFormat.parse(Type.BOX2D, "BOX3D(0 1 2,3 4 5)"))
        .hasMessageContaining("not supported");
  }

  @Test
  void aDistanceOnTheSphereNeedsLongitudesAndLatitudes() {
    Expr metres = Expressions.call("st_setsrid", parse("st_point;1;2"), Expressions.number("3857"));
    assertThatThrownBy(() -> value(Expressions.call("st_distancesphere", metres, metres)))
        .hasMessageContaining("Only lon/lat");
  }

  /** The areas are PostGIS's. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          st_buffer;geometry LINESTRING(5 13,-5 13,-22 7,-7 -6,-2 -12,8 -10,30 0);100;join=mitre | 51213.22
          st_buffer;geometry POLYGON((12 6,-2 25,-7 4,-11 -7,-5 -10,7 -14,28 0,12 6));100;join=mitre | 64578.52
          st_buffer;geometry LINESTRING(3 18,-2 14,-10 4,-26 -6,-5 -12,16 -20,27 0);100;join=bevel | 35888.40
          """)
  void aBufferKeepsTheCornersOfItsShape(String call, double area) {
    assertThat(((Geometry) value(parse(call))).getArea()).isCloseTo(area, withinPercentage(0.1));
  }

  @Test
  void geoJsonNamesTheAuthorityOfItsCode() {
    Expr point = Expressions.call("st_setsrid", parse("st_point;1;2"), Expressions.number("54009"));
    Expr json = Expressions.call("st_asgeojson", point);
    assertThat(print(json)).contains("ESRI:54009");
    assertThat(value(Expressions.call("st_srid", Expressions.call("st_geomfromgeojson", json))))
        .isEqualTo(54009L);
  }

  private static Expr parse(String call) {
    List<String> words = List.of(call.split(";", -1));
    List<Expr> arguments = new ArrayList<>();
    for (String word : words.subList(1, words.size())) {
      Expr literal = new Expr.Constant(word.replaceFirst("^geo\\w+ ", ""), Type.UNKNOWN);
      arguments.add(
          word.startsWith("geo")
              ? Expressions.cast(literal, word.startsWith("geog") ? Type.GEOGRAPHY : Type.GEOMETRY)
              : literal);
    }
    return Expressions.call(words.getFirst(), arguments);
  }

  private static Object value(Expr expr) {
    return ExpressionCompiler.compile(expr).evaluate(new Batch(1, List.of())).get(0);
  }

  private static String print(Expr expr) {
    return value(expr) instanceof Geometry shape
        ? WktWriter.iso(shape, WktWriter.DEFAULT_DECIMALS)
        : TextFormat.print(expr.type(), value(expr));
  }
}

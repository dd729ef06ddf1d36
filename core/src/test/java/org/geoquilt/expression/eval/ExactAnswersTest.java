package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.RationalReferee;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Polygon;

/** SQL's predicates and distances on the plane, before the {@link RationalReferee}. */
class ExactAnswersTest {
  private static final GeometryFactory FACTORY = Geometries.factory(0);
  private static final List<String> PREDICATES =
      List.of(
          "Intersects Contains ContainsProperly Within Covers CoveredBy Touches Overlaps Crosses Equals"
              .split(" ", -1));

  private final RandomGenerator random = new SplittableRandom(Long.getLong("firstSeed", 1));

  @Test
  void onCoordinatesWithOneDecimal() {
    judge(() -> small(10));
  }

  @Test
  void onWholeNumbers() {
    judge(() -> small(1));
  }

  @Test
  void besideSlivers() {
    judge(() -> random.nextBoolean() ? sliver() : small(10));
  }

  @Test
  void ofPolygonsThatOverlapAndAreCollected() {
    judge(
        () ->
            random.nextBoolean()
                ? FACTORY.createMultiPolygon(new Polygon[] {triangle(10), triangle(10)})
                : small(10));
  }

  @Test
  void aDoubleAwayFromEdges() {
    AwkwardShapes shapes = new AwkwardShapes(random, 0, 0.1, true);
    judge(() -> Stream.generate(shapes::any).filter(any -> !any.isEmpty()).findAny().orElseThrow());
  }

  @Test
  void aSliverContainsNothingThatHasAnArea() {
    Geometry sliver = shape("POLYGON((0 0.1,0.3 0.3,0.6 0.5,0 0.1))");
    Geometry plot = shape("POLYGON((0.3 0.3,0 0.4,0.3 0.2,0.3 0.3))");
    judge(List.of(sliver, sliver.reverse(), plot, plot.reverse()));
  }

  @Test
  void distancesAreRoundedOnceAtAnyScale() {
    for (double scale : new double[] {1e-200, 1e-7, 3, 1e90}) {
      List<Geometry> shapes = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        shapes.add(
            Geometries.move(
                small(10),
                0,
                vertex -> {
                  vertex[0] *= scale;
                  vertex[1] *= scale;
                }));
      }
      shapes.removeIf(shape -> shape instanceof Polygon);
      judge(shapes);
    }
  }

  private void judge(Supplier<Geometry> source) {
    List<Geometry> shapes = new ArrayList<>();
    while (shapes.size() < Integer.getInteger("shapes", briefOrFull(12, 32))) {
      shapes.add(source.get());
    }
    judge(shapes);
  }

  /** Each shape stays for many rows, and so is asked both before and after it is prepared. */
  private static void judge(List<Geometry> shapes) {
    int rows = shapes.size() * shapes.size();
    Object[] firsts = new Object[rows];
    Object[] seconds = new Object[rows];
    for (int row = 0; row < rows; row++) {
      firsts[row] = shapes.get(row / shapes.size());
      seconds[row] = shapes.get(row % shapes.size());
    }
    Batch pairs = new Batch(rows, List.of(new ObjectVector(firsts), new ObjectVector(seconds)));
    List<Vector> truths = PREDICATES.stream().map(name -> ask(name, pairs)).toList();
    Vector matrices = ask("Relate", pairs);
    Vector distances = ask("Distance", pairs);
    for (int row = 0; row < rows; row++) {
      Geometry first = (Geometry) firsts[row];
      Geometry second = (Geometry) seconds[row];
      IntersectionMatrix matrix = RationalReferee.relate(first, second);
      assertThat(matrices.get(row)).as("%s, %s", first, second).isEqualTo(matrix.toString());
      for (int i = 0; i < PREDICATES.size(); i++) {
        assertThat(truths.get(i).get(row))
            .as("%s(%s, %s)", PREDICATES.get(i), first, second)
            .isEqualTo(RationalReferee.holds(PREDICATES.get(i), matrix) ? 1L : 0L);
      }
      assertThat(distances.get(row))
          .as("from %s to %s", first, second)
          .isEqualTo(matrix.isIntersects() ? 0 : RationalReferee.distanceApart(first, second));
    }
  }

  private static Vector ask(String name, Batch pairs) {
    Expr call =
        Expressions.call(
            "st_" + name.toLowerCase(Locale.ROOT),
            new Expr.Input(0, Type.GEOMETRY),
            new Expr.Input(1, Type.GEOMETRY));
    return ExpressionCompiler.compile(call).evaluate(pairs);
  }

  private static Geometry shape(String text) {
    return (Geometry) TextFormat.parse(Type.GEOMETRY, text);
  }

  private Geometry small(double divisor) {
    return switch (random.nextInt(4)) {
      case 0 -> FACTORY.createPoint(vertex(divisor));
      case 1 -> FACTORY.createLineString(new Coordinate[] {vertex(divisor), vertex(divisor)});
      default -> triangle(divisor);
    };
  }

  private Polygon triangle(double divisor) {
    return valid(() -> List.of(vertex(divisor), vertex(divisor), vertex(divisor)));
  }

  /** Its corners would lie on one line, if tenths were doubles. */
  private Polygon sliver() {
    return valid(
        () -> {
          int[] at = random.ints(4, 0, 4).toArray();
          return List.of(0, 1, 2).stream()
              .map(i -> new Coordinate((at[0] + i * at[2]) / 10.0, (at[1] + i * at[3]) / 10.0))
              .toList();
        });
  }

  private static Polygon valid(Supplier<List<Coordinate>> corners) {
    while (true) {
      List<Coordinate> ring = new ArrayList<>(corners.get());
      ring.add(ring.getFirst());
      Polygon polygon = FACTORY.createPolygon(ring.toArray(Coordinate[]::new));
      if (polygon.isValid()) {
        return polygon;
      }
    }
  }

  private Coordinate vertex(double divisor) {
    return new Coordinate(random.nextInt(7) / divisor, random.nextInt(7) / divisor);
  }
}

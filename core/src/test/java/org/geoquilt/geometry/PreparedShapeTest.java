package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.geometry.PointTree.Where;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/** The laws of shapes and their fragments, against RelateNG on the whole geometries. */
class PreparedShapeTest {
  /** Whole, or cut as finely as it will go. */
  private static PreparedShape shape(Geometry geometry, Random random) {
    Fragment whole = EdgeChains.of(MemorySegment.ofArray(Ewkb.write(geometry)));
    List<Fragment> fragments =
        random.nextBoolean() ? List.of(whole) : Fragmenter.cut(whole, random.nextInt(2, 5));
    return PreparedShape.of(fragments, Box.of(geometry));
  }

  @Test
  void testBoxIsEnclosedOrMissedOnlyIfRelateAgrees() {
    AwkwardShapes shapes = new AwkwardShapes(new Random(11));
    int enclosed = 0;
    int missedWithinBounds = 0;
    for (int trial = 0; trial < briefOrFull(2000, 10_000); trial++) {
      Geometry shape = shapes.shape();
      Box box = Box.of(shapes.point()).union(Box.of(shapes.point()));
      if (shape.isEmpty() || box.isEmpty() || !EdgeChains.suit(shape)) {
        continue;
      }
      Fragment whole = EdgeChains.of(shape);
      PreparedShape prepared =
          PreparedShape.of(
              trial % 2 == 0 ? List.of(whole) : Fragmenter.cut(whole, 3), Box.of(shape));
      Geometry window =
          shape
              .getFactory()
              .toGeometry(new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY()));
      assertThat(prepared.misses(box))
          .as("%s and %s", shape, box)
          .isEqualTo(RelateNG.relate(shape, window, "FF*FF****"));
      if (prepared.encloses(box)) {
        assertThat(RelateNG.relate(shape, window, "T**FF*FF*"))
            .as("%s and %s", shape, box)
            .isTrue();
        enclosed++;
      }
      missedWithinBounds += prepared.misses(box) && prepared.mayTouch(box) ? 1 : 0;
    }
    assertThat(enclosed).isPositive();
    assertThat(missedWithinBounds).isPositive();
  }

  @Test
  void shapesMeetExactlyWhenTheyIntersect() {
    for (int seed = 0; seed < briefOrFull(60, 300); seed++) {
      Random random = new Random(seed);
      AwkwardShapes awkward = new AwkwardShapes(random);
      List<Geometry> geometries = Stream.generate(awkward::shape).limit(25).toList();
      List<PreparedShape> shapes =
          geometries.stream().map(geometry -> shape(geometry, random)).toList();
      for (int a = 0; a < shapes.size(); a++) {
        for (int b = 0; b < a; b++) {
          assertThat(shapes.get(a).meets(shapes.get(b)))
              .as("seed %d: %s and %s", seed, geometries.get(a), geometries.get(b))
              .isEqualTo(
                  RelateNG.relate(
                      geometries.get(a), geometries.get(b), RelatePredicate.intersects()));
        }
      }
    }
  }

  @Test
  void runsOfPointsAreLocatedAsEachPointIs() {
    checkPointsAreLocated(150, 1000);
  }

  @Test
  void testSparsePointsAreLocatedAsEachPointIs() {
    checkPointsAreLocated(3000, 3);
    checkPointsAreLocated(1000, 20);
  }

  private static void checkPointsAreLocated(int seeds, int count) {
    for (int seed = 0; seed < seeds; seed++) {
      Random random = new Random(seed);
      AwkwardShapes awkward = new AwkwardShapes(random);
      List<Point> points =
          Stream.generate(awkward::point)
              .limit(count)
              .sorted(Comparator.comparingLong(point -> Grid.key(point.getX(), point.getY())))
              .toList();
      PointTree tree =
          new PointTree(
              points.stream().mapToDouble(Point::getX).toArray(),
              points.stream().mapToDouble(Point::getY).toArray());
      for (Geometry geometry : Stream.generate(awkward::shape).limit(6).toList()) {
        Where where =
            geometry.getDimension() == 2 ? Where.values()[random.nextInt(3)] : Where.ANYWHERE;
        IntArrayList found = new IntArrayList();
        tree.findIn(shape(geometry, random), where, found);
        assertThat(found.intStream().sorted().toArray())
            .as("seed %d: %s of %s", seed, where, geometry)
            .isEqualTo(
                IntStream.range(0, points.size())
                    .filter(i -> RelateNG.relate(geometry, points.get(i), predicate(where)))
                    .toArray());
      }
    }
  }

  private static TopologyPredicate predicate(Where where) {
    return switch (where) {
      case ANYWHERE -> RelatePredicate.intersects();
      case INTERIOR -> RelatePredicate.contains();
      case BOUNDARY -> RelatePredicate.touches();
    };
  }
}

package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

class CrossingsTest {
  private final Multiset<String> seen = HashMultiset.create();

  @Test
  void testMatrixAndOverlaysAreThoseOfTheGeneralAlgorithms() {
    for (int seed = 0; seed < briefOrFull(60, 200); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      AwkwardShapes shapes = new AwkwardShapes(random);
      for (int pair = 0; pair < 200; pair++) {
        Geometry first = draw(shapes, random);
        Geometry second = draw(shapes, random);
        Outline one = Outline.of(first);
        Outline other = Outline.of(second);
        Crossings crossings = one == null || other == null ? null : Crossings.of(one, other);
        if (crossings != null) {
          check(crossings, first, second, true);
        }
        if (one != null && other != null) {
          checkMatrix(Contacts.matrix(one, other), first, second, crossings != null);
          checkMatrix(Contacts.matrix(one, one), first, first, false);
        }
        if (one != null && one.isArea() && !second.isEmpty()) {
          Coordinate at = second.getCoordinate();
          if (Double.isFinite(at.x + at.y)) {
            Geometry point = first.getFactory().createPoint(at);
            checkMatrix(Contacts.matrix(at.x, at.y, one), point, first, false);
          }
        }
      }
    }
    assertThat(
            List.of(
                "Polygon", "MultiPolygon", "LineString", "MultiLineString", "MultiPoint", "hole"))
        .allMatch(kind -> seen.count(kind) > 20, seen.toString());
  }

  @Test
  void testWindowOnAnAreaAnswersLikeTheWholeHoweverItIsCut() {
    for (int seed = 0; seed < briefOrFull(30, 200); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      AwkwardShapes shapes = new AwkwardShapes(random);
      for (int pair = 0; pair < 200; pair++) {
        Geometry small = draw(shapes, random);
        Geometry area = draw(shapes, random);
        Outline own = Outline.of(small);
        if (own != null
            && area instanceof Polygonal
            && area.isValid()
            && !own.window().contains(Box.of(area))) {
          Crossings whole = crossings(own, PreparedShape.uncut(area));
          Crossings cut =
              crossings(
                  own, PreparedShape.of(Fragmenter.cut(EdgeChains.of(area), 4), Box.of(area)));
          assertThat(cut == null).isEqualTo(whole == null);
          PreparedShape pieces =
              PreparedShape.of(Fragmenter.cut(EdgeChains.of(area), 4), Box.of(area));
          Outline near = Outline.of(pieces, own.window(), own.factory);
          checkMatrix(near == null ? null : Contacts.matrix(own, near), small, area, cut != null);
          if (cut != null) {
            check(cut, small, area, false);
            assertThat(CrossingOverlay.intersection(cut))
                .isEqualTo(CrossingOverlay.intersection(whole));
          }
        }
      }
    }
    assertThat(seen.count("Polygon")).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POLYGON((0 0,2 2,2 0,0 2,0 0))",
        "POLYGON((2 0,0 0,2 0,3 0,3 1,2 0))",
        "POLYGON((0 0,2 0,4 0,0 0))",
        "POLYGON((0 0,4 0,4 2,0 2,0 0),(2 0,3 1,2 1,2 0))",
        "POLYGON((1 0,4 0,4 2,1 0))",
        "LINESTRING(0 0,0.9999999999999999 1)"
      })
  void testDefectsAndContactsAreLeftToTheExactAlgorithms(String text) {
    assertThat(Crossings.of(outline("LINESTRING(1 -1,1 3)"), outline(text))).isNull();
  }

  private static Outline outline(String text) {
    return Outline.of((Geometry) TextFormat.parse(Type.GEOMETRY, text));
  }

  private static Crossings crossings(Outline small, PreparedShape area) {
    Outline near = Outline.of(area, small.window(), small.factory);
    return near == null ? null : Crossings.of(small, near);
  }

  /** Half of the shapes are on a lattice, where they touch, and the others are jagged or moved. */
  private static Geometry draw(AwkwardShapes shapes, SplittableRandom random) {
    Geometry shape = shapes.shape();
    if (random.nextInt(3) == 0 && !shape.isEmpty()) {
      Coordinate centre = shape.getCoordinate();
      Coordinate[] ring = new Coordinate[4 + random.nextInt(40)];
      double turn = (random.nextBoolean() ? 2 : -2) * Math.PI / (ring.length - 1);
      for (int at = 0; at < ring.length; at++) {
        double radius = shapes.unit() * random.nextDouble(1, 6);
        ring[at] =
            new Coordinate(
                centre.x + radius * Math.cos(at * turn), centre.y + radius * Math.sin(at * turn));
      }
      ring[ring.length - 1] = ring[0];
      return random.nextInt(4) == 0
          ? shape.getFactory().createLineString(ring)
          : shape.getFactory().createPolygon(ring);
    }
    double shift = random.nextBoolean() ? 0 : random.nextDouble(shapes.unit());
    return AffineTransformation.translationInstance(shift, shift / 3).transform(shape);
  }

  /** Shapes in general position must have a matrix. */
  private void checkMatrix(
      IntersectionMatrix found, Geometry first, Geometry second, boolean isDue) {
    if (found != null || isDue) {
      assertThat(found)
          .as("%s and %s", first, second)
          .hasToString(
              Arrangement.relate(new IndexedEdges(first), new IndexedEdges(second)).toString());
    }
  }

  private void check(Crossings crossings, Geometry first, Geometry second, boolean areWhole) {
    for (int operation :
        new int[] {OverlayNG.INTERSECTION, OverlayNG.DIFFERENCE, OverlayNG.UNION}) {
      Geometry found =
          switch (operation) {
            case OverlayNG.INTERSECTION -> CrossingOverlay.intersection(crossings);
            case OverlayNG.DIFFERENCE -> CrossingOverlay.difference(crossings);
            default -> CrossingOverlay.union(crossings);
          };
      if (found != null) {
        Geometry expected = OverlayNGRobust.overlay(first, second, operation);
        boolean inOrder = areWhole && found.getDimension() > 0;
        assertThat(inOrder ? found : found.norm())
            .as("operation %d on %s and %s", operation, first, second)
            .isEqualTo(inOrder ? expected : expected.norm());
        seen.add(found instanceof Polygon area && area.getNumInteriorRing() > 0 ? "hole" : "other");
        seen.add(found.isEmpty() ? "empty" : found.getGeometryType());
      }
    }
  }
}

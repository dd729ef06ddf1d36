package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Geometries;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import org.locationtech.jts.triangulate.polygon.PolygonTriangulator;

class ArrangementTest {
  private static final int PAIRS = Integer.getInteger("pairs", briefOrFull(500, 3000));

  private final Random random = new Random(1);
  private final AwkwardShapes lattice = new AwkwardShapes(random, 0, 1, false);

  /** The older of JTS's two algorithms is right on a lattice, for shapes that are simple. */
  @Test
  void agreesWithJtsOnSimpleShapes() {
    for (int pair = 0; pair < PAIRS; pair++) {
      Geometry one = simple();
      Geometry other = simpleNear(one);
      assertThat(relate(one, other)).as("%s %s", one, other).hasToString("" + one.relate(other));
    }
  }

  /** The pieces touch and overlap, and lines and points are hidden among them. */
  @Test
  void aCollectionIsTheUnionOfItsParts() {
    for (int pair = 0; pair < PAIRS; pair++) {
      Geometry area = simple();
      if (area instanceof Polygonal) {
        Geometry other = random.nextInt(4) == 0 ? area.getBoundary() : simpleNear(area);
        IntersectionMatrix whole = relate(area, other);
        assertThat(relate(inPieces(area), other)).as("%s %s", area, other).hasToString("" + whole);
        assertThat(relate(other, inPieces(area))).hasToString("" + whole.transpose());
        assertThat(relate(inPieces(area), inPieces(area))).hasToString("2FFF1FFF2");
      }
    }
  }

  @Test
  void aCrossingThatNoDoubleCanHoldIsStillOnBothLines() throws ParseException {
    Geometry crossed = new WKTReader().read("MULTILINESTRING((0 0,3 1),(0 1,1 -1))");
    assertThat(relate(crossed, crossed.getGeometryN(0))).hasToString("1F1F00FF2");
  }

  @Test
  void edgesOneDoubleApartShareNoLine() {
    Geometry flat = line(0, 1, 4, 1);
    assertThat(relate(flat, line(0, Math.nextDown(1.0), 4, Math.nextUp(1.0))))
        .hasToString("0F1FF0102");
  }

  private static Geometry line(double x, double y, double toX, double toY) {
    return Geometries.factory(0)
        .createLineString(new Coordinate[] {new Coordinate(x, y), new Coordinate(toX, toY)});
  }

  private Geometry inPieces(Geometry area) {
    List<Geometry> pieces =
        new ArrayList<>(Geometries.parts(PolygonTriangulator.triangulate(area)));
    Geometry some = pieces.get(random.nextInt(pieces.size()));
    pieces.addAll(List.of(some.reverse(), some.getBoundary(), some.getInteriorPoint()));
    Collections.shuffle(pieces, random);
    return area.getFactory().createGeometryCollection(pieces.toArray(Geometry[]::new));
  }

  private Geometry simple() {
    while (true) {
      Geometry shape = random.nextInt(8) == 0 ? lattice.point() : lattice.shape();
      if (shape.isSimple()) {
        return shape;
      }
    }
  }

  /** Most pairs that are drawn blindly lie apart. */
  private Geometry simpleNear(Geometry shape) {
    while (true) {
      Geometry other = simple();
      if (other.getEnvelopeInternal().intersects(shape.getEnvelopeInternal())
          || random.nextInt(50) == 0) {
        return other;
      }
    }
  }

  private static IntersectionMatrix relate(Geometry one, Geometry other) {
    return Arrangement.relate(new IndexedEdges(one), new IndexedEdges(other));
  }
}

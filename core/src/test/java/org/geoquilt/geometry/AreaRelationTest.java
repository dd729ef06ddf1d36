package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.SplittableRandom;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.operation.relateng.RelateNG;

class AreaRelationTest {
  @Test
  void whatIsSureIsWhatRelateNgSays() {
    Multiset<AreaRelation> seen = EnumMultiset.create(AreaRelation.class);
    for (int seed = 0; seed < briefOrFull(60, 300); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      AwkwardShapes shapes = new AwkwardShapes(random);
      for (int pair = 0; pair < 300; pair++) {
        Geometry area = shapes.shape();
        double shift = random.nextBoolean() ? 0 : random.nextDouble(shapes.unit());
        Geometry small =
            AffineTransformation.translationInstance(shift, shift / 3).transform(shapes.shape());
        if (area.getDimension() == 2 && small.isValid()) {
          PreparedShape inFragments =
              PreparedShape.of(Fragmenter.cut(EdgeChains.of(area), 4), Box.of(area));
          seen.add(check(small, area, AreaRelation.of(PreparedShape.of(small), inFragments)));
        }
      }
    }
    assertThat(AreaRelation.values())
        .allMatch(relation -> seen.count(relation) > briefOrFull(40, 200));
  }

  @Test
  void testCrossingAtDefectProvesNothing() {
    PreparedShape upright = prepared("LINESTRING(1 -1,1 3)");
    assertThat(AreaRelation.of(upright, prepared("POLYGON((0 0,2 2,2 0,0 2,0 0))")))
        .isEqualTo(AreaRelation.UNKNOWN);
    assertThat(AreaRelation.of(upright, prepared("POLYGON((2 0,0 0,2 0,3 0,3 1,2 0))")))
        .isEqualTo(AreaRelation.UNKNOWN);
  }

  private static PreparedShape prepared(String text) {
    return PreparedShape.of((Geometry) TextFormat.parse(Type.GEOMETRY, text));
  }

  private static AreaRelation check(Geometry small, Geometry area, AreaRelation relation) {
    if (relation != AreaRelation.UNKNOWN) {
      IntersectionMatrix matrix = RelateNG.relate(area, small);
      String astride = small.getDimension() == 2 ? "T*T***T**" : "T*****T**";
      assertThat(matrix.matches(relation == AreaRelation.INSIDE ? "T**FF*FF*" : astride))
          .as("%s: %s and %s have %s", relation, area, small, matrix)
          .isTrue();
    }
    return relation;
  }
}

package org.geoquilt.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.QueryParameters;
import org.geoquilt.bench.atlas.Sighting;
import org.geoquilt.bench.reference.ReferenceAnswers.Answer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;

class ReferenceAnswersTest {
  private static final class AllRows implements VisibleRows {
    @Override
    public Sighting version(Sighting generated) {
      return generated;
    }

    @Override
    public boolean hasBurn(long id) {
      return true;
    }
  }

  private static List<String> compute(double scale, List<Answer> answers) {
    Atlas atlas = new Atlas(scale, 1);
    return ReferenceAnswers.compute(
        atlas,
        LongStream.range(0, atlas.ids(AtlasTable.SIGHTINGS)).mapToObj(atlas::sighting),
        LongStream.range(0, atlas.ids(AtlasTable.BURNS)),
        answers);
  }

  private static Answer answer(AtlasQuery query, String text) {
    return new Answer(query, QueryParameters.CHECKED, new AllRows(), text);
  }

  private static void assertAgreesWithPostgis(double scale) {
    List<Answer> answers =
        Arrays.stream(AtlasQuery.values())
            .map(query -> answer(query, query.expected(scale).orElseThrow()))
            .toList();

    assertThat(compute(scale, answers)).isEqualTo(answers.stream().map(Answer::text).toList());
  }

  @Test
  void testAgreesWithPostgis() {
    assertAgreesWithPostgis(0.00025);
  }

  @Test
  @Tag("slow")
  void testAgreesWithPostgisOnProductionShare() {
    assertAgreesWithPostgis(0.0025);
  }

  /** The ellipsoid's own nearest place, 499.85 m away, lies in another direction. */
  @Test
  void testNearestPlaceIsChosenOnSphereAsInPostgis() {
    Area burn = new Area(new Atlas(0.03, 5203).row(AtlasTable.BURNS, 37_857));

    assertThat(burn.metresFrom(new Coordinate(-118.2220364, 28.6908816)))
        .isCloseTo(500.03925571, within(0.001));
  }

  @Test
  void testToleranceOfDistancesDoesNotExcuseWrongCounts() {
    String right = AtlasQuery.NEAR_FIRES.expected(0.00025).orElseThrow();
    List<Answer> wrong =
        List.of(
            answer(AtlasQuery.NEAR_FIRES, right.replace("\n", "0\n")),
            answer(AtlasQuery.NEAR_FIRES, ""));

    assertThat(compute(0.00025, wrong)).containsExactly(right, right);
  }
}

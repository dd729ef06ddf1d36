package org.geoquilt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

/** What the loader repairs must still fit the column that the broken shape was meant for. */
class RepairOnLoadTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "POLYGON M((0 0 1,2 2 2,2 0 3,0 2 4,0 0 1))"
            + "| MULTIPOLYGON M(((1 1 2.5,0 0 1,0 2 4,1 1 2.5)),((2 0 3,1 1 2.5,2 2 2,2 0 3)))",
        "POLYGON ZM((0 0 7 1,2 2 7 2,2 0 9 3,0 2 9 4,0 0 7 1))"
            + "| MULTIPOLYGON ZM(((1 1 8 2.5,0 0 7 1,0 2 9 4,1 1 8 2.5)),"
            + "((2 0 9 3,1 1 8 2.5,2 2 7 2,2 0 9 3)))"
      })
  void measuresAreKeptAndInterpolated(String broken, String repaired) {
    assertThat(TextFormat.print(Type.GEOMETRY, new GeometryConversions().makeValid(shape(broken))))
        .isEqualTo(TextFormat.print(Type.GEOMETRY, shape(repaired)));
  }

  private static Geometry shape(String text) {
    return (Geometry) TextFormat.parse(Type.GEOMETRY, text);
  }
}

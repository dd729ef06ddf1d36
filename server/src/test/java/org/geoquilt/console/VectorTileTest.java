package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

class VectorTileTest {
  private static List<DecodedTile.Feature> draw(String wkt) throws IOException {
    VectorTile tile = new VectorTile("layer");
    tile.add((Geometry) TextFormat.parse(Type.GEOMETRY, wkt), Map.of());
    return DecodedTile.of(tile.toBytes()).features();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MULTIPOINT(5 7, 3 2)                         | 1 | [17, 6, 4, 4, 10]
          LINESTRING(2 2, 2 10, 10 10)                 | 2 | [9, 4, 4, 18, 0, 16, 16, 0]
          LINESTRING(0 0, 1e12 0)                      | 2 | [9, 0, 0, 10, 8320, 0]
          POLYGON((3 6, 8 12, 20 34, 3 6))             | 3 | [9, 16, 24, 18, 24, 44, 33, 55, 15]
          POLYGON((20 34, 8 12, 3 6, 20 34))           | 3 | [9, 16, 24, 18, 24, 44, 33, 55, 15]
          POLYGON((0 0,9 0,0 9,0 0),(1 1,3 1,1 3,1 1)) | 3 | [9, 18, 0, 18, 17, 18, 0, 17, 15, 9, 6, 2, 18, 3, 0, 0, 4, 15]
          POLYGON((5 5, 5.1 5, 5 5.1, 5 5))            | 1 | [9, 10, 10]
          """)
  void writesShapesAsTheFormatSays(String wkt, long kind, String strokes) throws IOException {
    assertThat(draw(wkt))
        .singleElement()
        .satisfies(feature -> assertThat(feature.kind()).isEqualTo(kind))
        .satisfies(feature -> assertThat(feature.strokes()).hasToString(strokes));
  }

  @Test
  void cutsAGiantToTheFrame() throws IOException {
    assertThat(draw("POLYGON((-1e12 -1e12, 1e12 -1e12, 0 1e12, -1e12 -1e12))").getFirst().strokes())
        .hasSize(11)
        .allMatch(number -> number <= 2 * (VectorTile.EXTENT + 2 * VectorTile.MARGIN));
  }

  @Test
  void leavesOutWhatIsEmptyOrElsewhere() throws IOException {
    assertThat(draw("POLYGON((5000 0, 6000 0, 6000 9, 5000 0))")).isEmpty();
    assertThat(draw("GEOMETRYCOLLECTION(POINT EMPTY, LINESTRING EMPTY, POLYGON EMPTY)")).isEmpty();
    assertThat(draw("GEOMETRYCOLLECTION(POINT(1 1), POINT(-99 0), LINESTRING(0 0, 9 9))"))
        .extracting(DecodedTile.Feature::kind)
        .containsExactly(1L, 2L);
  }
}

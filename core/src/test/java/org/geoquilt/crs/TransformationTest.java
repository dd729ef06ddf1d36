package org.geoquilt.crs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A few answers of PostGIS. {@code TransformAgainstPostgisTest} compares every system. */
class TransformationTest {
  @ParameterizedTest
  @CsvSource({
    "4326, 174.78, -41.29, 3994, 6291629.143, -3799409.366",
    "4326, -47.88, -15.79, 5880, 5655637.917, 8244065.991",
    "4326, 15, 50, 54008, 1075436.304, 5540847.042",
    "4326, 126.98, 37.57, 5174, 198163.530, 451968.271",
    "4326, 100.5, 13.75, 24047, 662690.925, 1520229.728",
    "4326, 26.1, 44.43, 3844, 587700.429, 326177.222",
    "4326, -1.5, 52, 27700, 434423.007, 233624.375",
    "4326, 2.35, 48.85, 2154, 652301.565, 6861302.726",
    "4326, 2.35, 48.85, 27572, 600990.892, 2427961.512",
    "4326, 9, 50, 25832, 500000.000, 5538630.703",
    "4326, 9, 50, 31467, 3500074.921, 5540407.240",
    "4326, 13.4, 52.5, 3035, 4551801.973, 3271028.983",
    "4326, -100, 40, 5070, -338390.588, 1894100.140",
    "4326, -100, 40, 26714, 414672.775, 4428025.987",
    "4326, 20, 10, 6933, 1929725.605, 1269436.744",
    "4326, 151.2, -33.9, 3577, 1759614.416, -3832061.665",
    "4326, 174.8, -41.3, 2193, 1750697.521, 5426376.623",
    "4326, 174.8, -41.3, 27200, 2660719.740, 5988088.918",
    "4326, 5, 52, 28992, 128410.085, 445806.509",
    "4326, 8, 47, 2056, 2642695.420, 1205590.522",
    "4326, 15, 50, 5514, -703011.882, -1058147.274",
    "4326, 9, 39.5, 3003, 1500030.839, 4372270.302",
    "4326, 115, 5, 29873, 589787.090, 553508.693",
    "4326, 30, -75, 3031, 819391.619, 1419227.916",
    "4326, 10, 50, 54009, 760633.186, 5873471.956",
    "4326, 10, 22, 54030, 924727.533, 2352946.506",
    "4326, 10, 50, 8857, 791039.373, 5985837.899",
    "31467, 3500000, 5540000, 25832, 499925.106, 5538223.625",
    "27700, 430000, 230000, 3035, 3530038.274, 3269352.295",
    "27572, 600000, 2428000, 2154, 651313.026, 6861349.810",
    "28355, 320000, 5810000, 7855, 320000.490, 5810001.472",
  })
  void agreesWithPostgis(int source, double x, double y, int target, double east, double north) {
    assertThat(moved(source, target, x, y))
        .containsExactly(new double[] {east, north, 0}, within(0.01));
    double[] back = moved(target, source, east, north);
    assertThat(back).containsExactly(new double[] {x, y, 0}, within(source == 4326 ? 1e-6 : 0.02));
  }

  @ParameterizedTest
  @CsvSource({
    "4326, 54042, a method that we lack",
    "4326, 104903, the Moon",
    "4326, 9000, a shift that changes with time",
    "27700, 3577, datums on different continents",
    "24100, 24200, projections that are tied by a formula",
    "4978, 27700, a shift in three dimensions",
    "4326, +proj=merc +datum=WGS84 +over, a parameter that would be ignored",
    "4326, +proj=mill +R_A +datum=WGS84, a shift onto a sphere",
    "4326, +proj=hgridshift +grids=systems, a step that names a table"
  })
  void refuses(String source, String target, String what) {
    assertThatThrownBy(() -> Transformation.between(source, target), what)
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }

  @ParameterizedTest
  @CsvSource({"3857, 0, 91", "32631, 93, 0", "3035, -170, -52", "2154, 0, -90", "3857, NaN, 0"})
  void failsOutsideTheDomain(int srid, double longitude, double latitude) {
    assertThatThrownBy(() -> moved(4326, srid, longitude, latitude))
        .hasMessageContaining("outside the projection's domain");
  }

  @ParameterizedTest
  @CsvSource({"27700, -1, 52", "28992, 5, 52", "31370, 4.4, 50.8", "2001, -61.8, 17.1"})
  void theListedTextHasItsDatumsShift(int srid, double longitude, double latitude) {
    CrsTables.Listing listed =
        CrsTables.listings().stream().filter(each -> each.srid() == srid).findAny().orElseThrow();
    double[] point = {longitude, latitude, 0};
    Transformation.between(4326, listed.projText()).apply(point);
    assertThat(point).containsExactly(moved(4326, srid, longitude, latitude), within(0.01));
  }

  @Test
  void testEveryListedTextTransformsAsItsSridDoes() {
    List<Integer> apart = new ArrayList<>();
    int compared = 0;
    for (CrsTables.Listing listed : CrsTables.listings()) {
      try {
        AreaOfUse area = ReferenceSystem.of(listed.srid()).area();
        double[] point = {
          Math.IEEEremainder(area.west() + area.width() / 2, 360),
          (area.south() + area.north()) / 2,
          0
        };
        double[] expected = moved(4326, listed.srid(), point[0], point[1]);
        Transformation.between(CrsTables.projText(4326), listed.projText()).apply(point);
        compared++;
        double tolerance = listed.projText().contains("longlat") ? 1e-5 : 0.01;
        if (Math.hypot(point[0] - expected[0], point[1] - expected[1]) > tolerance) {
          apart.add(listed.srid());
        }
      } catch (SqlException refused) {
        assertThat(refused.blamesStatement()).isTrue();
      }
    }
    assertThat(apart).as("%d of %d", apart.size(), compared).isEmpty();
    assertThat(compared).isGreaterThan(7500);
  }

  /** Replicas must agree, whatever their processors. */
  @Test
  void theBitsAreTheSameOnEveryMachine() {
    long hash = 0;
    for (int srid : new int[] {3857, 3035, 2154, 2056, 27700, 28992, 31467, 54009}) {
      for (int i = 0; i < 1000; i++) {
        double[] there = moved(4326, srid, 5 + i * 0.003, 48 + i * 0.004);
        hash = 31 * hash + Arrays.hashCode(there);
        hash = 31 * hash + Arrays.hashCode(moved(srid, 4326, there[0], there[1]));
      }
    }
    assertThat(hash).isEqualTo(-2600829676915899899L);
  }

  private static double[] moved(int source, int target, double x, double y) {
    double[] point = {x, y, 0};
    Transformation.between(source, target).apply(point);
    return point;
  }
}

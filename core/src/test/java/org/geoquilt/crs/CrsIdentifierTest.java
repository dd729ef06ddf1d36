package org.geoquilt.crs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrsIdentifierTest {
  private static final List<CrsTables.Listing> LISTINGS = CrsTables.listings();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"metre\",1 | \"foot\",0.3048",
        "500000 | 400000",
        "-81] | -80.5]",
        "6378137 | 6371000"
      })
  void testCodeDoesNotOverruleANumber(String listed, String edited) {
    String text = textOf(32617);
    assertThat(CrsIdentifier.identify(text)).hasValue(32617);
    assertThat(CrsIdentifier.identify(text.replace(listed, edited))).isEmpty();
  }

  @Test
  void testDatumIsKnownByItsLaterName() {
    assertThat(
            CrsIdentifier.identify(
                """
                GEOGCS["KGD2002",DATUM["D_Korea_Geodetic_Datum_2002",SPHEROID["GRS_1980",6378137.0,298.257222101]],\
                PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]]"""))
        .hasValue(4737);
  }

  private static String textOf(int srid) {
    return LISTINGS.stream()
        .filter(each -> each.srid() == srid)
        .findAny()
        .orElseThrow()
        .wellKnownText();
  }

  @Test
  void testEveryListedTextKeepsItsCode() {
    assertThat(LISTINGS)
        .filteredOn(each -> each.wellKnownText().matches("(PROJ|GEOG)CS\\[.*"))
        .hasSizeGreaterThan(5000)
        .allSatisfy(
            each -> assertThat(CrsIdentifier.identify(each.wellKnownText())).hasValue(each.srid()));
  }
}

package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.geoquilt.client.load.DateStyles;
import org.geoquilt.client.read.DecimalMark;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.ValueOptions;
import org.geoquilt.data.type.DateOrder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dates, numbers and missing values are read as their file proves, or the load asks. */
@Tag("slow")
class SpeltValuesTest extends FileCases {
  private static InputOptions given(DateOrder order, DecimalMark mark, String... textColumns) {
    return NO_HINTS.with(
        new ValueOptions(null, order, mark, List.of("-9999"), List.of(textColumns), false));
  }

  @ParameterizedTest
  @CsvSource({
    "02/04/2026, 17/04/2026",
    "4/2/2026, 4/17/2026",
    "2.4.2026, 17.4.2026",
    "2. 4. 2026, 17. 4. 2026",
    "02-04-2026, 17-04-2026",
    "2026/4/2, 2026/04/17",
    "2 Apr 2026, 17-APR-2026",
    "'April 2, 2026', 'Apr 17, 2026'"
  })
  void testLaterDateProvesTheOrder(String second, String seventeenth) throws Exception {
    String text = "id;day\n1;%s\n2;%s".formatted(second, seventeenth);
    for (String columns : Arrays.asList(null, "id int, day date")) {
      assertThat(loaded(columns, text, "day + 0")).containsExactly("2026-04-02", "2026-04-17");
    }
  }

  @Test
  void testOrderAppliesToTimestampsArraysAndOtherFormats() throws Exception {
    assertThat(loaded(null, "at\n02/04/2026 3:05 PM\n17/04/2026 10:00\n", "at"))
        .containsExactly("2026-04-02 15:05:00", "2026-04-17 10:00:00");
    assertRefused("days date[]", "days\n{02/04/2026}\n", "--date-order");
    assertThat(
            loaded("days date[]", given(DateOrder.DMY, null), "days", file("days\n{02/04/2026}\n")))
        .containsExactly("{2026-04-02}");
    String feature = "{\"type\": \"Feature\", \"properties\": {\"day\": \"%s/04/2026\"}}\n";
    assertThat(loaded(null, feature.formatted("02") + feature.formatted("17"), "day"))
        .containsExactly("2026-04-02", "2026-04-17");
    Path parquet = workspace.export("SELECT '02/04/2026' AS day", "a.parquet");
    assertRefused("day date", workspace.request("t", parquet), "row 1", "--date-order");
  }

  @Test
  void testAmbiguousDateFailsTheWholeLoad() throws Exception {
    for (String day : List.of("02/04/2026", "17/04/26", "02.04.26", "2-Apr-26")) {
      Path file = file("day\n2026-01-01\n" + day + "\n");
      for (String columns : Arrays.asList(null, "day date", "day timestamptz")) {
        assertRefused(columns, withRejects(file), "line 3", day, "--date-order");
      }
    }
    for (String day : List.of("Feb 03 04", "040203", "02/04/02026")) {
      assertRefused("day date", "day\n" + day + "\n", "line 2", day);
    }
  }

  @Test
  void testOrderThatChangesWithinAFileFailsTheWholeLoad() throws Exception {
    Path file = file("day\n17/04/2026\n02/04/2026\n04/18/2026\n");
    assertRefused("day date", withRejects(file), "line 2", "line 4", "order");
    assertRefused(
        "day date", withRejects(file).reading(given(DateOrder.DMY, null)), "line 4", "DMY");
  }

  @Test
  void testEachFileProvesItsOwnOrder() throws Exception {
    Path british = file("a.csv", "day\n02/04/2026\n17/04/2026\n");
    Path american = file("b.csv", "day\n02/04/2026\n04/18/2026\n");
    assertThat(loaded(null, NO_HINTS, "day", british, american))
        .containsExactly("2026-02-04", "2026-04-02", "2026-04-17", "2026-04-18");
    assertRefused(
        null, workspace.request("t", british, file("c.csv", "day\n03/04/2026\n")), "c.csv");
  }

  @ParameterizedTest
  @CsvSource({"DMY, 2003-02-01", "MDY, 2003-01-02", "YMD, 2001-02-03"})
  void testGivenOrderDecides(DateOrder order, String day) throws Exception {
    assertThat(loaded(null, given(order, null), "day", file("day\n01/02/03\n")))
        .containsExactly(day);
  }

  @Test
  void testOrderOfTheRoleAndOfVariables() throws Exception {
    assertThat(DateStyles.ofVariables(Map.of("PGOPTIONS", "-c DateStyle=ISO,\\ DMY -c a=ymd")))
        .isEqualTo(DateOrder.DMY);
    assertThat(
            DateStyles.ofVariables(
                Map.of("PGDATESTYLE", "iso, mdy", "PGOPTIONS", "--datestyle=dmy")))
        .isEqualTo(DateOrder.MDY);
    assertThat(DateStyles.ofVariables(Map.of("PGDATESTYLE", "ISO"))).isNull();
    String role = analyst.run("SELECT session_user").getFirst();
    analyst.run("ALTER ROLE " + role + " SET DateStyle = 'ISO, DMY'");
    try {
      assertThat(loaded("day date", "day\n02/04/2026\n", "day")).containsExactly("2026-04-02");
    } finally {
      analyst.run("ALTER ROLE " + role + " RESET DateStyle");
    }
  }

  @Test
  void testTextThatOnlyResemblesDatesIsKept() throws Exception {
    assertThat(loaded(null, "a,b\n1.2.10,02/04/2026\n1.2.11,unknown\n", "*"))
        .containsExactly("1.2.10|02/04/2026", "1.2.11|unknown");
    assertThat(loaded(null, given(null, null, "plot"), "*", file("Plot\n10-11-12\n")))
        .containsExactly("10-11-12");
  }

  @Test
  void testDecimalCommasAndGroupsOfDigits() throws Exception {
    for (String text :
        List.of(
            "n;m;lon;lat\n1.234;1.234,5;5,125;50,125\n",
            "n\tm\tlon\tlat\n1 234\t1234,5\t5,125\t50,125\n",
            "n,m,lon,lat\n1234,\"1234,5\",\"5,125\",\"50,125\"\n",
            "n, m, lon, lat\n1234,\"1,234.5\", 5.125, 50.125\n")) {
      for (String columns : Arrays.asList(null, "n int, m numeric, geom geometry")) {
        assertThat(loaded(columns, text, "n + 1, m + 1, ST_AsText(geom)"))
            .as(text)
            .containsExactly("1235|1235.5|POINT(5.125 50.125)");
      }
    }
    assertThat(loaded(null, "n;lon;lat\n1.234;5.125;50.125\n", "n")).containsExactly("1.234");
    assertThat(loaded(null, "n;lon;lat\n\u22122,5;\u22125,5;1\n", "n, ST_X(geom)"))
        .containsExactly("-2.5|-5.5");
    assertThat(loaded(null, "plots,n\n\"1,5\",2\n", "plots")).containsExactly("1,5");
  }

  @Test
  void testAddressIsNoNumber() throws Exception {
    assertThat(loaded(null, "id;host\n1;192.168.100.200\n", "host"))
        .containsExactly("192.168.100.200");
  }

  @Test
  void testAmbiguousNumberFailsTheWholeLoad() throws Exception {
    for (String text : List.of("id;n\n1;1,234\n", "id;n\n1;1.234\n", "id,n\n1,\"1,234\"\n")) {
      for (String columns : Arrays.asList(null, "id int, n numeric")) {
        assertRefused(columns, withRejects(file(text)), "line 2", "234", "--decimal-mark");
      }
    }
    assertRefused(null, "plots,area\n\"101,102\",2.5\n", "101,102", "--text");
    Path file = file("id;n\n1;1,234\n");
    assertThat(loaded(null, given(null, DecimalMark.POINT), "n", file)).containsExactly("1234");
    assertThat(loaded(null, given(null, DecimalMark.COMMA), "n", file)).containsExactly("1.234");
  }

  @Test
  void testMarksOfMissingValuesAreNullExceptInText() throws Exception {
    String text = "n,day,country,lon,lat\nNA,#N/A,NA,NA,NA\n3,2026-01-01,ZA,1,2\n12,NULL,,1,2\n";
    for (String columns : Arrays.asList(null, "n int, day date, country text, geom geometry")) {
      assertThat(loaded(columns, text, "max(n), count(day), min(country), count(geom)"))
          .containsExactly("12|1|NA|2");
    }
    assertThat(loaded(null, given(null, null), "min(n)", file("n\n-9999\n3\n")))
        .containsExactly("3");
    assertThat(loaded(null, "n\n-Infinity\n3\nNaN\n", "n + 1"))
        .containsExactly("-Infinity", "4", "NaN");
  }

  @Test
  void testPlaceholderAmongNumbersIsNotGuessed() throws Exception {
    for (String placeholder : List.of("-", "?", "#DIV/0!", "n.d.")) {
      assertRefused(null, "n\n3\n" + placeholder + "\n12\n", "line 3", placeholder, "--null");
    }
    assertThat(loaded(null, "note\n-\nelm\n", "note")).containsExactly("-", "elm");
  }

  @ParameterizedTest
  @CsvSource({
    "date, 2024-05-01T23:30:00, 2024-05-01",
    "date, 2024-05-01 00:00:00-08, 2024-05-01",
    "timestamp, 2024-05-01 23:30:00-08:00, 2024-05-01 23:30:00",
    "timestamp(0), 2024-05-01 23:30:00.25, 2024-05-01 23:30:00",
    "timestamp, 2024-05-01 23:30:00.0000001, 2024-05-01 23:30:00",
    "time, 2024-05-01 23:30:00, 23:30:00",
    "time, 23:30:00+02, 23:30:00",
    "interval, 1.0000001 seconds, 00:00:01",
    "'numeric(5, 2)', 1.005, 1.01",
    "real, 16777217, 1.6777216e+07",
    "real, 38.123456789, 38.123455",
    "float8, 9007199254740993, 9.007199254740992e+15",
    "real[], {16777217}, {1.6777216e+07}",
    "date[], {2024-05-01T10:00}, {2024-05-01}",
    "varchar(2), 'ab  ', ab"
  })
  void testNarrowingIsABadRowUnlessAskedFor(String type, String value, String rounded)
      throws Exception {
    assertRefused("v " + type, "v\n" + value + "\n", "line 2", "column v", "--round");
    assertThat(loaded("v " + type, ROUNDING, "v::text", file("v\n" + value + "\n")))
        .containsExactly(rounded);
  }

  @ParameterizedTest
  @CsvSource({
    "date, 2024-05-01T00:00:00Z, 2024-05-01",
    "timestamp, 2024-05-01T23:30:00.120000000Z, 2024-05-01 23:30:00.12",
    "'numeric(5, 2)', 1.500, 1.50",
    "real, 0.10000000149011612, 0.1",
    "float8, 1.000000000000000056e-01, 0.1",
    "integer, 3.0, 3"
  })
  void testValueThatLosesNothingFits(String type, String value, String stored) throws Exception {
    assertThat(loaded("v " + type, "v\n" + value + "\n", "v::text")).containsExactly(stored);
  }

  @ParameterizedTest
  @ValueSource(strings = {"555 123 456", "192.168.100.200", "10.100.100.200", "101,102,103"})
  void testCodeInGroupsOfThreeStaysText(String code) throws Exception {
    assertThat(loaded(null, "id;code;lon;lat\n1;" + code + ";1,5;2,5\n", "code"))
        .containsExactly(code);
    assertThat(loaded(null, "id,code\n1,\"" + code + "\"\n", "code")).containsExactly(code);
  }

  @Test
  void testGroupsOfThreeAreANumberBesideAQuantity() throws Exception {
    assertThat(loaded(null, "id;n\n1;555 123 456\n2;12 500\n", "n"))
        .containsExactly("12500", "555123456");
    assertThat(loaded("id int, n int", "id;n\n1;555 123 456\n", "n")).containsExactly("555123456");
  }

  @Test
  void testPointGroupsDigitsBesideDecimalCommasInACommaSeparatedFile() throws Exception {
    assertThat(loaded(null, "n,lon,lat\n1.234,\"1,5\",\"2,5\"\n", "n")).containsExactly("1234");
    assertThat(loaded("id int, n numeric", "id,n\n1,1.234\n2,\"12,5\"\n", "n"))
        .containsExactly("12.5", "1234");
    assertThat(loaded(null, "n,list\n1.234,\"1,5\"\n", "n, list")).containsExactly("1.234|1,5");
  }
}

package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.ValueOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Titles, empty rows, other names of coordinates and partitioned folders lose nothing. */
@Tag("slow")
class FileLayoutsTest extends FileCases {
  private static final String SIGHTINGS = "species text, geom geometry(Point, 4326)";
  private static final String SIGHTING = "species, ST_AsText(geom)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Spring survey,,\nspecies,lat,lon\na,38.1,-122.4\n",
        "Spring survey\n\nSite:,North\n,,\nspecies,lat,lon\n\na,38.1,-122.4\n,,\n , ,\n",
        "# Made on 2 April, by me\r\nspecies;lat;lon\r\na;38,1;-122,4\r\n;;\r\n",
        "\"Spring\nsurvey\"\t\t\nspecies\tlat\tlon\na\t38.1\t-122.4\n",
        "sep=;\nSpring survey\nspecies;lat;lon\na;38.1;-122.4\n",
        "species|lat|lon\na|38.1|-122.4\n",
        "species,lat,lon,,\na,38.1,-122.4,,\n",
        "species,Decimal Latitude,Decimal Longitude\na,38.1,-122.4\n",
        "species,decimal_latitude,DECIMAL-LONGITUDE\na,38.1,-122.4\n",
        "species,Latitude (°N),Longitude [deg E]\na,38.1,-122.4\n",
        "species,LAT_WGS84,LONG_WGS84\na,38.1,-122.4\n",
        "species,siteLat,siteLng\na,38.1,-122.4\n",
        "species,POINT_Y,POINT_X\na,38.1,-122.4\n",
        "species,footprintWKT\na,POINT(-122.4 38.1)\n"
      })
  void testFileGivesTheSameAsACleanOne(String text) throws Exception {
    for (String columns : Arrays.asList(null, SIGHTINGS)) {
      assertThat(loaded(columns, text, SIGHTING)).containsExactly("a|POINT(-122.4 38.1)");
      assertThat(
              analyst.run(
                  "SELECT column_name FROM information_schema.columns WHERE table_name = 't'"))
          .containsExactlyInAnyOrder("species", "geom");
    }
  }

  @Test
  void testTitleAboveATableWithoutShapes() throws Exception {
    Path file = file("Counts,\n\nkind,n\nelm,1");
    assertThat(loaded(null, NO_HINTS, "kind, n", file)).containsExactly("elm|1");
    assertThat(new InputFile(file, NO_HINTS).remarks())
        .satisfiesExactly(
            title -> assertThat(title).contains("line 3"),
            end -> assertThat(end).contains("no line end"));
    assertRefused("kind text, n int", "Counts,\n\nkind,n\nelm,x\nfir,1\n", "line 4");
  }

  @Test
  void testRowsAreNotTakenForATitleOrAHeader() throws Exception {
    assertThat(loaded(null, "name,about\ngeometry,a shape\nlat,north\n", "name"))
        .containsExactly("geometry", "lat");
    assertThat(loaded(null, ",value\na,none\nb,3\n", "count(*)")).containsExactly("2");
    assertThat(loaded(null, "country,2019,2020\nPeru,1,2\n", "country")).containsExactly("Peru");
    assertRefused(null, "a,38.1,-122.4\nb,38.2,-122.5\n", "line 1", "header");
    assertRefused(null, "kind,n\nelm,1\nkind,n\nfir,2\n", "line 3", "repeats the header");
  }

  @Test
  void testUnclearHeaderNeedsItsLine() throws Exception {
    InputOptions second =
        NO_HINTS.with(new ValueOptions(2, null, null, List.of(), List.of(), false));
    for (String text :
        List.of("Trees,\nkind,bark\nelm,rough\n", "Trees, spring, all\nkind,lat,lon\nelm,1,2\n")) {
      assertRefused(null, text, "line 2", "--header-line");
      assertThat(loaded(null, second, "kind", file(text))).containsExactly("elm");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from_lat,from_lon,to_lat,to_lon",
        "a,b,Lat (S),Long (W)",
        "lat_deg,lat_min,lon_deg,lon_min",
        "a,b,Easting,Northing",
        "a,b,Latitude,Longtude"
      })
  void testUnclearCoordinatesAreNotGuessed(String header) throws Exception {
    String text = header + "\n1,2,3,4\n";
    assertRefused(null, text, "--longitude", "--no-geometry");
    InputOptions plain =
        new InputOptions(
            null, null, null, null, true, false, null, null, false, false, ValueOptions.DEFAULTS);
    assertThat(loaded(null, plain, "*", file(text))).containsExactly("1|2|3|4");
    workspace.load("t", file(text));
    assertThat(select("count(*)")).containsExactly("2");
  }

  @Test
  void testTwoPairsOfCoordinates() throws Exception {
    String gbif =
        "Verbatim Latitude,Verbatim Longitude,Decimal Latitude,Decimal Longitude\n1N,2E,1,2\n";
    assertThat(loaded(null, gbif, "ST_AsText(geom)")).containsExactly("POINT(2 1)");
    Workspace.Request both =
        workspace.request("t", file("Easting,Northing,lat,lon\n530000,180000,51.5,-0.1\n"));
    assertRefused(
        null, both.reading(new InputOptions(27700, null, null, null)), "Easting", "--longitude");
  }

  @Test
  void testCoordinatesFillATableWithoutShapes() throws Exception {
    assertThat(loaded("site_lat float8, site_lon float8", "site_lat,site_lon\n1,2\n", "*"))
        .containsExactly("1|2");
    assertRefused("site_lat float8", "site_lat,site_lon\n1,2\n", "no column");
  }

  @Test
  void testTwoColumnsOfShapesMustAgree() throws Exception {
    assertThat(loaded(null, "wkt,geom\nPOINT(2 0),SRID=3857;POINT(2 0)\n", "ST_AsText(geom, 6)"))
        .containsExactly("POINT(0.000018 0)");
    assertRefused(
        null, withRejects(file("wkt,geometry\nPOINT(1 1),POINT(2 2)\n")), "line 2", "--wkt");
    assertRefused(null, "start,end\nPOINT(1 1),POINT(2 2)\n", "start", "--wkt");
  }

  @Test
  void testReplacingWithNoRowsIsRefused() throws Exception {
    workspace.load("t", file("id,lon,lat\n1,5,50\n"));
    for (String text :
        List.of(
            "id,lon,lat\n",
            "id,lon,lat\n,,\n",
            "id,lon,lat\n1,540000,4215000\n",
            "{\"type\": \"FeatureCollection\", \"features\": []}")) {
      Workspace.Request request = withRejects(file(text)).replacing();
      assertThatThrownBy(() -> workspace.run(request), text).hasMessageContaining("empty");
      assertThat(select("id")).containsExactly("1");
    }
  }

  @Test
  void testPartitionKeysBecomeColumns() throws Exception {
    Path root = file("p/_SUCCESS", "").getParent();
    file("p/year=2020/place=S%C3%A3o Paulo%2F+5%/a.csv", "id\n1\n");
    file("p/year=__HIVE_DEFAULT_PARTITION__/place=x/.a.crc", "\0");
    workspace.export("SELECT 2 AS id", "p/year=__HIVE_DEFAULT_PARTITION__/place=x/a.parquet");
    file("p/year=2021/place=y/a.csv", "id,year\n3,2021\n");

    assertThat(loaded(null, NO_HINTS, "id, year + 1, place", root))
        .containsExactly("1|2021|São Paulo/+5%", "2||x", "3|2022|y");
    assertRefused(
        "id int, year int, town text", workspace.request("t", root), "no column \"place\"");
    assertRefused(
        null, workspace.request("t", file("year=1/a.csv", "year\n2\n")), "--no-partition-keys");
    file("p/_delta_log/0.json", "{}");
    assertThatThrownBy(() -> workspace.load("t", root)).hasMessageContaining("Delta Lake");
  }

  @Test
  void testLabelCoversPartitionKeysAndOptions() throws Exception {
    Path first = file("year=1/a.csv", "id\n1\n");
    Workspace.Request request = workspace.request("t", first);
    workspace.run(request);
    Workspace.Request moved =
        new Workspace.Request(
            "t",
            List.of(file("year=2/a.csv", "id\n1\n")),
            false,
            false,
            null,
            request.label(),
            NO_HINTS);
    for (Workspace.Request other : List.of(moved, request.reading(ROUNDING))) {
      assertThatThrownBy(() -> workspace.run(other)).hasMessageContaining(request.label());
    }
  }

  @Test
  void testEmptyTextIsNotNull() throws Exception {
    assertThat(loaded(null, "a,b\n\"\",\"\"\n", "count(a)")).containsExactly("1");
    Path file = workspace.export("SELECT * FROM (VALUES (1, ''), (2, NULL)) v (id, note)", "a.csv");
    assertThat(loaded(null, NO_HINTS, "id, note IS NULL", file)).containsExactly("1|f", "2|t");
    assertThat(loaded(null, "\"id\",\"note\"\n\"1\",\"\"\n", "note IS NULL")).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LATDD,LONDD",
        "declat,declong",
        "INTPTLAT,INTPTLON",
        "YCOORD,XCOORD",
        "Breitengrad,Längengrad"
      })
  void testCoordinatesWhoseNamesAreOneWord(String names) throws Exception {
    assertThat(loaded(null, "flat," + names + "\n1,52.5,13.4\n", "ST_AsText(geom)"))
        .containsExactly("POINT(13.4 52.5)");
  }

  @Test
  void testTwoPairsWhoseNamesAreOneWordAreRefused() throws Exception {
    assertRefused(null, "startlat,startlon,endlat,endlon\n1,2,3,4\n", "not clear", "endlon");
  }

  @Test
  void testLatitudeAndLongitudeGoBeforeXAndY() throws Exception {
    assertThat(
            loaded(null, "x,y,Latitude (deg),Longitude (deg)\n3,4,52.5,13.4\n", "ST_AsText(geom)"))
        .containsExactly("POINT(13.4 52.5)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lat_hemisphere,lon,lon_hemisphere",
        "GPSLatitude,GPSLatitudeRef,GPSLongitude,GPSLongitudeRef",
        "Lat,N/S,Lon,E/W"
      })
  void testCoordinatesWithTheirHemispheresApartAreRefused(String names) throws Exception {
    assertRefused(null, names + "\n33.5,S,70.4,W\n", "not clear");
  }

  @Test
  void testHeaderAboveRowsWithUnquotedCommasIsNoTitle() throws Exception {
    assertRefused(
        null,
        "address\nMain Street, Springfield\nHigh Street, Leeds\nMill Lane, York\nLow Road, 12\n",
        "--header-line");
  }

  @Test
  void testFeatureIdIsKeptBesideAPropertyOfThatName() throws Exception {
    String features =
        """
        {"type": "Feature", "id": "way/1", "properties": {"id": 7}, "geometry": null}
        {"type": "Feature", "id": 8, "properties": {"id": 8}, "geometry": null}""";
    assertThat(loaded(null, features, "id, coalesce(feature_id, 'none')"))
        .containsExactly("7|way/1", "8|8");
    assertThat(loaded("id int, geom geometry", features, "id, feature_id"))
        .containsExactly("7|way/1", "8|8");
    assertThat(loaded("id int, geom geometry", ROUNDING, "id", file(features)))
        .containsExactly("7", "8");
  }

  @Test
  void testLaterLoadPutsFeatureIdsWhereTheFirstDid() throws Exception {
    String feature =
        "{\"type\": \"Feature\", \"id\": \"way/%d\", \"properties\": {%s}, \"geometry\": null}";
    loaded(null, feature.formatted(1, "\"id\": \"A7\""), "id");
    workspace.run(workspace.request("t", file("later", feature.formatted(3, ""))));

    assertThat(select("feature_id, id")).containsExactly("way/1|A7", "way/3|");
  }

  @Test
  void testColumnOfAPropertyNeverTakesFeatureIds() throws Exception {
    String feature =
        "{\"type\": \"Feature\", \"id\": \"way/%d\", \"properties\": {%s}, \"geometry\": null}";
    loaded(null, feature.formatted(1, "\"feature_id\": \"A7\""), "id");
    workspace.run(workspace.request("t", file("later", feature.formatted(3, ""))));

    assertThat(select("id, feature_id")).containsExactly("way/1|A7", "way/3|");
  }

  @Test
  void testNameThatOnlyEndsLikeAHemisphereIsAnOrdinaryColumn() throws Exception {
    assertThat(loaded(null, "plat_ref,lon,lat\nB7,1,2\n", "ST_AsText(geom)"))
        .containsExactly("POINT(1 2)");
  }
}

package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.RandomParquet;
import org.geoquilt.client.read.RowBox;
import org.junit.jupiter.api.Test;

/**
 * Files of more rows than a new table's types are guessed from, and files that are cut to a box.
 */
class LargeFilesTest extends FileCases {
  private static final int ROWS = 40_000;
  private static final int LATE = 39_000;

  private static String csv(IntFunction<String> count) {
    return IntStream.range(0, ROWS)
        .mapToObj(row -> row + "," + count.apply(row) + ",1.5," + (row % 80) + "\n")
        .collect(Collectors.joining("", "id,n,lon,lat\n", ""));
  }

  @Test
  void testALateValueDecidesTheType() throws Exception {
    // The first does not fit a bigint. The second does, and yet calls for another type.
    for (List<String> each : List.of(List.of("X", "text"), List.of("7.0", "double precision"))) {
      table(null);
      Path file = file(csv(row -> row == LATE ? each.getFirst() : "1"));
      FileLoad.Loaded loaded = (FileLoad.Loaded) workspace.run(withRejects(file));

      assertThat(loaded.created()).contains("n " + each.getLast());
      assertThat(loaded.rejected()).isZero();
      assertThat(select("count(DISTINCT id), count(*)")).containsExactly(ROWS + "|" + ROWS);
    }
  }

  @Test
  void testALateBadRowIsNamedOrSetAsideOnce() throws Exception {
    Path file = file(csv(row -> row == LATE ? "1,2" : "1"));
    assertRefused(null, workspace.request("t", file), "line " + (LATE + 2), "it has 5 fields");

    workspace.run(withRejects(file));
    assertThat(select("count(*)")).containsExactly(Integer.toString(ROWS - 1));
    assertThat(Files.readAllLines(workspace.directory().resolve("bad.csv"))).hasSize(2);
  }

  @Test
  void testALaterFileMayBringAColumn() throws Exception {
    workspace.load("t", file(csv(_ -> "1")), file("later", "id,note,lon,lat\n-1,a,1,2\n"));

    assertThat(select("count(*), max(note)")).containsExactly(ROWS + 1 + "|a");
  }

  @Test
  void testABoxKeepsTheShapesThatMeetIt() throws Exception {
    Path file =
        file(
            """
            id,wkt
            1,POINT(1 1)
            2,POINT(1.001 1)
            3,"LINESTRING(-1 0.5,2 0.5)"
            4,"LINESTRING(0.5 2,2 0.5)"
            5,
            6,POINT(179 0)
            7,POINT(-179 0)
            """);
    assertThat(loaded(null, within("0,0,1,1"), "id", file)).containsExactly("1", "3");
    assertThat(loaded(null, within("170,-1,-170,1"), "id", file)).containsExactly("6", "7");
    assertRefused(
        null,
        workspace.request("t", file("bad", "id,wkt\n1,POINT(9)\n")).reading(within("0,0,1,1")),
        "line 2");
    assertRefused(
        null,
        workspace.request("t", file("flat", "id\n1\n")).reading(within("0,0,1,1")),
        "--bbox needs a geometry");
  }

  @Test
  void testABoxSkipsTheRowGroupsOutsideIt() throws Exception {
    Path path = workspace.directory().resolve("points.parquet");
    List<Long> starts = RandomParquet.writePoints(path, 100, 10);
    byte[] bytes = Files.readAllBytes(path);
    for (long start : List.of(starts.get(0), starts.get(1), starts.get(4), starts.get(9))) {
      byte[] noise = new byte[20];
      new Random(start).nextBytes(noise);
      System.arraycopy(noise, 0, bytes, (int) start, noise.length);
    }
    Files.write(path, bytes);

    assertThat(loaded(null, within("29,0,39.5,2"), "min(id), max(id), count(*)", path))
        .containsExactly("29|39|11");
    assertRefused(
        null, workspace.request("t", path).reading(within("29,0,40,2")), "cannot be read");
  }

  @Test
  void testABoxDoesNotHideThatAFileWasCut() throws Exception {
    String rows = "lon,lat,day\n1,1,2020-01-01\n50,50,";
    String columns = "day date, geom geometry";
    assertRefused(
        columns,
        workspace.request("t", file(rows + "2020-0")).reading(within("0,0,2,2")),
        "cut short in line 3");
    for (String whole : List.of("2020-01-02", "2020-0\n")) {
      assertThat(loaded(columns, within("0,0,2,2"), "day", file(rows + whole)))
          .containsExactly("2020-01-01");
    }
  }

  /** The first hundred rows are read one by one, and so are the control for the others. */
  @Test
  void testEachFootprintKeepsItsOwnSystem() throws Exception {
    String point = "010100000000000000000024400000000000004940";
    String text =
        IntStream.range(0, 400)
            .mapToObj(row -> "10,50,%s,EPSG:%d\n".formatted(point, row % 200 == 50 ? 4230 : 4326))
            .collect(Collectors.joining("", "lon,lat,footprintWKT,footprintSRS\n", ""));
    assertThat(
            loaded(
                "geom geometry, footprintwkt geometry(Point, 4326), footprintsrs text",
                text,
                "DISTINCT footprintsrs, ST_X(footprintwkt) = 10"))
        .containsExactly("EPSG:4230|f", "EPSG:4326|t");
  }

  private static InputOptions within(String box) {
    return NO_HINTS.within(RowBox.parse(box));
  }
}

package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.geoquilt.TestSize;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.RandomParquet;
import org.geoquilt.client.read.RowBox;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;

/** Neither the names of a Parquet file's fields nor its statistics change what is loaded. */
class ParquetPositionsTest extends FileCases {
  /** A field's name is a letter and then its position, which is taken out of the footer. */
  private static final List<String> KINDS =
      List.of(
          "required int64 %s;",
          "optional binary %s (STRING);",
          "optional double %s;",
          "repeated int32 %s;",
          "optional group %s { required int32 m0; optional binary m1 (STRING); }");

  private static final String COVERED =
      """
      {"primary_column": "geom", "columns": {"geom": {"encoding": "WKB", "covering": {"bbox":
        {"xmin": ["box", "w"], "ymin": ["box", "s"], "xmax": ["box", "e"], "ymax": ["box", "n"]}}}}}""";

  private Path path() {
    return workspace.directory().resolve("rows.parquet");
  }

  private static MessageType schemaOf(String fields) {
    return MessageTypeParser.parseMessageType("message m {" + fields + "}");
  }

  private static InputOptions within(String box) {
    return NO_HINTS.within(RowBox.parse(box));
  }

  /** Returns the text that the value should have in the table. */
  private static String add(Group row, int field, int kind, int value) {
    switch (kind) {
      case 0 -> row.add(field, (long) value);
      case 1 -> row.add(field, "t" + value);
      case 2 -> row.add(field, value + 0.5);
      case 3 -> row.add(field, value);
      default -> row.addGroup(field).append("m0", value).append("m1", "t" + value);
    }
    return List.of("#", "t#", "#.5", "[#]", "{\"m\":#,\"m_2\":\"t#\"}")
        .get(kind)
        .replace("#", "" + value);
  }

  @Test
  void testEachFieldKeepsItsValuesAmongNamesakes() throws Exception {
    for (int seed = 0; seed < TestSize.briefOrFull(10, 60); seed++) {
      Random random = new Random(seed * 7919L);
      int[] kinds = random.ints(random.nextInt(2, 7), 0, KINDS.size()).toArray();
      StringBuilder fields = new StringBuilder();
      for (int field = 0; field < kinds.length; field++) {
        fields.append(
            KINDS.get(kinds[field]).formatted((random.nextInt(4) > 0 ? "a" : "b") + field));
      }
      MessageType schema = schemaOf(fields.toString());
      List<String> expected = new ArrayList<>();
      try (ParquetWriter<Group> out =
          RandomParquet.writerOf(path(), schema, "{}").withRowGroupRowCountLimit(4).build()) {
        for (int number = 0; number < 9; number++) {
          Group row = new SimpleGroup(schema);
          List<String> values = new ArrayList<>();
          for (int field = 0; field < kinds.length; field++) {
            values.add(add(row, field, kinds[field], random.nextInt(1000)));
          }
          out.write(row);
          expected.add(String.join("|", values));
        }
      }
      RandomParquet.removeDigitsFromNames(path());

      table(null);
      workspace.load("t", path());
      assertThat(analyst.run("TABLE t")).as("seed " + seed).hasSameElementsAs(expected);
    }
  }

  @Test
  void testBoxIsNotJudgedByTheStatisticsOfANamesake() throws Exception {
    MessageType schema =
        schemaOf("required double lon0; required double lat; required binary lon1 (STRING);");
    try (ParquetWriter<Group> out = RandomParquet.writerOf(path(), schema, "{}").build()) {
      out.write(new SimpleGroup(schema).append("lon0", 5.0).append("lat", 6.0).append("lon1", "E"));
    }
    RandomParquet.removeDigitsFromNames(path());
    assertThat(loaded(null, within("4,4,7,7"), "*", path()))
        .singleElement()
        .asString()
        .startsWith("E|");
  }

  @Test
  void testDescriptionOfANameThatTwoFieldsHaveIsRefused() throws Exception {
    MessageType schema = schemaOf("required binary geom0; required binary geom1;");
    try (ParquetWriter<Group> out = RandomParquet.writerOf(path(), schema, COVERED).build()) {
      out.write(
          new SimpleGroup(schema)
              .append("geom0", wkb("POINT(1 2)"))
              .append("geom1", wkb("POINT(3 4)")));
    }
    RandomParquet.removeDigitsFromNames(path());
    assertRefused(null, workspace.request("t", path()), "\"geom\"", "several fields");
  }

  private static Binary wkb(String text) {
    return Binary.fromConstantByteArray(
        Ewkb.write((Geometry) TextFormat.parse(Type.GEOMETRY, text)));
  }

  /** Each row has two points. Its covering runs east from the first, so it wraps now and then. */
  private void writePairs(int[] wests, int[] easts, boolean inFloats) throws IOException {
    MessageType schema =
        schemaOf(
            """
            required int32 id; required binary geom;
            optional group box { optional # w; optional # s; optional # e; optional # n; }"""
                .replace("#", inFloats ? "float" : "double"));
    try (ParquetWriter<Group> out =
        RandomParquet.writerOf(path(), schema, COVERED).withRowGroupRowCountLimit(3).build()) {
      for (int id = 0; id < wests.length; id++) {
        Group row = new SimpleGroup(schema).append("id", id);
        row.add("geom", wkb("MULTIPOINT(%d 1, %d 1)".formatted(wests[id], easts[id])));
        Group box = row.addGroup("box");
        int[] sides = {wests[id], 1, easts[id], 1};
        for (int side = 0; side < sides.length; side++) {
          if (inFloats) {
            box.add(side, (float) sides[side]);
          } else {
            box.add(side, (double) sides[side]);
          }
        }
        out.write(row);
      }
    }
  }

  @Test
  void testBoxFindsShapesWhoseCoveringsCrossTheAntimeridian() throws Exception {
    for (int seed = 0; seed < TestSize.briefOrFull(10, 60); seed++) {
      Random random = new Random(seed * 7919L);
      int[] wests = random.ints(30, 100, 181).toArray();
      int[] easts =
          IntStream.of(wests).map(west -> (west + random.nextInt(50) + 180) % 360 - 180).toArray();
      writePairs(wests, easts, random.nextBoolean());
      int from = random.nextBoolean() ? random.nextInt(150, 172) : random.nextInt(-180, -160);

      assertThat(
              loaded(
                  "id int, geom geometry", within(from + ",0," + (from + 9) + ",2"), "id", path()))
          .as("seed " + seed)
          .containsExactlyElementsOf(
              IntStream.range(0, wests.length)
                  .filter(
                      id ->
                          IntStream.of(wests[id], easts[id])
                              .anyMatch(x -> x >= from && x <= from + 9))
                  .mapToObj(Integer::toString)
                  .toList());
    }
  }
}

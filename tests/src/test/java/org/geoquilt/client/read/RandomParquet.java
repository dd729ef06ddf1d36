package org.geoquilt.client.read;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;

/** Writes GeoParquet files of many types, with random encodings, pages and row groups. */
public final class RandomParquet {
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message rows {
            required int64 id;
            optional boolean flag;
            optional int32 small (INTEGER(32,false));
            optional int32 day (DATE);
            optional int64 seen (TIMESTAMP(NANOS,true));
            optional int64 noted (TIMESTAMP(MILLIS,false));
            optional int96 spark;
            optional float weight;
            optional double height;
            optional int64 price (DECIMAL(15,2));
            optional fixed_len_byte_array(9) wide (DECIMAL(20,3));
            optional binary name (STRING);
            optional binary raw;
            repeated int32 counts;
            optional binary geom;
          }""");
  private static final String GEO =
      """
      {"primary_column": "geom", "columns": {"geom": {"encoding": "WKB"}}}""";

  /** Shapes of every kind that a load treats in a way of its own, in hexadecimal EWKB. */
  public static final List<String> ODD_SHAPES =
      Stream.concat(
              Stream.of(
                      "POINT(0 0)",
                      "POINT(-0 1)",
                      "POINT(200 1)",
                      "POINT(1 95)",
                      "POINT EMPTY",
                      "POINT Z(1 2 3)",
                      "SRID=4326;POINT(1 2)",
                      "SRID=3857;POINT(0 0)",
                      "SRID=3857;POINT(100 50)",
                      "LINESTRING(0 0,170 40)",
                      "LINESTRING(0 0,400 1)",
                      "POLYGON((0 0,1 0,1 1,0 0))",
                      "POLYGON((0 0,2 2,2 0,0 2,0 0))",
                      "POLYGON((0 0,9 0,9 9,0 0),(5 1,6 1,6 2,5 1))",
                      "MULTIPOINT(1 2,3 4)",
                      "MULTIPOLYGON(((0 0,1 0,1 1,0 0)),EMPTY)",
                      "MULTIPOLYGON(((0 0,1 0,1 1,0 0)),((5 5,6 5,6 6,5 5)))",
                      "GEOMETRYCOLLECTION(POINT(1 2))")
                  .map(RandomParquet::hex),
              Stream.of(
                  hex("POLYGON((0 0,1 0,1 1,0 0))").replaceFirst("0000$", "F03F"),
                  hex("LINESTRING(0 0,1 1)").replaceFirst("F03F$", "F87F"),
                  hex("POINT(1 2)") + "00",
                  hex("LINESTRING(0 0,1 1)").substring(0, 60),
                  "00000000013FF00000000000004000000000000000"))
          .toList();

  private final Random random;
  private final int rarity;

  /** About one value in so many is NULL, and as many are odd. */
  private RandomParquet(Random random, int rarity) {
    this.random = random;
    this.rarity = rarity;
  }

  private static String hex(String text) {
    return TextFormat.print(Type.GEOMETRY, (Geometry) TextFormat.parse(Type.GEOMETRY, text));
  }

  /** The usual shape of a row is the point (its number / 100, 1). */
  public static Path write(Path file, int rows, int rarity, Random random) throws IOException {
    RandomParquet values = new RandomParquet(random, rarity);
    try (ParquetWriter<Group> out =
        writerOf(file, SCHEMA, GEO)
            .withWriterVersion(WriterVersion.values()[random.nextInt(2)])
            .withDictionaryEncoding(random.nextBoolean())
            .withDictionaryPageSize(1 << random.nextInt(8, 16))
            .withByteStreamSplitEncoding(random.nextBoolean())
            .withPageWriteChecksumEnabled(random.nextBoolean())
            .withCompressionCodec(
                random.nextBoolean()
                    ? CompressionCodecName.SNAPPY
                    : CompressionCodecName.UNCOMPRESSED)
            .withPageSize(1 << random.nextInt(7, 14))
            .withRowGroupRowCountLimit(random.nextInt(rows / 4, 2 * rows))
            .build()) {
      for (int row = 0; row < rows; row++) {
        out.write(values.row(row));
      }
    }
    return file;
  }

  /**
   * Writes the points (id, 1) with GeoParquet's covering, and returns where each row group starts.
   */
  public static List<Long> writePoints(Path file, int rows, int rowsInGroup) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            """
            message points {
              required int64 id;
              required binary geom;
              required group box {
                required double a; required double b; required double c; required double d;
              }
            }""");
    String geo =
        GEO.replace(
            "\"WKB\"",
            """
            "WKB", "covering": {"bbox": {"xmin": ["box", "a"], "ymin": ["box", "b"],
              "xmax": ["box", "c"], "ymax": ["box", "d"]}}""");
    try (ParquetWriter<Group> out =
        writerOf(file, schema, geo).withRowGroupRowCountLimit(rowsInGroup).build()) {
      for (long id = 0; id < rows; id++) {
        double x = (double) id;
        Group row = new SimpleGroup(schema).append("id", id);
        row.add("geom", Binary.fromConstantByteArray(Ewkb.writePoint(x, 1, 0)));
        row.addGroup("box").append("a", x).append("b", 1.0).append("c", x).append("d", 1.0);
        out.write(row);
      }
    }
    try (ParquetRecords written = new ParquetRecords(file)) {
      return written.groups().stream().map(group -> group.getStartingPos()).toList();
    }
  }

  /** Gives fields one name, as Arrow does after a join. The library's writer cannot. */
  public static void removeDigitsFromNames(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    int start = bytes.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
    UnaryOperator<String> shorten = name -> name.replaceAll("\\d", "");
    footer.schema.forEach(element -> element.name = shorten.apply(element.name));
    footer.row_groups.stream()
        .flatMap(group -> group.columns.stream())
        .forEach(chunk -> chunk.meta_data.path_in_schema.replaceAll(shorten));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(bytes, 0, start);
    Util.writeFileMetaData(footer, out);
    out.write(
        ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(out.size() - start).array());
    out.write(bytes, bytes.length - 4, 4);
    Files.write(file, out.toByteArray());
  }

  public static ExampleParquetWriter.Builder writerOf(Path file, MessageType schema, String geo) {
    return ExampleParquetWriter.builder(new LocalOutputFile(file))
        .withConf(new PlainParquetConfiguration())
        .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
        .withType(schema)
        .withExtraMetaData(Map.of("geo", geo));
  }

  private Group row(int number) {
    Group row = new SimpleGroup(SCHEMA).append("id", isOdd() ? Long.MAX_VALUE - 2 : number);
    maybe(() -> row.add("flag", random.nextBoolean()));
    maybe(() -> row.add("small", isOdd() ? -1 : random.nextInt(300)));
    maybe(() -> row.add("day", isOdd() ? random.nextInt() : random.nextInt(-9999, 9999)));
    maybe(() -> row.add("seen", random.nextInt() * 1000L + (isOdd() ? 1 : 0)));
    maybe(() -> row.add("noted", isOdd() ? random.nextLong() : random.nextInt()));
    maybe(() -> row.add("spark", julianTime()));
    maybe(() -> row.add("weight", isOdd() ? Float.NaN : random.nextFloat()));
    maybe(() -> row.add("height", isOdd() ? -0.0 : random.nextGaussian()));
    maybe(() -> row.add("price", isOdd() ? -99_999_999_999L : random.nextInt(9999)));
    maybe(() -> row.add("wide", decimal()));
    maybe(() -> row.add("name", isOdd() ? bytes(3) : Binary.fromString("ä" + random.nextInt(20))));
    maybe(() -> row.add("raw", bytes(random.nextInt(3))));
    random.ints(random.nextInt(3)).forEach(count -> row.add("counts", count));
    byte[] shape =
        isOdd()
            ? HexFormat.of().parseHex(ODD_SHAPES.get(random.nextInt(ODD_SHAPES.size())))
            : Ewkb.write(Geometries.point(number / 100.0, 1, 0));
    maybe(() -> row.add("geom", Binary.fromConstantByteArray(shape)));
    return row;
  }

  private Binary julianTime() {
    ByteBuffer bytes = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putLong(random.nextInt(1 << 30) * 1000L + (isOdd() ? 1 : 0)).putInt(2_460_000);
    return Binary.fromConstantByteBuffer(bytes.flip());
  }

  private Binary decimal() {
    long digits = random.nextInt();
    ByteBuffer bytes = ByteBuffer.allocate(9).put((byte) (isOdd() ? 1 : digits >> 63));
    return Binary.fromConstantByteBuffer(bytes.putLong(digits).flip());
  }

  private Binary bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Binary.fromConstantByteArray(bytes);
  }

  private boolean isOdd() {
    return random.nextInt(rarity) == 0;
  }

  private void maybe(Runnable add) {
    if (!isOdd()) {
      add.run();
    }
  }
}

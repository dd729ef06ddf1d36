package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.export.ExportedShapes;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

/** What is written by column is read back row by row, by Parquet's own library. */
class ParquetOutputTest {
  private static final ImmutableList<String> SHAPES =
      ImmutableList.of(
          "POINT EMPTY",
          "POINT(1 2)",
          "POINT Z (1 2 3)",
          "LINESTRING EMPTY",
          "LINESTRING(0 0,1 1)",
          "POLYGON EMPTY",
          "POLYGON((0 0,1 0,1 1,0 0))",
          "MULTIPOINT(EMPTY)",
          "MULTIPOINT(EMPTY,1 2)",
          "MULTIPOINT(1 2,EMPTY)",
          "MULTIPOLYGON(EMPTY)",
          "MULTIPOLYGON(((0 0,1 0,1 1,0 0)))",
          "MULTILINESTRING((0 0,1 1))",
          "GEOMETRYCOLLECTION(POINT(1 2),MULTIPOINT(EMPTY))");

  private final Random random = new Random(1);

  @TempDir Path directory;

  /** With many kinds of values, a dictionary overflows in the middle of a row group. */
  @ParameterizedTest
  @CsvSource({
    "BOOLEAN, 2",
    "INTEGER, 1",
    "INTEGER, 9000000",
    "BIGINT, 700",
    "BIGINT, 9000000",
    "DATE, 5000",
    "REAL, 9000000",
    "DOUBLE, 30",
    "TEXT, 3",
    "TEXT, 9000000",
    "NUMERIC, 9000",
    "GEOMETRY, 28",
    "GEOMETRY, 9000000"
  })
  void testValuesAndBoundsAreThoseThatWereGiven(Type type, int kinds) throws IOException {
    Path file = directory.resolve("a.parquet");
    List<Object> given = new ArrayList<>();
    try (OutputStream out = Files.newOutputStream(file)) {
      Map<Integer, DecimalRange> ranges =
          type == Type.NUMERIC ? Map.of(0, new DecimalRange(9, 2)) : Map.of();
      ParquetOutput parquet =
          new ParquetOutput(
              List.of(new Column("a", type)),
              ranges,
              AddedDefinitions.NONE,
              new ExportedShapes(),
              out);
      for (int block = 0; block < 60; block++) {
        // The second row group begins with only NULLs.
        double nulls = block == 50 || block % 7 == 3 ? 1 : block % 3 == 0 ? 0.2 : 0;
        Object[] values = new Object[1 + random.nextInt(block % 5 == 0 ? 9 : 4096)];
        Arrays.setAll(
            values,
            _ ->
                random.nextDouble() < nulls
                    ? null
                    : value(type, random.nextInt(kinds) - kinds / 2));
        Collections.addAll(given, values);
        parquet.write(
            ColumnBlock.of(
                List.of(type), new Batch(values.length, List.of(compact(type, values)))));
        if (block == 49) {
          parquet.endRows();
        }
      }
      parquet.endRows();
      parquet.finish();
    }
    assertThat(read(file))
        .isEqualTo(Lists.transform(given, value -> value == null ? null : stored(type, value)));
  }

  private static Vector compact(Type type, Object[] values) {
    Vector flat = Vector.of(type, values);
    PointColumn points = type.isSpatial() ? PointColumn.concat(List.of(flat), 4326) : null;
    return points != null
        ? new ComputedPoints(points)
        : new DictionaryVector(flat, RowNumbers.range(0, values.length));
  }

  private static Object value(Type type, int number) {
    return switch (type) {
      case BOOLEAN -> (long) (number & 1);
      case INTEGER, DATE -> (long) number;
      case BIGINT -> (long) number << 33;
      case REAL, DOUBLE -> number / 4.0;
      case NUMERIC -> BigDecimal.valueOf(number, 2);
      case TEXT -> number == 0 ? "" : (number % 2 == 0 ? "é" : "e") + number;
      default ->
          Math.abs(number) > SHAPES.size()
              ? Geometries.point(number / 1e5, 1, 4326)
              : TextFormat.parse(
                  type, "SRID=4326;" + SHAPES.get(Math.floorMod(number, SHAPES.size())));
    };
  }

  private static Object stored(Type type, Object value) {
    return switch (type) {
      case BOOLEAN -> (Long) value != 0;
      case INTEGER, DATE -> Math.toIntExact((Long) value);
      case REAL -> ((Double) value).floatValue();
      case NUMERIC -> ((BigDecimal) value).unscaledValue();
      case TEXT -> ByteBuffer.wrap(((String) value).getBytes(UTF_8));
      case GEOMETRY -> ByteBuffer.wrap(Ewkb.writeIso((Geometry) value, ByteOrder.LITTLE_ENDIAN));
      default -> value;
    };
  }

  private static List<Object> read(Path file) throws IOException {
    List<Object> values = new ArrayList<>();
    ParquetReadOptions options = ParquetReadOptions.builder().usePageChecksumVerification().build();
    try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(file), options)) {
      MessageType schema = reader.getFileMetaData().getSchema();
      PrimitiveType field = schema.getType(0).asPrimitiveType();
      for (BlockMetaData block : reader.getRowGroups()) {
        PageReadStore pages = reader.readNextRowGroup();
        RecordReader<Group> rows =
            new ColumnIOFactory()
                .getColumnIO(schema)
                .getRecordReader(pages, new GroupRecordConverter(schema));
        Statistics<?> found = Statistics.createStats(field);
        for (long row = 0; row < pages.getRowCount(); row++) {
          values.add(valueOf(rows.read(), field, found));
        }
        Statistics<?> written = block.getColumns().getFirst().getStatistics();
        assertThat(written.getNumNulls()).isEqualTo(found.getNumNulls());
        if (written.hasNonNullValue()) {
          assertThat(written.minAsString() + written.maxAsString())
              .isEqualTo(found.minAsString() + found.maxAsString());
        }
      }
    }
    return values;
  }

  private static Object valueOf(Group row, PrimitiveType field, Statistics<?> bounds) {
    if (row.getFieldRepetitionCount(0) == 0) {
      bounds.incrementNumNulls();
      return null;
    }
    return switch (field.getPrimitiveTypeName()) {
      case BOOLEAN -> {
        bounds.updateStats(row.getBoolean(0, 0));
        yield row.getBoolean(0, 0);
      }
      case INT32 -> {
        bounds.updateStats(row.getInteger(0, 0));
        yield row.getInteger(0, 0);
      }
      case INT64 -> {
        bounds.updateStats(row.getLong(0, 0));
        yield row.getLong(0, 0);
      }
      case FLOAT -> {
        bounds.updateStats(row.getFloat(0, 0));
        yield row.getFloat(0, 0);
      }
      case DOUBLE -> {
        bounds.updateStats(row.getDouble(0, 0));
        yield row.getDouble(0, 0);
      }
      case BINARY -> {
        bounds.updateStats(row.getBinary(0, 0));
        yield ByteBuffer.wrap(row.getBinary(0, 0).getBytes());
      }
      default -> new BigInteger(row.getBinary(0, 0).getBytes());
    };
  }
}

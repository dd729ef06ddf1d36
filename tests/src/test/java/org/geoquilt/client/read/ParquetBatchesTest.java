package org.geoquilt.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.geoquilt.TestSize;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetBatchesTest {
  @TempDir private Path directory;

  @Test
  void testPagesGiveWhatTheLibrarysRecordsDo() throws IOException {
    for (int seed = 0; seed < TestSize.briefOrFull(12, 40); seed++) {
      Path path =
          RandomParquet.write(directory.resolve("f"), 600, 1 << seed % 12, new Random(seed));
      try (ParquetRecords file = new ParquetRecords(path)) {
        assertThat(byPages(file)).as("seed " + seed).isEqualTo(byRecords(file));
      }
    }
  }

  @Test
  void testDamageIsReportedWithTheFilesName() throws IOException {
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      Path path = RandomParquet.write(directory.resolve("f"), 40, 10, random);
      byte[] whole = Files.readAllBytes(path);
      for (int trial = 0; trial < TestSize.briefOrFull(40, 200); trial++) {
        byte[] damaged = whole.clone();
        damaged[random.nextInt(4, whole.length / 2)] ^= (byte) (1 << random.nextInt(8));
        try {
          assertThat(readAll(Files.write(path, damaged))).hasSize(40);
        } catch (IllegalArgumentException refused) {
          assertThat(refused).hasMessageStartingWith(path + ": ");
        }
      }
    }
  }

  @Test
  void testOneLongEntryAmongManyShortOnesMakesSmallBatches() throws IOException {
    Path path = directory.resolve("f");
    MessageType schema = MessageTypeParser.parseMessageType("message m { required binary v; }");
    Binary large = Binary.fromConstantByteArray(new byte[100_000]);
    try (ParquetWriter<Group> out = RandomParquet.writerOf(path, schema, "{}").build()) {
      for (int row = 0; row < 3000; row++) {
        out.write(
            new SimpleGroup(schema).append("v", row < 1000 ? large : Binary.fromString("" + row)));
      }
    }
    try (ParquetRecords file = new ParquetRecords(path)) {
      assertThat(new ParquetBatches(file, file.fields(), _ -> true).next().size()).isLessThan(20);
    }
  }

  private static List<String> readAll(Path path) {
    List<String> rows = new ArrayList<>();
    new InputFile(path, new InputOptions(null, null, null, null))
        .read(
            new RowVisitor() {
              @Override
              public void heading(Heading heading) {}

              @Override
              public void row(InputRow row) {
                rows.add(row.values().toString());
              }
            });
    return rows;
  }

  private static List<String> byPages(ParquetRecords file) throws IOException {
    List<String> values = new ArrayList<>();
    ParquetBatches batches = new ParquetBatches(file, file.fields(), _ -> true);
    for (ParquetBatches.Rows rows = batches.next(); rows != null; rows = batches.next()) {
      for (int row = 0; row < rows.size(); row++) {
        for (int field = 0; field < file.fields().size(); field++) {
          values.add(
              ParquetValues.text(rows.value(row, field, file.fields().get(field).getName())));
        }
      }
    }
    return values;
  }

  private static List<String> byRecords(ParquetRecords file) throws IOException {
    List<String> values = new ArrayList<>();
    for (int group = 0; group < file.groups().size(); group++) {
      RecordReader<Group> records = file.records(group, file.fields());
      for (long row = 0; row < file.groups().get(group).getRowCount(); row++) {
        Group record = records.read();
        for (int field = 0; field < file.fields().size(); field++) {
          values.add(ParquetValues.text(ParquetValues.value(record, field)));
        }
      }
    }
    return values;
  }
}

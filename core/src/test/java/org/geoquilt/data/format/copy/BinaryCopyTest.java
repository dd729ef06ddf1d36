package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.junit.jupiter.api.Test;

class BinaryCopyTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", Type.INTEGER), new Column("name", Type.TEXT));
  private static final CopyOptions BINARY =
      new CopyOptions(
          CopyOptions.Format.BINARY,
          false,
          '\t',
          "",
          '"',
          '"',
          List.of(),
          List.of(),
          List.of(),
          UTF_8);
  private static final String HEADER = "5047434f50590aff0d0a00" + "00000000" + "00000000";
  private static final String FIRST_ROW = "0002" + "0000000400000007" + "0000000161";
  private static final String ROWS = FIRST_ROW + "0002" + "ffffffff" + "ffffffff";
  private static final String TRAILER = "ffff";

  @Test
  void testWritesWhatItReads() throws IOException {
    String longRow = "0002" + "ffffffff" + "00030000" + "62".repeat(0x30000);
    Batch rows = read(HEADER + ROWS + longRow + TRAILER);
    assertThat(rows.column(0).get(0)).isEqualTo(7L);
    assertThat(rows.column(1).get(0)).isEqualTo("a");

    CopyWriter writer = new CopyWriter(BINARY, COLUMNS);
    OutputBuffer output = new OutputBuffer();
    writer.writeSignature(output);
    for (int row = 0; row < rows.size(); row++) {
      writer.writeRow(writer.printers(rows), row, output);
    }
    writer.writeTrailer(output);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    output.drainTo(bytes);
    assertThat(HexFormat.of().formatHex(bytes.toByteArray()))
        .isEqualTo(HEADER + ROWS + longRow + TRAILER);
  }

  @Test
  void testRefusesDataThatIsCutAnywhere() {
    String whole = HEADER + ROWS + TRAILER;
    for (int length = 0; length < whole.length(); length += 2) {
      if (!List.of(HEADER, HEADER + FIRST_ROW, HEADER + ROWS)
          .contains(whole.substring(0, length))) {
        assertThat(failure(whole.substring(0, length)).state()).isEqualTo(SqlState.BAD_COPY_FORMAT);
      }
    }
  }

  @Test
  void testDataMayEndBetweenRows() {
    assertThat(read(HEADER + FIRST_ROW).size()).isEqualTo(1);
    assertThat(read(HEADER + ROWS).size()).isEqualTo(2);
    assertThat(read(HEADER)).isNull();
  }

  @Test
  void testNamesTheBadRow() {
    SqlException wrongType =
        failure(HEADER + ROWS + "0002" + "000000020007" + "ffffffff" + TRAILER);
    assertThat(wrongType.state()).isEqualTo(SqlState.INVALID_BINARY_REPRESENTATION);
    assertThat(wrongType.context()).isEqualTo("COPY t, line 3, column id");
    assertThat(failure(HEADER + "0001ffffffff" + TRAILER))
        .hasMessage("row field count is 1, expected 2");
    assertThat(failure(HEADER + "0002fffffffe")).hasMessage("invalid field size");
    assertThat(failure(HEADER + "00027fffffff").state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(failure(HEADER + TRAILER + HEADER)).hasMessageContaining("after EOF marker");
  }

  private static SqlException failure(String hex) {
    return catchThrowableOfType(SqlException.class, () -> read(hex));
  }

  private static Batch read(String hex) {
    return new CopyReader("t", COLUMNS, List.of(), BINARY)
        .read(new ByteArrayInputStream(HexFormat.of().parseHex(hex)), Runnable::run)
        .next();
  }
}

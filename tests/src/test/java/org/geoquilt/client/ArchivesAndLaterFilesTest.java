package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.TextEncodings;
import org.geoquilt.client.read.ValueOptions;
import org.geoquilt.client.source.SourceFile;
import org.geoquilt.client.source.SourceResolver;
import org.junit.jupiter.api.Test;

/** Loads archives, streams and other encodings, and appends files whose fields have changed. */
class ArchivesAndLaterFilesTest extends FileCases {
  private static final String GBIF = "gbifID\teventDate\tdecimalLatitude\tdecimalLongitude\n";

  static InputOptions options(String layer, Charset encoding, boolean addColumns) {
    return new InputOptions(
        null,
        null,
        null,
        null,
        false,
        false,
        layer,
        encoding,
        false,
        addColumns,
        ValueOptions.DEFAULTS);
  }

  private Path zip(String... namesAndTexts) throws IOException {
    Path archive = workspace.directory().resolve("a.zip");
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(archive))) {
      out.setLevel(Deflater.NO_COMPRESSION);
      for (int at = 0; at < namesAndTexts.length; at += 2) {
        out.putNextEntry(new ZipEntry(namesAndTexts[at]));
        out.write(namesAndTexts[at + 1].getBytes(UTF_8));
      }
    }
    return archive;
  }

  @Test
  void testArchiveStandsForItsDataFiles() throws Exception {
    Path archive =
        zip(
            "year=1/a.csv",
            "id\n1\n",
            "year=2/b.csv",
            "id\n2\n",
            "README.txt",
            "Hi",
            "__MACOSX/._a.csv",
            "\0");
    assertThat(loaded(null, NO_HINTS, "id, year", archive)).containsExactly("1|1", "2|2");
    assertThat(loaded(null, options("b", null, false), "id", archive)).containsExactly("2");
  }

  @Test
  void testDamagedArchiveIsRefused() throws Exception {
    Path archive = zip("a.csv", "id\n12345\n");
    String bytes = Files.readString(archive, ISO_8859_1);
    Files.writeString(archive, bytes.replace("12345", "12346"), ISO_8859_1);
    assertRefused(null, workspace.request("t", archive), "a.zip/a.csv", "checksum");
    Files.writeString(archive, bytes.substring(0, 50), ISO_8859_1);
    assertRefused(null, workspace.request("t", archive), "cut short");
  }

  @Test
  void testDarwinCoreArchiveLoadsItsCoreTable() throws Exception {
    String descriptor =
        """
        <archive xmlns="http://rs.tdwg.org/dwc/text/">
          <core fieldsTerminatedBy="\\t" fieldsEnclosedBy="" ignoreHeaderLines="1">
            <files><location>occurrence.txt</location></files>
            <field default="WGS84" term="http://rs.tdwg.org/dwc/terms/geodeticDatum"/>
          </core>
          <extension><files><location>verbatim.txt</location></files></extension>
        </archive>""";
    String rows = "id\tlocality\tdecimalLatitude\tdecimalLongitude\n1\t\"Old\" mill\t2\t3\n";
    Path archive = zip("meta.xml", descriptor, "occurrence.txt", rows, "verbatim.txt", rows);
    assertThat(loaded(null, NO_HINTS, "locality, geodeticdatum, ST_AsText(geom)", archive))
        .containsExactly("\"Old\" mill|WGS84|POINT(3 2)");
  }

  @Test
  void testStandardInputIsKeptUntilTheLoadEnds() throws Exception {
    Path scratch = Files.createDirectory(workspace.directory().resolve("scratch"));
    try (InputStream in = Files.newInputStream(zip("a.csv", "id\n1\n"));
        SourceResolver sources =
            new SourceResolver(Map.of("TMPDIR", scratch.toString()), in, _ -> {})) {
      SourceFile file = sources.resolve("-", null).getFirst();
      assertThat(file.name()).isEqualTo("standard input/a.csv");
      assertThat(file.bytes().read()).asString(UTF_8).isEqualTo("id\n1\n");
    }
    assertThat(scratch).isEmptyDirectory();
  }

  /**
   * The file was written by pyarrow. Its point's X is compressed with LZ4, and its Y with Brotli.
   */
  @Test
  void testNativeGeoParquetWithRarerCodecs() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "native.parquet").toURI());
    assertThat(loaded(null, NO_HINTS, "ST_AsText(geom), ST_AsText(q)", file))
        .containsExactly("MULTIPOLYGON(((0 0,1 0,1 1,0 0)))|POINT(1 2)", "|POINT EMPTY");
  }

  @Test
  void testGivenEncoding() throws Exception {
    Path file = workspace.directory().resolve("a.csv");
    for (Charset encoding :
        List.of(
            StandardCharsets.UTF_16LE,
            TextEncodings.named("LATIN1"),
            TextEncodings.named("WIN1252"))) {
      Files.writeString(file, "name,id\nrosé,1\n", encoding);
      assertThat(loaded(null, options(null, encoding, false), "name, id", file))
          .containsExactly("rosé|1");
    }
    assertRefused(null, workspace.request("t", file), "line 2", "UTF8");
  }

  @Test
  void testNewFieldBecomesAColumn() throws Exception {
    assertThat(loaded("id int", "id,Count\n1,2\n", "id, count + 1")).containsExactly("1|3");
    assertRefused("id int", "id,count\nx,2\n", "line 2");
    assertThatThrownBy(() -> select("count")).hasMessageContaining("does not exist");
  }

  @Test
  void testFieldThatMayBeRenamedIsAddedOnlyOnRequest() throws Exception {
    Path file = file("id,taxon\n1,owl\n");
    assertRefused(
        "id int, species text", workspace.request("t", file), "taxon", "species", "--add-columns");
    assertThat(loaded("id int, species text", options(null, null, true), "*", file))
        .containsExactly("1||owl");
  }

  @Test
  void testMixedDarwinCoreDatesMakeTheColumnText() throws Exception {
    for (String date : List.of("1996", "1996-05", "1996-05-01/1996-05-03", "1996-05-01T10:30")) {
      table(null);
      workspace.load("t", file(GBIF + "1\t2024-05-01\t1\t1\n"));
      assertThatThrownBy(() -> workspace.load("t", file(GBIF + "2\tsoon\t1\t1\n")))
          .hasMessageContaining("line 2");
      assertThat(workspace.load("t", file(GBIF + "2\t" + date + "\t1\t1\n")).alterations())
          .hasSize(1);
      assertThat(select("gbifid, eventdate")).containsExactly("1|2024-05-01", "2|" + date);
    }
    assertRefused("seen date", "seen\n1996\n", "line 2");
  }

  @Test
  void testSingleShapeFitsAColumnOfMultiShapes() throws Exception {
    assertThat(loaded("geom geometry(MultiPoint, 4326)", "x,y\n1,2\n", "ST_AsEWKT(geom)"))
        .containsExactly("SRID=4326;MULTIPOINT(1 2)");
  }

  @Test
  void testOnlyTheOptionOverrulesACodePage() throws Exception {
    ByteBuffer shapes = ByteBuffer.allocate(112).putInt(0, 9994).putInt(100, 1).putInt(104, 2);
    ByteBuffer rows = ByteBuffer.allocate(67).order(ByteOrder.LITTLE_ENDIAN);
    rows.putInt(4, 1).putChar(8, (char) 65).putChar(10, (char) 2);
    rows.put(32, (byte) 'n')
        .put(43, (byte) 'C')
        .put(48, (byte) 1)
        .put(64, new byte[] {13, ' ', (byte) 0xE4});
    Path file = Files.write(workspace.directory().resolve("a.shp"), shapes.array());
    Files.write(file.resolveSibling("a.dbf"), rows.array());
    file("a.cpg", "1252");

    InputOptions cyrillic = options(null, Charset.forName("windows-1251"), false);
    assertThat(loaded(null, cyrillic, "n", file)).containsExactly("д");
    InputOptions byVariable =
        new InputOptions(
            null,
            null,
            null,
            null,
            false,
            false,
            null,
            cyrillic.encoding(),
            true,
            false,
            ValueOptions.DEFAULTS);
    assertThat(loaded(null, byVariable, "n", file)).containsExactly("ä");
  }
}

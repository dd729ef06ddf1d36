package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.source.SourceFile;
import org.geoquilt.client.source.SourceResolver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of container gives the same files, the same companions and the same notes. */
class PassedOverFilesTest {
  enum Container {
    FOLDER,
    ZIP,
    ZIP_WITH_BACKSLASHES,
    S3
  }

  private final Map<String, byte[]> files = new TreeMap<>();
  private final List<String> notes = new ArrayList<>();
  @TempDir private Path directory;
  private LoopbackBucket bucket;
  private SourceResolver sources;

  @BeforeEach
  void start() throws IOException {
    bucket = new LoopbackBucket(files);
    sources = new SourceResolver(bucket.variables(), InputStream.nullInputStream(), notes::add);
  }

  @AfterEach
  void stop() throws IOException {
    sources.close();
    bucket.close();
  }

  @ParameterizedTest
  @EnumSource
  void testNamesWithAnUnderscoreHoldRows(Container container) throws IOException {
    add("north.csv", "_unassigned.csv", "_2020/south.csv");
    assertThat(contents(container))
        .containsExactly("_2020/south.csv", "_unassigned.csv", "north.csv");
  }

  @ParameterizedTest
  @EnumSource
  void testOnlyMarkersAreLeftOutWithoutANote(Container container) throws IOException {
    add("a.csv", "_SUCCESS", "_metadata", "_committed_17", ".a.csv.crc", "__MACOSX/._a.csv");
    add("x_$folder$", ".b.csv", "_temporary/0/a.csv", "_temporary/1/a.csv", "gone.gpkg-wal");
    assertThat(contents(container)).containsExactly("a.csv");
    assertThat(notes)
        .satisfiesExactlyInAnyOrder(
            note -> assertThat(note).contains("/.b.csv "),
            note -> assertThat(note).contains("/_temporary "),
            note -> assertThat(note).contains("/gone.gpkg-wal "));
  }

  @ParameterizedTest
  @EnumSource
  void testFoldersGiveColumns(Container container) throws IOException {
    add("parts/year=2020/0.csv");
    assertThat(new InputFile(resolve(container).getFirst(), FileCases.NO_HINTS).partitionKeys())
        .isEqualTo(Map.of("year", "2020"));
  }

  @ParameterizedTest
  @EnumSource
  void testCompanionMayHaveAnotherLetterCase(Container container) throws IOException {
    add("Sites.shp", "sites.Prj", "Wells.csv", "WELLS.PRJ", "wells.csvt");
    List<SourceFile> data = resolve(container);
    assertThat(data).extracting(SourceFile::fileName).containsExactly("Sites.shp", "Wells.csv");
    assertThat(text(data.getFirst().sidecar("prj").orElseThrow())).isEqualTo("sites.Prj");
    assertThat(text(data.getLast().sidecar("prj").orElseThrow())).isEqualTo("WELLS.PRJ");
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLDER", "S3"})
  void testFileThatIsNamedAloneHasItsCompanions(Container container) throws IOException {
    add("Sites.shp", "sites.prj", "Wells.csv", "wells.prj");
    String argument = store(container);
    for (String name : List.of("Sites.shp", "Wells.csv")) {
      assertThat(sources.resolve(argument + "/" + name, null).getFirst().sidecar("prj"))
          .isPresent();
    }
  }

  @ParameterizedTest
  @EnumSource
  void testCompanionOfANamesakeIsNotTaken(Container container) throws IOException {
    add("A.shp", "a.shp", "a.prj", "b.shp", "B.prj", "B.PRJ");
    List<SourceFile> data = resolve(container);
    assertThat(data.get(0).sidecar("prj")).isEmpty();
    assertThat(data.get(1).sidecar("prj")).isPresent();
    assertThatThrownBy(() -> data.get(2).sidecar("prj")).hasMessageContainingAll("B.prj", "B.PRJ");
  }

  @ParameterizedTest
  @EnumSource
  void testDarwinCoreDescriptorGovernsOnlyItsOwnFolder(Container container) throws IOException {
    add("gbif/occurrence.txt", "gbif/verbatim.txt", "gbif/later/june.csv", "own/may.csv");
    files.put(
        "gbif/meta.xml",
        """
        <archive xmlns="http://rs.tdwg.org/dwc/text/"><core ignoreHeaderLines="1">
        <files><location>occurrence.txt</location></files></core></archive>"""
            .getBytes(UTF_8));
    assertThat(contents(container)).containsExactly("gbif/occurrence.txt", "own/may.csv");
    assertThat(notes.toString()).contains("verbatim.txt", "later/");
  }

  @ParameterizedTest
  @EnumSource
  void testHalfWrittenGeoPackageIsRefused(Container container) throws Exception {
    Path original = directory.resolve("nests.gpkg");
    try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + original);
        Statement statement = database.createStatement()) {
      statement.executeUpdate(
          """
          CREATE TABLE gpkg_contents AS SELECT 'nests' table_name, 'attributes' data_type;
          CREATE TABLE gpkg_geometry_columns (table_name, column_name, srs_id);
          CREATE TABLE gpkg_spatial_ref_sys (srs_id, organization, organization_coordsys_id, definition);
          CREATE TABLE nests AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
            SELECT hex(zeroblob(100)) state FROM n;
          PRAGMA cache_size = 10; BEGIN; UPDATE nests SET state = 'never' || state""");
      files.put("Nests.gpkg", Files.readAllBytes(original));
      files.put("nests.gpkg-journal", Files.readAllBytes(Path.of(original + "-journal")));
    }
    InputFile file = new InputFile(resolve(container).getFirst(), FileCases.NO_HINTS);
    assertThatThrownBy(file::firstHeading).hasMessageContainingAll("Nests.gpkg", "unfinished");
  }

  @ParameterizedTest
  @EnumSource
  void testLayerTakesCompressedFilesToo(Container container) throws IOException {
    add("2024/birds.csv.gz", "2025/birds.csv", "2025/observers.csv");
    assertThat(sources.resolve(store(container), "birds"))
        .map(SourceFile::fileName)
        .containsExactly("birds.csv.gz", "birds.csv");
  }

  @ParameterizedTest
  @EnumSource
  void testFolderIsNotTakenForAMarkerOfItsName(Container container) throws IOException {
    add("_metadata/b.csv", "a.csv", "__MACOSX/c.csv");
    assertThat(contents(container)).containsExactly("_metadata/b.csv", "a.csv");
  }

  @Test
  void testWorkFilesAndDocumentsAreNamedAndLeftOut() throws IOException {
    add(
        "_temperature.csv",
        "_tmp.000000_1",
        "_impala_insert_staging/0",
        "_README.txt",
        "_manifest.json");
    files.put("meta.xml", "<!DOCTYPE a SYSTEM 'a.dtd'><a>From the archive</a>".getBytes(UTF_8));
    assertThat(contents(Container.FOLDER)).containsExactly("_temperature.csv");
    assertThat(notes).hasSize(5);
  }

  @Test
  void testListingThatCannotBeContinuedIsRefused() throws IOException {
    add("1.csv", "2.csv", "3.csv", "4.csv", "5.csv");
    assertThat(contents(Container.S3)).hasSize(5);
    bucket.givesTokens = false;
    assertThatThrownBy(() -> resolve(Container.S3)).hasMessageContaining("listing");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Please log in</body></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>3.c",
        "<ListBucketResult><IsTruncated>true</IsTruncated>"
            + "<NextContinuationToken>2</NextContinuationToken></ListBucketResult>"
      })
  void testReplyThatIsNoNextPageIsRefused(String reply) {
    add("1.csv", "2.csv", "3.csv");
    bucket.laterPages = reply;
    assertThatThrownBy(() -> resolve(Container.S3))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith(LoopbackBucket.ADDRESS);
  }

  @Test
  void testPrefixUnderANarrowPolicyNeedsNoSlash() throws IOException {
    add("days/1.csv", "days/2.csv", "days/3.csv", "secret.csv");
    bucket.allowedPrefix = "days/";
    assertThat(sources.resolve(LoopbackBucket.ADDRESS + "/days", null)).hasSize(3);
    assertThatThrownBy(() -> sources.resolve(LoopbackBucket.ADDRESS + "/secret.csv", null))
        .hasMessageContaining("403");

    bucket.allowedPrefix = "secret.csv/";
    assertThatThrownBy(() -> sources.resolve(LoopbackBucket.ADDRESS + "/secret.csv", null))
        .hasMessageContaining("403");
  }

  @Test
  void testCsvObjectNeedsNoListing() throws IOException {
    add("a.csv", "b.csv", "b.prj");
    bucket.allowsListing = false;
    String folder = store(Container.S3);
    assertThat(sources.resolve(folder + "/a.csv", null).getFirst().sidecar("prj")).isEmpty();
    assertThat(sources.resolve(folder + "/b.csv", null).getFirst().sidecar("prj")).isPresent();
  }

  /** Each file holds its own name. */
  private void add(String... names) {
    for (String name : names) {
      files.put(name, name.getBytes(UTF_8));
    }
  }

  private List<String> contents(Container container) throws IOException {
    List<String> contents = new ArrayList<>();
    for (SourceFile file : resolve(container)) {
      contents.add(text(file));
    }
    return contents;
  }

  private static String text(SourceFile file) throws IOException {
    return file.bytes().asCharSource(UTF_8).read();
  }

  private List<SourceFile> resolve(Container container) throws IOException {
    return sources.resolve(store(container), null);
  }

  /** Puts the files into a container, and returns the argument that names it. */
  private String store(Container container) throws IOException {
    Path path = directory.resolve("container");
    switch (container) {
      case S3 -> {
        return LoopbackBucket.ADDRESS;
      }
      case FOLDER -> {
        for (var file : files.entrySet()) {
          Files.createDirectories(path.resolve(file.getKey()).getParent());
          Files.write(path.resolve(file.getKey()), file.getValue());
        }
      }
      case ZIP, ZIP_WITH_BACKSLASHES -> {
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(path))) {
          for (var file : files.entrySet()) {
            char separator = container == Container.ZIP ? '/' : '\\';
            out.putNextEntry(new ZipEntry(file.getKey().replace('/', separator)));
            out.write(file.getValue());
          }
        }
      }
    }
    return path.toString();
  }
}

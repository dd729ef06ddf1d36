package org.geoquilt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Fails when a stored schema changes and its format keeps its number. An earlier release would then
 * open the new data, and drop what it does not know.
 */
class StoredSchemasTest {
  /**
   * The fingerprint of each format's schema. Once a release has written a format, its line never
   * changes: raise the format's number, and add a line.
   */
  private static final Map<String, String> FINGERPRINTS =
      Map.ofEntries(
          Map.entry("CATALOG 5", "fc5f17aa90957baa"),
          Map.entry("SEGMENT 2", "b6fff94e74d3b0c3"),
          Map.entry("LOG 1", "61b788542770ff77"),
          Map.entry("MANIFEST 2", "b70fd1adea1ddc86"),
          Map.entry("LINEAGE 2", "6d01fbfa7e2c5093"),
          Map.entry("BACKUP 6", "c421476199b5fff6"));

  private static final Pattern NUMBER =
      Pattern.compile("final \\w+ (?:VERSION|FORMAT) = \"?(\\d+)");
  private static final Pattern GRAMMAR = Pattern.compile("(?s)<pre>(.*?)</pre>");

  /** Each lists the classes whose comments have its grammar. The first also has its number. */
  enum Format {
    CATALOG("server/metadata/entry/EntryFormat"),
    SEGMENT(
        "engine/storage/format/Blocks",
        "engine/storage/format/SectorChecksums",
        "engine/storage/format/SegmentDescriptor",
        "engine/storage/format/FragmentCodec"),
    LOG("engine/storage/log/LogFormat"),
    MANIFEST("engine/storage/store/ManifestFiles", "engine/storage/layer/LayerManifest"),
    LINEAGE("server/node/LineageFile"),
    BACKUP("client/client/backup/Manifest", "core/data/format/columns/ColumnBlock");

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> classes;

    Format(String... classes) {
      this.classes = List.of(classes);
    }
  }

  @ParameterizedTest
  @EnumSource
  void testSchemaIsThatOfItsNumber(Format format) throws IOException {
    StringBuilder schema = new StringBuilder(format == Format.CATALOG ? catalogSchema() : "");
    for (String name : format.classes) {
      schema.append(find(GRAMMAR, name));
    }
    String numbered = format + " " + find(NUMBER, format.classes.getFirst());
    assertThat(fingerprint(schema.toString()))
        .as("the schema of %s; a change needs a new number, and a line in FINGERPRINTS", numbered)
        .isEqualTo(FINGERPRINTS.get(numbered));
  }

  /** A column's type is stored as its OID, so a new type changes the schema too. */
  private static String catalogSchema() throws IOException {
    return Files.readString(Path.of("server/src/main/proto/catalog.proto")).replaceAll("//.*", "")
        + Arrays.stream(Type.values())
            .map(type -> Integer.toString(type.oid()))
            .sorted()
            .collect(joining(","));
  }

  private static String find(Pattern pattern, String name) throws IOException {
    Path source = Path.of(name.replaceFirst("/", "/src/main/java/org/geoquilt/") + ".java");
    Matcher found = pattern.matcher(Files.readString(source));
    assertThat(found.find()).as("%s has %s", source, pattern).isTrue();
    return found.group(1);
  }

  private static String fingerprint(String schema) {
    String words = schema.replaceAll("(?m)^\\s*\\*|\\s", "");
    return Hashing.sha256().hashString(words, UTF_8).toString().substring(0, 16);
  }
}

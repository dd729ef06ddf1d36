package org.geoquilt.files.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.geoquilt.files.Draft;

/**
 * What a backup holds. Its file is JSON: the format's version, this, and the SHA-256 of this.
 *
 * @param snapshot the catalog's version
 * @param definitions in the order in which they must be run
 * @param labels of the loads that the snapshot shows and that the cluster still remembered
 */
public record Manifest(
    long snapshot,
    String taken,
    List<Definition> definitions,
    List<Rows> tables,
    List<String> labels) {
  static final String FILE = "manifest.json";
  private static final int FORMAT = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A row of {@code system.definitions}. */
  public record Definition(String kind, String name, String sql) {
    /** Whether it is a view that could not be read when the backup was made, nor be made now. */
    public boolean broken() {
      return kind.equals("broken view");
    }
  }

  /** One table's file: the text of COPY, compressed with Zstandard. */
  public record Rows(String table, String file, long count, String sha256) {}

  public long rows() {
    return tables.stream().mapToLong(Rows::count).sum();
  }

  void writeTo(Path directory) throws IOException {
    JsonNode content = JSON.valueToTree(this);
    ObjectNode file = JSON.createObjectNode().put("format", FORMAT).put("sha256", digest(content));
    try (Draft draft = new Draft(directory.resolve(FILE))) {
      Files.writeString(draft.path(), file.set("backup", content).toPrettyString());
      draft.publish();
    }
  }

  /** The manifest in a directory, once every file that it names has passed its checksum. */
  public static Manifest verified(Path directory) throws IOException {
    Manifest manifest = read(directory.resolve(FILE));
    for (Rows rows : manifest.tables) {
      Path file = directory.resolve(rows.file);
      if (!Files.isRegularFile(file) || !digest(file).equals(rows.sha256)) {
        throw damaged(file);
      }
    }
    return manifest;
  }

  private static Manifest read(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new IOException(path.getParent() + " is not a finished backup: it has no " + FILE);
    }
    try {
      JsonNode file = JSON.readTree(path.toFile());
      if (file.path("format").asInt(FORMAT) != FORMAT) {
        throw new IOException(
            "%s has format version %s, and this release reads only %d"
                .formatted(path, file.get("format"), FORMAT));
      } else if (!file.path("sha256").asText().equals(digest(file.path("backup")))) {
        throw damaged(path);
      }
      return JSON.treeToValue(file.get("backup"), Manifest.class);
    } catch (JacksonException e) {
      throw damaged(path);
    }
  }

  static IOException damaged(Path file) {
    return new IOException("the backup cannot be used: " + file + " is damaged or missing");
  }

  private static String digest(JsonNode content) {
    return Hashing.sha256().hashString(content.toString(), UTF_8).toString();
  }

  private static String digest(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }
}

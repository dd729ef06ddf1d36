package org.geoquilt.client.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;

/**
 * What a backup holds. Its file is JSON, and its checksum is of Backup without white space.
 *
 * <pre>
 * File       := {"format": 6, "sha256": hex, "backup": Backup}
 * Backup     := {"snapshot": number, "taken": text, "definitions": [Definition*],
 *                "tables": [Rows*], "labels": [text*], "loads": [Load*],
 *                "audit": [[text*]*], "dependencies": [[text, text]*], "gaps": [text*],
 *                "snapshots": [Named*], "lineage": text, "earlier": Earlier or absent}
 * Earlier    := {"address": text, "relative": text, "sha256": hex}
 * Named      := {"name": text, "backup": Backup}
 * Definition := {"kind": text, "name": text, "sql": text, "types": text or null}
 * Rows       := {"table": text, "file": text, "count": number, "sha256": hex, "numbered": boolean,
 *                "columns": true or absent, "kind": "REMOVED", "INHERITED" or absent}
 * Load       := {"label": text, "rows": text, "user": text, "digest": text, "tables": text,
 *                "plain": true or absent}
 * </pre>
 *
 * Format 1 has neither types nor numbered files. Formats 1 and 2 have no loads, audit or snapshots.
 * Format 3 has no dependencies, gaps or plain labels. Format 4 depends on no earlier backup. Up to
 * format 5, no file has columns.
 *
 * @param snapshot the catalog's version
 * @param definitions in the order in which they must be run
 * @param labels of the loads that the snapshot shows
 * @param audit the rows of {@code system.audit}, with an empty text for NULL
 * @param dependencies the rows of {@code system.dependencies}
 * @param gaps says what history had given up of a snapshot before that was named
 * @param namedSnapshots the tables of each named snapshot. They may share files with the others
 * @param lineage the row of {@code system.lineages} in which {@code snapshot} counts, or empty
 */
public record Manifest(
    long snapshot,
    String taken,
    List<Definition> definitions,
    List<Rows> tables,
    List<SavedLabel> labels,
    List<List<String>> audit,
    List<List<String>> dependencies,
    List<String> gaps,
    Map<String, Manifest> namedSnapshots,
    String lineage,
    Optional<Earlier> earlier) {
  static final String FILE = "manifest.json";
  private static final int FORMAT = 6;
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * A row of {@code system.definitions}.
   *
   * @param types those of a view's columns; null for anything else, and if they are not known
   */
  public record Definition(String kind, String name, String sql, String types) {
    public Definition(String kind, String name, String sql) {
      this(kind, name, sql, null);
    }

    /** Returns all that a connection sees, in their order. */
    static List<Definition> readAll(Connection connection) throws SQLException {
      return TextResults.rows(connection, "SELECT * FROM system.definitions ORDER BY \"position\"")
          .stream()
          .map(row -> new Definition(row.get(1), row.get(2), row.get(3), row.get(4)))
          .toList();
    }

    /** Whether it makes a table that is no materialised view. */
    boolean isPlainTable() {
      return sql.startsWith("CREATE TABLE");
    }

    /** The statement that runs it, if it is what it claims to be. */
    public String call() {
      return Stream.of(broken() ? "view" : isPolicy() ? "rights" : kind, name, sql, types)
          .filter(Objects::nonNull)
          .map(Quoting::literal)
          .collect(Collectors.joining(", ", "CALL system.define(", ")"));
    }

    boolean isPolicy() {
      return kind.equals("broken policy")
          || (kind.equals("rights") && sql.startsWith("CREATE POLICY"));
    }

    /** Whether it is a view that could not be read when the backup was made. */
    public boolean broken() {
      return kind.equals("broken view");
    }
  }

  /** One of a table's files, which is compressed with Zstandard. */
  public record Rows(
      String table, String file, long count, String sha256, RowEncoding encoding, Kind kind) {
    /** What an entry says of its table's rows. */
    public enum Kind {
      STORED("STORED"),
      /** The file's rows are the ids of rows in earlier backups, which the table has lost. */
      REMOVED("REMOVED"),
      /**
       * The table has so many rows in the earlier backup. In place of a file stands the name of a
       * snapshot there, or nothing for that backup's own version.
       */
      INHERITED("INHERITED");

      /** The manifest holds this word, which must outlive any renaming of the constant. */
      private final String word;

      Kind(String word) {
        this.word = word;
      }

      private static Kind of(String word) {
        return Arrays.stream(values())
            .filter(kind -> kind.word.equals(word))
            .findAny()
            .orElseThrow(() -> new IllegalArgumentException("unknown kind of rows: " + word));
      }
    }

    static Rows inherited(String table, String snapshot, long count) {
      return new Rows(table, snapshot, count, "", RowEncoding.COLUMNS, Kind.INHERITED);
    }

    static long total(List<Rows> entries) {
      return entries.stream()
          .mapToLong(each -> each.kind == Kind.REMOVED ? -each.count : each.count)
          .sum();
    }
  }

  /**
   * The backup on which one depends.
   *
   * @param relative the way to it from the later one, for when both have been moved
   * @param sha256 the checksum of its manifest
   */
  public record Earlier(String address, String relative, String sha256) {}

  /** A manifest with its checksum. */
  record Stored(Manifest manifest, String sha256) {}

  /** A manifest on which no later backup can build, and which depends on none. */
  public Manifest(
      long snapshot,
      String taken,
      List<Definition> definitions,
      List<Rows> tables,
      List<SavedLabel> labels,
      List<List<String>> audit,
      List<List<String>> dependencies,
      List<String> gaps,
      Map<String, Manifest> namedSnapshots) {
    this(
        snapshot,
        taken,
        definitions,
        tables,
        labels,
        audit,
        dependencies,
        gaps,
        namedSnapshots,
        "",
        Optional.empty());
  }

  /** A manifest without an audit, dependencies, gaps and named snapshots. */
  public Manifest(
      long snapshot,
      String taken,
      List<Definition> definitions,
      List<Rows> tables,
      List<SavedLabel> labels) {
    this(snapshot, taken, definitions, tables, labels, List.of(), List.of(), List.of(), Map.of());
  }

  /** Returns a manifest of some of the definitions and their rows, without labels or an audit. */
  Manifest subset(Predicate<Definition> wanted) {
    List<Definition> kept = definitions.stream().filter(wanted).toList();
    Set<String> stored =
        kept.stream()
            .filter(each -> each.kind.equals("table"))
            .map(Definition::name)
            .collect(Collectors.toSet());
    List<Rows> files = tables.stream().filter(file -> stored.contains(file.table)).toList();
    return new Manifest(
        snapshot, taken, kept, files, List.of(), List.of(), dependencies, gaps, Map.of());
  }

  List<Definition> ofKind(String kind) {
    return definitions.stream().filter(each -> each.kind.equals(kind)).toList();
  }

  List<String> namesOf(String kind) {
    return ofKind(kind).stream().map(Definition::name).toList();
  }

  /** This manifest, and then those of its named snapshots. */
  public List<Manifest> withSnapshots() {
    return Stream.concat(Stream.of(this), namedSnapshots.values().stream()).toList();
  }

  public long rows() {
    return Rows.total(tables);
  }

  public void writeTo(Path directory) throws IOException {
    BackupFolder.of(directory).write(FILE, toBytes());
  }

  byte[] toBytes() {
    JsonNode content = toJson();
    ObjectNode file = JSON.createObjectNode().put("format", FORMAT).put("sha256", digest(content));
    return file.set("backup", content).toPrettyString().getBytes(UTF_8);
  }

  private JsonNode toJson() {
    ObjectNode backup = JSON.createObjectNode().put("snapshot", snapshot).put("taken", taken);
    ArrayNode statements = backup.putArray("definitions");
    for (Definition each : definitions) {
      statements
          .addObject()
          .put("kind", each.kind)
          .put("name", each.name)
          .put("sql", each.sql)
          .put("types", each.types);
    }
    ArrayNode files = backup.putArray("tables");
    for (Rows each : tables) {
      ObjectNode file =
          files
              .addObject()
              .put("table", each.table)
              .put("file", each.file)
              .put("count", each.count)
              .put("sha256", each.sha256)
              .put("numbered", each.encoding != RowEncoding.TEXT);
      if (each.encoding == RowEncoding.COLUMNS) {
        file.put("columns", true);
      }
      if (each.kind != Rows.Kind.STORED) {
        file.put("kind", each.kind.word);
      }
    }
    labels.stream().map(SavedLabel::label).forEach(backup.putArray("labels")::add);
    ArrayNode loads = backup.putArray("loads");
    labels.forEach(each -> each.writeTo(loads.addObject()));
    putRows(backup.putArray("audit"), audit);
    putRows(backup.putArray("dependencies"), dependencies);
    gaps.forEach(backup.putArray("gaps")::add);
    ArrayNode snapshots = backup.putArray("snapshots");
    namedSnapshots.forEach(
        (name, each) -> snapshots.addObject().put("name", name).set("backup", each.toJson()));
    backup.put("lineage", lineage);
    earlier.ifPresent(
        link ->
            backup
                .putObject("earlier")
                .put("address", link.address)
                .put("relative", link.relative)
                .put("sha256", link.sha256));
    return backup;
  }

  private static void putRows(ArrayNode array, List<List<String>> rows) {
    rows.forEach(fields -> fields.forEach(array.addArray()::add));
  }

  private static Manifest of(JsonNode backup) {
    return new Manifest(
        backup.path("snapshot").asLong(),
        text(backup, "taken"),
        list(
            backup.path("definitions"),
            each ->
                new Definition(
                    text(each, "kind"),
                    text(each, "name"),
                    text(each, "sql"),
                    each.path("types").textValue())),
        list(
            backup.path("tables"),
            each ->
                new Rows(
                    text(each, "table"),
                    text(each, "file"),
                    each.path("count").asLong(),
                    text(each, "sha256"),
                    encodingOf(each),
                    Rows.Kind.of(each.path("kind").asText(Rows.Kind.STORED.word)))),
        list(backup.path(backup.has("loads") ? "loads" : "labels"), SavedLabel::of),
        list(backup.path("audit"), row -> list(row, JsonNode::asText)),
        list(backup.path("dependencies"), row -> list(row, JsonNode::asText)),
        list(backup.path("gaps"), JsonNode::asText),
        Streams.stream(backup.path("snapshots"))
            .collect(Collectors.toMap(each -> text(each, "name"), each -> of(each.path("backup")))),
        text(backup, "lineage"),
        Optional.ofNullable(backup.get("earlier"))
            .map(
                link ->
                    new Earlier(
                        text(link, "address"), text(link, "relative"), text(link, "sha256"))));
  }

  private static RowEncoding encodingOf(JsonNode rows) {
    if (rows.path("columns").asBoolean()) {
      return RowEncoding.COLUMNS;
    }
    return rows.path("numbered").asBoolean() ? RowEncoding.NUMBERED_TEXT : RowEncoding.TEXT;
  }

  private static String text(JsonNode object, String key) {
    return object.path(key).asText();
  }

  private static <T> List<T> list(JsonNode array, Function<JsonNode, T> element) {
    return Streams.stream(array).map(element).toList();
  }

  /** The manifest in a directory, once every file that it names has passed its checksum. */
  public static Manifest verified(Path directory) throws IOException {
    return new BackupChain(BackupFolder.of(directory)).verified().manifest();
  }

  static Stored read(BackupFolder folder) throws IOException {
    try (InputStream in = folder.read(FILE)) {
      return parse(in, folder.addressOf(FILE));
    } catch (NoSuchFileException _) {
      throw new IOException(folder + " is not a finished backup: it has no " + FILE);
    }
  }

  static Stored parse(InputStream in, String path) throws IOException {
    try {
      JsonNode file = JSON.readTree(in);
      int format = file.path("format").asInt(FORMAT);
      if (format < 1 || format > FORMAT) {
        throw new IOException(
            "%s has format version %s, and this release reads only 1 to %d"
                .formatted(path, file.get("format"), FORMAT));
      } else if (!file.path("sha256").asText().equals(digest(file.path("backup")))) {
        throw damaged(path);
      }
      if (format < 3) {
        quoteNames(file.path("backup"));
      }
      return new Stored(of(file.get("backup")), text(file, "sha256"));
    } catch (JacksonException e) {
      throw damaged(path);
    }
  }

  /** Formats 1 and 2 know no schemas, so a name that looks qualified is one in public. */
  private static void quoteNames(JsonNode backup) {
    Map.of("definitions", "name", "tables", "table")
        .forEach(
            (list, key) ->
                Streams.stream(backup.path(list))
                    .filter(each -> !SavedRoles.KINDS.contains(text(each, "kind")))
                    .forEach(
                        each ->
                            ((ObjectNode) each)
                                .put(key, new ListedName(null, text(each, key)).text())));
  }

  static IOException damaged(String file) {
    return new IOException("the backup cannot be used: " + file + " is damaged or missing");
  }

  private static String digest(JsonNode content) {
    return Hashing.sha256().hashString(content.toString(), UTF_8).toString();
  }
}

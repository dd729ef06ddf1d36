package org.geoquilt.sql.planner;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Schema;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;

/**
 * Where a session looks for a name that has no schema.
 *
 * @param schemas as {@code search_path} lists them; they need not exist
 * @param temporarySchema the name of the session's own, once it has asked for one
 */
public record SearchPath(List<String> schemas, Optional<String> temporarySchema) {
  /** The path by which the text of a backup is read. */
  public static final SearchPath PUBLIC =
      new SearchPath(List.of(Schema.PUBLIC.name()), Optional.empty());

  private static final int MAX_SCHEMAS = 100;

  private static final Pattern ITEM =
      Pattern.compile("\\s*+(?:\"((?:[^\"]|\"\")*+)\"|([^\\s,\"][^\\s,]*+))\\s*+(?:,(?!$)|$)");

  public SearchPath {
    schemas = List.copyOf(schemas);
  }

  /** The path for a value of {@code search_path}, which must be a list. */
  public static SearchPath of(String setting, String user, Optional<String> temporarySchema) {
    List<String> names =
        namesIn(setting).orElseThrow().stream()
            .map(name -> name.equals("$user") ? user : name)
            .toList();
    return new SearchPath(names, temporarySchema);
  }

  /**
   * The names in a value of {@code search_path}. Nothing if it is no list of names, or too long.
   */
  public static Optional<List<String>> namesIn(String setting) {
    List<String> names = new ArrayList<>();
    Matcher item = ITEM.matcher(setting);
    for (int at = 0; at < setting.length() && !setting.isBlank(); at = item.end()) {
      if (names.size() == MAX_SCHEMAS || !item.region(at, setting.length()).lookingAt()) {
        return Optional.empty();
      }
      String name =
          item.group(1) == null
              ? Ascii.toLowerCase(item.group(2))
              : item.group(1).replace("\"\"", "\"");
      names.add((String) TextFormat.parse(Type.NAME, name));
    }
    return Optional.of(names);
  }

  /** The schemas that are searched. As in PostgreSQL, two come first unless they are listed. */
  List<String> searched() {
    List<String> all = new ArrayList<>(List.of(Schema.OWN_TEMPORARY, Schema.PG_CATALOG));
    all.removeAll(schemas);
    all.addAll(schemas);
    return all;
  }

  /** The name of the schema that a written name means. */
  String actualName(String written) {
    return written.equals(Schema.OWN_TEMPORARY) ? temporarySchema.orElse(written) : written;
  }

  /** Whether a written name means the session's own temporary schema. */
  boolean meansOwnTemporary(String written) {
    return written.equals(Schema.OWN_TEMPORARY) || temporarySchema.equals(Optional.of(written));
  }
}

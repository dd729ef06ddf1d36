package org.geoquilt.data.format;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A relation's name in one text, as backups, procedures and the console give it. The name of a
 * relation in public stands as it is, without quotes. Any other is {@code "schema"."name"}.
 *
 * @param schema null if the text gives none
 */
public record ListedName(String schema, String name) {
  private static final String PUBLIC = "public";
  private static final Pattern QUALIFIED =
      Pattern.compile("\"((?:[^\"]|\"\")++)\"\\.\"((?:[^\"]|\"\")++)\"");

  public static ListedName parse(String text) {
    Matcher parts = QUALIFIED.matcher(text);
    return parts.matches()
        ? new ListedName(parts.group(1).replace("\"\"", "\""), parts.group(2).replace("\"\"", "\""))
        : new ListedName(null, text);
  }

  /**
   * Returns what a person may mean by a text: the listed name, or else {@code schema.name} without
   * quotes, as typed or in lower case.
   */
  public static List<ListedName> readingsOf(String typed) {
    return Stream.of(typed, typed.toLowerCase(Locale.ROOT))
        .flatMap(
            text -> {
              int dot = text.indexOf('.');
              return Stream.of(
                  parse(text),
                  new ListedName(
                      dot < 0 ? null : text.substring(0, dot).replace("\"", ""),
                      text.substring(dot + 1).replace("\"", "")));
            })
        .distinct()
        .toList();
  }

  public String text() {
    return schemaOrPublic().equals(PUBLIC) && !QUALIFIED.matcher(name).matches() ? name : sql();
  }

  /** The name in SQL, which means the same under any search path. */
  public String sql() {
    return Quoting.name(schemaOrPublic()) + "." + Quoting.name(name);
  }

  public String schemaOrPublic() {
    return schema == null ? PUBLIC : schema;
  }
}

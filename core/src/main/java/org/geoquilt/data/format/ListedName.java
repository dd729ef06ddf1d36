package org.geoquilt.data.format;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

package org.geoquilt.console;

import java.util.regex.Pattern;
import org.geoquilt.data.Quoting;
import org.geoquilt.sql.syntax.Keywords;

/** The only way by which the name of a table or a column gets into the console's SQL. */
final class Identifiers {
  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  private Identifiers() {}

  /** With quotes only where they are needed, since people read the examples. */
  static String quote(String name) {
    return PLAIN.matcher(name).matches() && Keywords.mayNameColumn(name)
        ? name
        : Quoting.name(name);
  }
}

package org.geoquilt.data.format;

import java.util.regex.Pattern;

/** Puts any text into SQL, or into a log, so that it cannot be taken for what surrounds it. */
public final class Quoting {
  private static final int LOGGED_CHARACTERS = 500;
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private Quoting() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** With quotes only where they are needed, for people to read. */
  public static String nameIfNeeded(String name) {
    return PLAIN_NAME.matcher(name).matches() && Keywords.mayNameAnything(name) ? name : name(name);
  }

  public static String literal(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }

  /** Its beginning, on one line. */
  public static String forLog(String text) {
    String shown =
        text.length() > LOGGED_CHARACTERS ? text.substring(0, LOGGED_CHARACTERS) + "..." : text;
    return literal(shown.replaceAll("[\\s\\p{Cc}]+", " "));
  }
}

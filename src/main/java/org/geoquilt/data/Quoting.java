package org.geoquilt.data;

/** Writes any text into SQL so that it is read back as it was. */
public final class Quoting {
  private Quoting() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }
}

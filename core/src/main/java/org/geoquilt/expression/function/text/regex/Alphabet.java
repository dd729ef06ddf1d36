package org.geoquilt.expression.function.text.regex;

/** The characters that have a class and a case. Under the collation "C", only ASCII's do. */
public enum Alphabet {
  UNICODE,
  ASCII;

  /** The name of the variant of a function that goes by this alphabet. */
  public String variantOf(String function) {
    return this == ASCII ? "ascii_" + function : function;
  }

  boolean has(int character) {
    return this == UNICODE || character < 128;
  }

  boolean isWord(int character) {
    return has(character) && PosixClasses.isWord(character);
  }

  int lower(int character) {
    return has(character) ? Character.toLowerCase(character) : character;
  }

  int upper(int character) {
    return has(character) ? Character.toUpperCase(character) : character;
  }
}

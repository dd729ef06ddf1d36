package org.geoquilt.expression.function.text.regex;

import java.util.function.IntPredicate;

/** The character classes of the C.UTF-8 locale, such as {@code [:alpha:]}. */
final class PosixClasses {
  private PosixClasses() {}

  /** The control characters are the same in every locale. */
  static IntPredicate named(String name, boolean ignoreCase, Alphabet alphabet) {
    IntPredicate members = named(name, ignoreCase);
    return name.equals("cntrl") ? members : members.and(alphabet::has);
  }

  private static IntPredicate named(String name, boolean ignoreCase) {
    return switch (name) {
      case "alpha" -> PosixClasses::isAlpha;
      case "digit" -> PosixClasses::isDigit;
      case "alnum" -> c -> c != '_' && isWord(c);
      case "word" -> PosixClasses::isWord;
      case "upper" -> ignoreCase ? PosixClasses::isAlpha : PosixClasses::isUpper;
      case "lower" -> ignoreCase ? PosixClasses::isAlpha : PosixClasses::isLower;
      case "space" -> PosixClasses::isSpace;
      case "blank" -> c -> c == ' ' || c == '\t';
      case "cntrl" -> Character::isISOControl;
      case "ascii" -> c -> c < 128;
      case "xdigit" -> c -> c < 128 && Character.digit(c, 16) >= 0;
      case "print" -> PosixClasses::isPrintable;
      case "graph" -> c -> isPrintable(c) && !isSpace(c);
      case "punct" -> c -> isPrintable(c) && !isSpace(c) && !isAlpha(c) && !isDigit(c);
      default -> throw RegexParser.invalid("invalid character class");
    };
  }

  static boolean isWord(int c) {
    return c == '_' || isDigit(c) || isAlpha(c);
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  static boolean isSpace(int c) {
    return Character.isWhitespace(c) && (c < 0x1c || c > 0x1f);
  }

  /** Only ASCII has digits; those of other scripts count as letters. */
  private static boolean isAlpha(int c) {
    return Character.isAlphabetic(c) || (c >= 128 && Character.isDigit(c));
  }

  private static boolean isUpper(int c) {
    return Character.isUpperCase(c) || Character.toLowerCase(c) != c;
  }

  private static boolean isLower(int c) {
    return Character.isLowerCase(c) || Character.toUpperCase(c) != c;
  }

  private static boolean isPrintable(int c) {
    return Character.isDefined(c) && !Character.isISOControl(c) && c != 0x2028 && c != 0x2029;
  }
}

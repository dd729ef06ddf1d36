package org.geoquilt.runtime;

import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stand-ins for the JDK's searches of text, whose time is the product of two lengths or worse, and
 * which cannot be woven. They give the same answers, and poll. Woven code calls each of them in
 * place of the method of the same name on its first argument.
 *
 * <p>Those that build text ask the {@link HeapGuard} first, since a text can double in one step.
 */
public final class InterruptibleText {
  /** Up to this length, the JDK's own method takes linear time or little. */
  private static final int SHORT = 32;

  /** No name or keyword is longer. */
  private static final int LONGEST_NAME = 512;

  private record PolledText(CharSequence text) implements CharSequence {
    @Override
    public char charAt(int index) {
      Checkpoint.poll();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  private InterruptibleText() {}

  public static int indexOf(String text, String sought) {
    return indexOf(text, sought, 0);
  }

  public static int indexOf(String text, String sought, int from) {
    if (sought.length() <= SHORT) {
      return text.indexOf(sought, from);
    }
    String start = sought.substring(0, SHORT);
    int last = text.length() - sought.length();
    for (int at = text.indexOf(start, from);
        at >= 0 && at <= last;
        at = text.indexOf(start, at + 1)) {
      if (text.startsWith(sought, at)) {
        return at;
      }
      Checkpoint.poll();
    }
    return -1;
  }

  public static boolean contains(String text, CharSequence sought) {
    return indexOf(text, sought.toString()) >= 0;
  }

  public static String replace(String text, CharSequence old, CharSequence replacement) {
    HeapGuard.require(2L * text.length());
    if (old.length() <= SHORT) {
      return text.replace(old, replacement);
    }
    String sought = old.toString();
    StringBuilder replaced = new StringBuilder();
    int from = 0;
    for (int at = indexOf(text, sought); at >= 0; at = indexOf(text, sought, from)) {
      replaced.append(text, from, at).append(replacement);
      from = at + sought.length();
    }
    return replaced.append(text, from, text.length()).toString();
  }

  /**
   * The JDK's is quadratic in letters such as the sigma. A text too long for a name is changed
   * letter by letter, which differs only for those.
   */
  public static String toLowerCase(String text, Locale locale) {
    return text.length() <= LONGEST_NAME
        ? text.toLowerCase(locale)
        : map(text, Character::toLowerCase);
  }

  public static String toUpperCase(String text, Locale locale) {
    return text.length() <= LONGEST_NAME
        ? text.toUpperCase(locale)
        : map(text, Character::toUpperCase);
  }

  private static String map(String text, IntUnaryOperator change) {
    HeapGuard.require(2L * text.length());
    StringBuilder changed = new StringBuilder(text.length());
    text.codePoints().map(change).forEach(changed::appendCodePoint);
    return changed.toString();
  }

  public static StringBuilder append(StringBuilder built, String more) {
    return withRoom(built, more == null ? 0 : more.length()).append(more);
  }

  public static StringBuilder append(StringBuilder built, char more) {
    return withRoom(built, 1).append(more);
  }

  public static String toString(StringBuilder built) {
    HeapGuard.require(built.length());
    return built.toString();
  }

  public static String toString(StringJoiner joined) {
    HeapGuard.require(joined.length());
    return joined.toString();
  }

  private static StringBuilder withRoom(StringBuilder built, int more) {
    long needed = (long) built.length() + more;
    if (needed > built.capacity()) {
      HeapGuard.require(Math.max(needed, 2L * built.capacity()));
    }
    return built;
  }

  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(text.length() <= SHORT ? text : new PolledText(text));
  }
}

package org.geoquilt.expression.function.time;

import java.time.LocalDateTime;
import java.time.Month;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Times;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.time.TimeTemplate.Keyword;
import org.geoquilt.expression.function.time.TimeTemplate.Token;
import org.geoquilt.expression.function.time.TimeTemplate.Verbatim;

/**
 * {@code to_date} and {@code to_timestamp}, with PostgreSQL's rules for what a template skips. A
 * field that is zero, or that the text ends before, has its default.
 */
final class TimeTemplateParser {
  private static final Set<String> NUMBERS = Set.of("YYYY", "MM", "DD", "HH24", "MI", "SS");
  private static final Set<String> NAMES = Set.of("MON", "MONTH");
  private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9]+");

  private final String text;
  private final TimeTemplate template;
  private final Map<String, Integer> fields = new HashMap<>();
  private int at;

  /** How many more characters have been skipped since the last field than the template has. */
  private int surplus;

  private TimeTemplateParser(String text, TimeTemplate template) {
    this.text = text;
    this.template = template;
  }

  static long parse(String text, TimeTemplate template) {
    return new TimeTemplateParser(text, template).timestamp();
  }

  private long timestamp() {
    List<Token> tokens = template.tokens();
    for (int i = 0; i < tokens.size() && at < text.length(); i++) {
      if (i == 0 || tokens.get(i) instanceof Keyword) {
        skipSpace();
      }
      switch (tokens.get(i)) {
        case Verbatim verbatim -> skip(verbatim);
        case Keyword field -> read(field, i + 1 < tokens.size() && isNumber(tokens.get(i + 1)));
      }
    }
    int year = fields.getOrDefault("YYYY", 0);
    return Times.timestamp(
        LocalDateTime.of(
            year < 0 ? year + 1 : year,
            fields.getOrDefault("MM", 1),
            fields.getOrDefault("DD", 1),
            fields.getOrDefault("HH24", 0),
            fields.getOrDefault("MI", 0),
            fields.getOrDefault("SS", 0)));
  }

  /** A separator takes a separator if there is one. Anything else takes any one character. */
  private void skip(Verbatim verbatim) {
    if (!verbatim.quoted() && isSeparator(verbatim.character())) {
      boolean present = at < text.length() && isSeparator(text.charAt(at));
      at += present ? 1 : 0;
      surplus -= present ? 0 : 1;
    } else if (surplus > 0) {
      surplus--;
    } else {
      skipCharacter();
    }
  }

  private void read(Keyword field, boolean numberFollows) {
    if (NAMES.contains(field.key())) {
      set("MM", month(field.key()));
    } else if (NUMBERS.contains(field.key())) {
      boolean fixedWidth = numberFollows && field.padded() && field.ordinal() == null;
      set(field.key(), number(fixedWidth ? TimeTemplate.width(field.key()) : 0));
      if (field.ordinal() != null) {
        skipCharacter();
        skipCharacter();
      }
    } else {
      throw TimeTemplate.unsupported(field.key());
    }
    surplus = 0;
    skipSpace();
  }

  /** Of exactly this width, or of any if it is 0. */
  private int number(int width) {
    int limit = width == 0 ? text.length() : Math.min(at + width, text.length());
    Matcher number = NUMBER.matcher(text).region(at, limit);
    if (!number.lookingAt() || number.end() - at < width) {
      throw mismatch();
    }
    at = number.end();
    try {
      return Integer.parseInt(number.group());
    } catch (NumberFormatException e) {
      throw Times.outOfRange("date/time field value");
    }
  }

  private int month(String key) {
    for (Month month : Month.values()) {
      int length = key.equals("MON") ? 3 : month.name().length();
      if (text.regionMatches(true, at, month.name(), 0, length)) {
        at += length;
        return month.getValue();
      }
    }
    throw mismatch();
  }

  private void set(String key, int value) {
    if (fields.getOrDefault(key, value) != value) {
      throw mismatch();
    }
    if (value != 0) {
      fields.put(key, value);
    }
  }

  private void skipCharacter() {
    at = at < text.length() ? text.offsetByCodePoints(at, 1) : at;
  }

  private void skipSpace() {
    while (at < text.length() && text.charAt(at) <= ' ' && isSeparator(text.charAt(at))) {
      at++;
      surplus++;
    }
  }

  private static boolean isNumber(Token token) {
    return switch (token) {
      case Keyword field -> !NAMES.contains(field.key());
      case Verbatim verbatim -> verbatim.character() >= '0' && verbatim.character() <= '9';
    };
  }

  /** White space or punctuation, of ASCII. */
  private static boolean isSeparator(int character) {
    return (character >= '\t' && character <= '\r')
        || (character >= ' ' && character <= '~' && !Character.isLetterOrDigit(character));
  }

  private SqlException mismatch() {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "\"" + text + "\" does not match \"" + template.written() + "\"");
  }
}

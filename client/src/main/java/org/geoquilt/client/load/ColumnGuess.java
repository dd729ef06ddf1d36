package org.geoquilt.client.load;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.client.read.FieldValues;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.PlainNumbers;
import org.geoquilt.client.read.PlainText;
import org.geoquilt.client.read.Spellings;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;

/** What some rows show of the type of one column. For one thread. */
final class ColumnGuess {
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)\\s*(nan|[-+]?inf(inity)?)\\s*");

  /**
   * Such as a dash, a question mark or a spreadsheet's error. Only its author knows what it means.
   */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)\\s*([-\u2013\u2014.?*_]+|#[A-Z/0]+[!?]|n\\.[ad]\\.|missing|nil)\\s*");

  /**
   * Digits in groups that are as likely a telephone number, a list or an IP address as a quantity.
   * So is 10E4, since programs write an exponent with a sign or after a fraction.
   */
  private static final Pattern CODE =
      Pattern.compile(
          "\\s*(\\d{3}(\\h\\d{3}|(\\D\\d{3}){2,}+)|\\d{1,3}(\\.[12]\\d\\d){3}|\\d+[eE]\\d+)\\s*");

  /** A number that shows neither a code nor a quantity, such as 17 or 101,102. */
  private static final Pattern BARE_DIGITS = Pattern.compile("\\s*(\\d+|\\d{3}[,.]\\d{3})\\s*");

  private static final Pattern FRACTION = Pattern.compile("[.,](\\d+)\\s*$");

  /** A double holds every integer up to this. */
  private static final long EXACT_INTEGERS = 1L << 53;

  Type type = Type.UNKNOWN;
  boolean isNamed;
  boolean hasValue;

  /** Whether it has an integer that a double would round. */
  boolean isWide;

  boolean hasNotFinite;

  /** A column with a code is one of numbers only if it also has a quantity, such as 12 500. */
  boolean hasCode;

  boolean hasQuantity;

  /** The counts of decimals that its fractions have, each as a bit. */
  long scales;

  /** Whether a fraction ends in a needless zero, as 1.10 does. */
  boolean isPadded;

  /** The first placeholder, with its file and place; or null. */
  String placeholder;

  /** For each file, a check of its first value that may have two meanings in some type. */
  final Map<InputFile, Consumer<Type>> doubts = new LinkedHashMap<>();

  Type settled() {
    if (hasCode && !hasQuantity) {
      return Type.TEXT;
    }
    if (hasNotFinite) {
      boolean fits = TypeInference.common(type, Type.DOUBLE) == Type.DOUBLE && !isWide;
      return fits && type != Type.UNKNOWN ? Type.DOUBLE : Type.TEXT;
    }
    // A double would make 1.10 and 1.1 the same. It loses nothing of numbers with one scale.
    boolean scaleMatters = isPadded && Long.bitCount(scales) > 1;
    return type == Type.DOUBLE && (isWide || scaleMatters)
        ? Type.NUMERIC
        : type == Type.UNKNOWN ? Type.TEXT : type;
  }

  /**
   * Returns a guess for later rows. It does not look at their values if the type is text already.
   */
  ColumnGuess forLaterRows() {
    ColumnGuess later = new ColumnGuess();
    later.type = type;
    later.hasQuantity = hasQuantity;
    later.hasValue = hasValue;
    later.isWide = isWide;
    later.scales = scales;
    later.isPadded = isPadded;
    return later;
  }

  /** Adds what the rows after all its own have shown. */
  void add(ColumnGuess later) {
    type = TypeInference.common(type, later.type);
    hasValue |= later.hasValue;
    isWide |= later.isWide;
    scales |= later.scales;
    isPadded |= later.isPadded;
    hasNotFinite |= later.hasNotFinite;
    hasCode |= later.hasCode;
    hasQuantity |= later.hasQuantity;
    placeholder = placeholder == null ? later.placeholder : placeholder;
    later.doubts.forEach(doubts::putIfAbsent);
  }

  /**
   * Returns the first row from some row on whose value a {@link #note} might learn from, or else
   * the number of rows.
   */
  int nextTelling(PlainValues plain, Column field, FieldValues values, int from, int size) {
    int row = from;
    if (values instanceof FieldValues.Repeated) {
      return from == 0 ? 0 : size;
    } else if (hasValue && (type == Type.TEXT || isSettledBy(field, values))) {
      return size;
    } else if (hasValue && values instanceof FieldValues.Scalars integers) {
      long[] numbers = integers.values().values();
      while (row < size && survivesDouble(numbers[row])) {
        row++;
      }
    } else if (hasValue && values instanceof FieldValues.Slices texts) {
      while (row < size
          && (texts.isNull(row)
              || covers(plain, texts.bytes(), texts.starts()[row], texts.ends()[row]))) {
        row++;
      }
    }
    while (row < size && values.isNull(row)) {
      row++;
    }
    return row;
  }

  /** Whether the type that a file declares is all that its values can show. */
  private boolean isSettledBy(Column field, FieldValues values) {
    Type declared = field.type();
    return values instanceof FieldValues.Scalars
        ? declared != Type.BIGINT || isWide
        : declared.storage() == Type.Storage.OBJECT && declared != Type.UNKNOWN;
  }

  private static boolean survivesDouble(long integer) {
    return integer >= -EXACT_INTEGERS && integer <= EXACT_INTEGERS;
  }

  /** Whether a note of this field of CSV is sure to change nothing. */
  private boolean covers(PlainValues plain, byte[] text, int from, int to) {
    if (type == Type.NUMERIC) {
      return hasQuantity && plain.isNumeric(new TypeModifiers.None(), text, from, to);
    }
    long value = plain.scalar(type, text, from, to);
    if (value == PlainValues.NOT_PLAIN || (type.isInteger() && type != Type.BIGINT)) {
      return false;
    }
    return type == Type.BIGINT
        ? (hasQuantity || value >= 0) && (isWide || survivesDouble(value))
        : type != Type.DOUBLE || (hasQuantity && knowsScale(text, from, to));
  }

  private boolean knowsScale(byte[] text, int from, int to) {
    int scale = PlainNumbers.decimals(text, from, to);
    return scale == 0
        || ((scales >> scale & 1) != 0 && (isPadded || !isPadding(scale, text[to - 1])));
  }

  /** Many programs write every whole float with one zero. */
  private static boolean isPadding(int scale, int lastDigit) {
    return scale > 1 && lastDigit == '0';
  }

  /** Adds the value at this position of a row. */
  void note(InputFile file, Heading heading, int at, InputRow row) {
    String value = row.values().get(at);
    if (value != null) {
      hasValue = hasValue || !value.isBlank();
      if (type != Type.TEXT) {
        noteType(file, heading, at, value, row.place());
      }
    }
  }

  private void noteType(InputFile file, Heading heading, int at, String value, String place) {
    Type ofValue = heading.field(at).type();
    Spellings spellings = file.spellings();
    if (ofValue == Type.UNKNOWN) {
      ofValue = spellings.typeOf(heading, at, value);
      if (ofValue == Type.TEXT && NOT_FINITE.matcher(value).matches()) {
        hasNotFinite = true;
        return;
      }
      if (ofValue == Type.TEXT && heading.csv() != null && PLACEHOLDER.matcher(value).matches()) {
        if (placeholder == null) {
          placeholder = "%s: %s: \"%s\"".formatted(file.name(), place, value);
        }
        return;
      }
      type = TypeInference.common(type, ofValue);
      Matcher fraction = FRACTION.matcher(value);
      if (ofValue == Type.DOUBLE && heading.csv() != null && fraction.find()) {
        int scale = fraction.group(1).length();
        scales |= 1L << Math.min(scale, Long.SIZE - 1);
        isPadded |= isPadding(scale, value.charAt(fraction.end(1) - 1));
      }
      if (!hasQuantity && TypeInference.isNumber(ofValue)) {
        noteGroups(value);
      }
    }
    if (ofValue == Type.BIGINT && value.length() > TypeInference.EXACT_DIGITS) {
      isWide |= !TypeInference.survivesDouble(value.replaceAll("[^-\\d]", ""));
    }
    if (!doubts.containsKey(file) && Spellings.mayBeUnclear(value, ofValue)) {
      doubts.put(file, settled -> spellings.requireCertain(heading, at, value, settled, place));
    }
  }

  private void noteGroups(String number) {
    if (!PlainText.isSmallInteger(number) && !BARE_DIGITS.matcher(number).matches()) {
      boolean isCode = CODE.matcher(number).matches();
      hasCode |= isCode;
      hasQuantity |= !isCode;
    }
  }
}

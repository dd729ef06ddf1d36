package org.geoquilt.client.read;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.data.format.NullSpellings;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.DateOrder;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;

/**
 * Rewrites one file's dates and numbers as SQL writes them. A value with two meanings is read as an
 * option says, or as the file's other values prove; the file is read once more for that. If neither
 * tells, an IllegalArgumentException fails the whole load, since the other rows are in doubt too.
 *
 * <p>For example, {@code 1,5} and {@code 1.234,5} can each be only one number, while {@code 1,234}
 * needs a decimal mark. {@code 02/04/2026} needs an order of fields, which {@code 17/04/2026} in
 * the same column proves.
 */
public final class Spellings {

  private static final CharMatcher PLAIN = CharMatcher.anyOf("0123456789-+.eE").precomputed();
  private static final Pattern FULL_YEAR_FIRST = Pattern.compile("\\d{4}-");

  private final ValueOptions options;
  private final Supplier<SpellingSurvey> survey;

  Spellings(InputFile file) {
    options = file.hints().values();
    survey = Suppliers.memoize(() -> new SpellingSurvey(file));
  }

  /**
   * A row's value as a column of this type reads it; null is NULL.
   *
   * @param at the value's position in the row
   */
  public String standard(Heading heading, int at, String text, Type column, String place) {
    Column field = heading.field(at);
    if (text != null && column.isString() && field.type() == Type.BYTEA) {
      return FieldText.decode((byte[]) TextFormat.parse(Type.BYTEA, text));
    }
    if (text == null || column.isString()) {
      return text;
    }
    boolean isJson = column == Type.JSON || column == Type.JSONB;
    if (field.type() == Type.UNKNOWN
        && NullSpellings.includes(text)
        && !(isJson && text.equals("null"))) {
      return null;
    }
    if (column == Type.INTERVAL && TypeInference.isNumber(field.type())) {
      // Arrow writes a duration as a count of milliseconds or nanoseconds, which SQL takes for
      // seconds.
      throw InputRow.bad("the number " + text + " has no unit; load it into a column of numbers");
    }
    if (hasDate(column)) {
      return date(field.name(), text.strip(), place);
    }
    return TypeInference.isNumber(column) && heading.csv() != null
        ? number(field.name(), text.strip(), heading.csv(), place)
        : text;
  }

  /** The same for an element of an array, in which only a date can be spelt in another way. */
  public String standardElement(Column field, String text, Type type, String place) {
    return text != null && hasDate(type) ? date(field.name(), text.strip(), place) : text;
  }

  private static boolean hasDate(Type type) {
    return type == Type.DATE || type == Type.TIMESTAMP || type == Type.TIMESTAMPTZ;
  }

  /** The type that a value of a field without a declared one asks for. UNKNOWN is for a NULL. */
  public Type typeOf(Heading heading, int at, String text) {
    if (text == null || NullSpellings.includes(text)) {
      return Type.UNKNOWN;
    }
    String value = text.strip();
    Type type = TypeInference.of(value);
    if (heading.csv() == null
        || (type != Type.TEXT
            && !mayGroupByPoint(heading.field(at).name(), value, heading.csv()))) {
      return type;
    }
    String withPoint = DecimalMark.POINT.read(value);
    String withComma = DecimalMark.COMMA.read(value);
    if (withPoint == null && (withComma == null || !takesDecimalCommas(heading.csv()))) {
      return Type.TEXT;
    }
    boolean hasComma =
        withPoint == null
            || (withComma != null
                && !withComma.equals(withPoint)
                && mark(heading.field(at).name()) == DecimalMark.COMMA);
    return TypeInference.of(hasComma ? withComma : withPoint);
  }

  /** Elsewhere 1,5 is more likely a list than a number, and a new column keeps it as text. */
  private boolean takesDecimalCommas(CsvLayout csv) {
    return options.decimalMark() != null
        ? options.decimalMark() == DecimalMark.COMMA
        : survey.get().marksOfFile(csv.separator() == ',').equals(Set.of(DecimalMark.COMMA));
  }

  /**
   * Fails unless a value may be taken for one of a new column's type. That asks for more than
   * {@link #standard} does, since 101,102 may also be a list of two numbers.
   */
  public void requireCertain(Heading heading, int at, String text, Type column, String place) {
    String _ = standard(heading, at, text, column, place);
    String field = heading.field(at).name();
    if (TypeInference.isNumber(column)
        && text.contains(",")
        && heading.csv() != null
        && options.decimalMark() == null
        && mark(field) == DecimalMark.POINT
        && survey.get().marks(field).isEmpty()) {
      throw unclearNumber(field, text, place);
    }
  }

  /** Whether {@link #requireCertain} could fail. It is quick. */
  public static boolean mayBeUnclear(String text, Type type) {
    return TypeInference.isNumber(type)
        ? text.indexOf(',') >= 0 || hasThreeDecimals(text.strip())
        : hasDate(type) && DateSpelling.of(text.strip()).isPresent();
  }

  static boolean isPlain(String number) {
    return PLAIN.matchesAllOf(number) && number.indexOf('.') == number.lastIndexOf('.');
  }

  private static boolean hasThreeDecimals(String number) {
    int point = number.indexOf('.');
    return point > 0 && point == number.length() - 4 && DecimalMark.COMMA.read(number) != null;
  }

  /**
   * Where commas separate the fields, 1.234 is taken as it stands, unless an option, the
   * coordinates or the field's other values give a decimal comma.
   */
  private boolean mayGroupByPoint(String field, String text, CsvLayout csv) {
    if (csv.separator() != ',' || options.decimalMark() == DecimalMark.COMMA) {
      return hasThreeDecimals(text);
    }
    return csv.quotesCommas()
        && hasThreeDecimals(text)
        && (takesDecimalCommas(csv) || survey.get().marks(field).contains(DecimalMark.COMMA));
  }

  /**
   * A coordinate as SQL writes it. In degrees, which have no thousands, either mark starts the
   * fraction. Others are read like any number of the file.
   *
   * @param csv null unless the file is CSV
   */
  String coordinate(String field, String text, boolean inDegrees, CsvLayout csv, String place) {
    String number = text.strip().replace(DecimalMark.MINUS_SIGN, '-');
    if (inDegrees) {
      return number.indexOf('.') < 0 ? number.replace(',', '.') : number;
    }
    return isPlain(number) && (csv == null || !hasThreeDecimals(number))
        ? number
        : byProvenMark(field, number, csv, place);
  }

  private String number(String field, String text, CsvLayout csv, String place) {
    return PlainText.isSmallInteger(text) || (isPlain(text) && !mayGroupByPoint(field, text, csv))
        ? text
        : byProvenMark(field, text, csv, place);
  }

  private String byProvenMark(String field, String text, CsvLayout csv, String place) {
    String withPoint = DecimalMark.POINT.read(text);
    String withComma = DecimalMark.COMMA.read(text);
    if (withPoint == null || withComma == null || withPoint.equals(withComma)) {
      return withPoint != null ? withPoint : Objects.toString(withComma, text);
    }
    DecimalMark mark = mark(field);
    if (mark == null && isPlain(text) && csv.separator() != ';' && !hasCommas()) {
      return text;
    }
    if (mark == null) {
      throw unclearNumber(field, text, place);
    }
    return mark.read(text);
  }

  private boolean hasCommas() {
    return survey.get().marksOfFile(false).contains(DecimalMark.COMMA);
  }

  /** The mark that the option, the field's values or the file's other numbers tell; or null. */
  private DecimalMark mark(String field) {
    if (options.decimalMark() != null) {
      return options.decimalMark();
    }
    Set<DecimalMark> own = survey.get().marks(field);
    Set<DecimalMark> marks = own.isEmpty() ? survey.get().marksOfFile(false) : own;
    return marks.size() == 1 ? marks.iterator().next() : null;
  }

  private static IllegalArgumentException unclearNumber(String field, String text, String place) {
    return new IllegalArgumentException(
        ("%s: the number \"%s\" of %s may be %s or %s; give --decimal-mark point or comma, or keep"
                + " a new column as it is written with --text")
            .formatted(
                place,
                text,
                field,
                DecimalMark.POINT.read(text.strip()),
                DecimalMark.COMMA.read(text.strip())));
  }

  private String date(String field, String text, String place) {
    if (PlainText.startsWithIsoDate(text)) {
      return text;
    }
    DateSpelling date = DateSpelling.of(text).orElse(null);
    if (date == null) {
      if (!FULL_YEAR_FIRST.matcher(text).lookingAt() && !meansOneDay(text)) {
        throw InputRow.bad(
            "the date \"" + text + "\" has several meanings; write it as 2026-04-17");
      }
      return text;
    }
    List<DateOrder> possible = date.possibleOrders();
    if (possible.isEmpty()) {
      throw InputRow.bad("the date \"" + text + "\" is not in the calendar");
    }
    DateOrder given = options.dateOrder();
    if (given != null && possible.contains(given)) {
      return date.in(given);
    }
    // A month's name leaves open only where the year is, which DMY and MDY agree on.
    if (given == DateOrder.MDY && date.hasMonthName() && date.in(DateOrder.DMY) != null) {
      return date.in(DateOrder.DMY);
    }
    if (given != null) {
      throw new IllegalArgumentException(
          "%s: the date \"%s\" of %s is not in the order %s, so the others may not be either; mend it, or give another --date-order"
              .formatted(place, text, field, given));
    }
    if (!date.hasFullYear()) {
      throw new IllegalArgumentException(
          ("%s: the date \"%s\" of %s has no century; give --date-order DMY, MDY or YMD to read it as"
                  + " one from 1970 to 2069, or keep a new column as it is written with --text")
              .formatted(place, text, field));
    }
    return inProvenOrder(date, field, text, place);
  }

  /** For the rarer spellings that SQL reads, such as "Feb 03 04" or "040203". */
  private static boolean meansOneDay(String text) {
    long day = dayIn(DateOrder.MDY, text);
    String year = "%04d".formatted(LocalDate.ofEpochDay(day).get(ChronoField.YEAR_OF_ERA));
    return day == dayIn(DateOrder.DMY, text) && text.contains(year);
  }

  private static long dayIn(DateOrder order, String text) {
    return SessionZone.during(
        new TimeSettings(ZoneOffset.UTC, order), () -> (Long) TextFormat.parse(Type.DATE, text));
  }

  private String inProvenOrder(DateSpelling date, String field, String text, String place) {
    Map<DateOrder, String> refuted = survey.get().refutedOrders(field);
    List<String> meanings =
        date.possibleOrders().stream()
            .filter(order -> !refuted.containsKey(order))
            .map(date::in)
            .distinct()
            .toList();
    if (meanings.isEmpty()) {
      throw new IllegalArgumentException(
          "the dates of %s change their order of day and month: %s; write them all in one order"
              .formatted(
                  field, String.join(", and ", refuted.values().stream().distinct().toList())));
    }
    if (meanings.size() > 1) {
      throw new IllegalArgumentException(
          ("%s: the date \"%s\" of %s may be %s; give --date-order DMY or MDY, or keep a new"
                  + " column as it is written with --text")
              .formatted(place, text, field, String.join(" or ", meanings)));
    }
    return meanings.getFirst();
  }
}

package org.geoquilt.data.type;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.WktReader;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/** What a type's modifiers demand of a value: a length, a precision, a kind of shape, an SRID. */
public sealed interface TypeModifiers {
  /** The value as the column stores it, or an error. NULL stays NULL. */
  default Object coerce(Object value) {
    return value == null ? null : fit(value);
  }

  /** As {@link #coerce}, for a value that is not NULL. */
  Object fit(Object value);

  /** The number in which PostgreSQL's catalog and protocol pack the modifiers; -1 for none. */
  int packed();

  static TypeModifiers of(Column column) {
    return of(column.type(), column.modifiers());
  }

  static TypeModifiers of(Type type, List<String> words) {
    if (words.isEmpty()) {
      return new None();
    }
    int most = type.isSpatial() || type == Type.NUMERIC ? 2 : 1;
    if (words.size() > most) {
      throw invalid("too many modifiers for type " + type.sqlName());
    }
    int second = words.size() > 1 ? number(words.get(1), -1000, 999_999) : 0;
    return switch (type) {
      case VARCHAR -> new Length(number(words.getFirst(), 1, 10_485_760));
      case BPCHAR -> new Padded(new Length(number(words.getFirst(), 1, 10_485_760)));
      case NUMERIC ->
          new Precision(number(words.getFirst(), 1, 1000), number("" + second, -1000, 1000));
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          new Fraction(
              Math.min(6, number(words.getFirst(), 0, 1000)),
              type == Type.TIME ? 0 : Times.START_OF_2000);
      case GEOMETRY -> Shape.parse(words.getFirst(), Math.max(second, 0));
      case GEOGRAPHY -> Shape.parse(words.getFirst(), second > 0 ? second : Geometries.WGS_84);
      default ->
          throw type == Type.INTERVAL || type.element() != null
              ? SqlException.unsupported("a modifier for type " + type.sqlName())
              : new SqlException(
                  SqlState.SYNTAX_ERROR, "type modifier is not allowed for type " + type.sqlName());
    };
  }

  private static int number(String word, int least, int most) {
    long value = (Long) TextFormat.parse(Type.INTEGER, word);
    if (value < least || value > most) {
      throw invalid("type modifier " + value + " must be between " + least + " and " + most);
    }
    return (int) value;
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  /** Any value will do. */
  record None() implements TypeModifiers {
    @Override
    public Object fit(Object value) {
      return value;
    }

    @Override
    public int packed() {
      return -1;
    }
  }

  /** {@code varchar(characters)}: only trailing spaces may be cut off. */
  record Length(int characters) implements TypeModifiers {
    @Override
    public Object fit(Object value) {
      String text = (String) value;
      String kept = truncate(text);
      if (kept.length() < text.length()
          && text.chars().skip(kept.length()).anyMatch(c -> c != ' ')) {
        throw new SqlException(
            SqlState.STRING_TOO_LONG,
            "value too long for type character varying(" + characters + ")");
      }
      return kept;
    }

    /** What an explicit cast does instead. */
    public String truncate(String text) {
      return text.codePointCount(0, text.length()) <= characters
          ? text
          : text.substring(0, text.offsetByCodePoints(0, characters));
    }

    @Override
    public int packed() {
      return characters + 4;
    }
  }

  /** {@code char(characters)}. */
  record Padded(Length length) implements TypeModifiers {
    @Override
    public Object fit(Object value) {
      String text = (String) length.fit(value);
      return text + " ".repeat(length.characters() - text.codePointCount(0, text.length()));
    }

    @Override
    public int packed() {
      return length.packed();
    }
  }

  /** {@code numeric(digits, scale)}. */
  record Precision(int digits, int scale) implements TypeModifiers {
    @Override
    public Object fit(Object value) {
      BigDecimal rounded = ((BigDecimal) value).setScale(scale, RoundingMode.HALF_UP);
      if (rounded.signum() != 0 && rounded.precision() > digits) {
        throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "numeric field overflow");
      }
      return Numerics.checked(rounded);
    }

    @Override
    public int packed() {
      return (digits << 16 | (scale & 0x7FF)) + 4;
    }
  }

  /** {@code timestamp(decimals)}. A half is rounded away from the origin. */
  record Fraction(int decimals, long origin) implements TypeModifiers {
    @Override
    public Object fit(Object value) {
      long unit = Math.powExact(10L, 6 - decimals);
      long half = (Long) value >= origin ? unit / 2 : (unit - 1) / 2;
      return Math.floorDiv(Times.timestamp(0, (Long) value) + half, unit) * unit;
    }

    @Override
    public int packed() {
      return decimals;
    }
  }

  /**
   * {@code geometry(kind, srid)}. A value without an SRID is given the column's.
   *
   * @param kind null for any
   * @param srid 0 for any
   */
  record Shape(GeometryType kind, Dimensions dimensions, int srid) implements TypeModifiers {
    static Shape parse(String word, int srid) {
      for (Dimensions dimensions : Dimensions.values()) {
        if (word.equalsIgnoreCase("Geometry" + dimensions.suffix())) {
          return new Shape(null, dimensions, srid);
        }
        for (GeometryType kind : GeometryType.ALL) {
          if (word.equalsIgnoreCase(kind.title() + dimensions.suffix())) {
            return new Shape(kind, dimensions, srid);
          }
        }
      }
      String kind = word.toUpperCase(Locale.ROOT);
      throw WktReader.CURVED.matcher(kind).matches()
          ? SqlException.unsupported("geometry of type " + kind)
          : invalid("Invalid geometry type modifier: " + word);
    }

    @Override
    public Object fit(Object value) {
      Geometry geometry = (Geometry) value;
      if (srid != 0 && geometry.getSRID() != 0 && geometry.getSRID() != srid) {
        throw invalid(
            "Geometry SRID (%d) does not match column SRID (%d)"
                .formatted(geometry.getSRID(), srid));
      }
      GeometryType actual = GeometryType.of(geometry);
      if (kind != null && kind != actual) {
        throw invalid(
            "Geometry type (%s) does not match column type (%s)"
                .formatted(actual.title(), kind.title()));
      }
      Dimensions has = Dimensions.of(geometry);
      requireSame("Z", has.hasZ(), dimensions.hasZ());
      requireSame("M", has.hasM(), dimensions.hasM());
      return srid == 0 ? geometry : Geometries.withSrid(geometry, srid);
    }

    private static void requireSame(String ordinate, boolean inGeometry, boolean inColumn) {
      if (inGeometry != inColumn) {
        String complaint =
            inGeometry
                ? "Geometry has %s dimension but column does not"
                : "Column has %s dimension but geometry does not";
        throw invalid(complaint.formatted(ordinate));
      }
    }

    @Override
    public int packed() {
      int flags = (dimensions.hasZ() ? 2 : 0) | (dimensions.hasM() ? 1 : 0);
      return srid << 8 | (kind == null ? 0 : kind.code()) << 2 | flags;
    }
  }
}

package org.geoquilt.data.type;

import java.math.BigDecimal;
import java.math.RoundingMode;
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

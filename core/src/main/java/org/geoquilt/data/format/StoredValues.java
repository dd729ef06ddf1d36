package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.time.MonthDay;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/**
 * Reads back what Geoquilt itself wrote: in a segment, a spill or a backup. Such a value is neither
 * judged nor normalised. The rules for clients' input may be stricter than what functions can
 * build, or than they were when it was stored. No value here is NULL.
 */
public final class StoredValues {
  private static final Pattern PRINTED_TIME =
      Pattern.compile(
          "(?<year>\\d{4,9})(?<day>-\\d\\d-\\d\\d)(?: (?<time>[\\d:.]{8,15})(?:\\+00)?)?(?<era> BC)?");

  private StoredValues() {}

  /** The inverse of {@link BinaryFormat#write}. */
  public static Object decode(Type type, byte[] bytes, int from, int to) {
    if (type.element() != null) {
      return BinaryFormat.whole(
          type, bytes, from, to, in -> BinaryFormat.readArray(type, in, StoredValues::decode));
    }
    return switch (type) {
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, XML, BOX2D -> parse(type, bytes, from, to);
      case JSONB -> parse(type, bytes, Math.min(from + 1, to), to);
      case DATE ->
          BinaryFormat.whole(type, bytes, from, to, in -> in.getInt() + BinaryFormat.EPOCH_DAYS);
      case TIME -> BinaryFormat.whole(type, bytes, from, to, ByteBuffer::getLong);
      case TIMESTAMP, TIMESTAMPTZ ->
          BinaryFormat.whole(
              type,
              bytes,
              from,
              to,
              in -> in.getLong() + BinaryFormat.EPOCH_DAYS * Times.MICROS_PER_DAY);
      case RASTER -> from == 0 && to == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, to);
      case GEOMETRY -> BinaryFormat.whole(type, bytes, from, to, EwkbReader::readStored);
      case GEOGRAPHY -> {
        Geometry shape = (Geometry) decode(Type.GEOMETRY, bytes, from, to);
        yield Geometries.canBeGeography(shape.getSRID()) ? Geometries.toGeography(shape) : shape;
      }
      default -> BinaryFormat.read(type, bytes, from, to);
    };
  }

  /** The inverse of {@link TextFormat#print}. */
  public static Object parse(Type type, byte[] text, int from, int to) {
    if (type.element() != null) {
      return ArrayText.parse(
          type.element(), new String(text, from, to - from, UTF_8), StoredValues::parse);
    }
    return switch (type) {
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, JSONB, XML ->
          new String(text, from, to - from, UTF_8);
      case GEOMETRY, GEOGRAPHY -> Ewkb.readStored(Hex.decode(text, from, to));
      case BOX2D -> TextFormat.parseCorners(text, from, to);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> parseLong(type, text, from, to);
      default -> TextFormat.parse(type, text, from, to);
    };
  }

  /**
   * For a type that is held in a long. Release 0.1 stored times outside the range of their types.
   */
  public static long parseLong(Type type, byte[] text, int from, int to) {
    try {
      return TextFormat.parseLong(type, text, from, to);
    } catch (SqlException refused) {
      refused.rethrowIfOfTheMoment();
      Matcher parts = PRINTED_TIME.matcher(new String(text, from, to - from, UTF_8));
      if (!parts.matches() || (type == Type.DATE) != (parts.group("time") == null)) {
        throw refused;
      }
      int year = Integer.parseInt(parts.group("year"));
      long day =
          MonthDay.parse("-" + parts.group("day"))
              .atYear(parts.group("era") == null ? year : 1 - year)
              .toEpochDay();
      return type == Type.DATE
          ? day
          : day * Times.MICROS_PER_DAY + LocalTime.parse(parts.group("time")).toNanoOfDay() / 1000;
    }
  }
}

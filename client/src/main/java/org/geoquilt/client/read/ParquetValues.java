package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeographyLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeometryLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntervalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UnknownLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;

/** Parquet's types and values as PostgreSQL's. Lists, maps and structures become JSON. */
final class ParquetValues {
  static final ObjectMapper JSON =
      JsonMapper.builder().disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES).build();

  /** Bytes that are not text. */
  record Bytes(byte[] bytes) {
    @JsonValue
    @Override
    public String toString() {
      return TextFormat.print(Type.BYTEA, bytes);
    }
  }

  private ParquetValues() {}

  static Type typeOf(org.apache.parquet.schema.Type field) {
    if (!field.isPrimitive() || field.isRepetition(Repetition.REPEATED)) {
      requireKnownGroups(field);
      return Type.JSON;
    }
    Type physical = typeOf(field.asPrimitiveType().getPrimitiveTypeName());
    return switch (field.getLogicalTypeAnnotation()) {
      case null -> physical;
      case IntLogicalTypeAnnotation integer
          when !integer.isSigned() && integer.getBitWidth() >= Integer.SIZE ->
          integer.getBitWidth() == Integer.SIZE ? Type.BIGINT : Type.NUMERIC;
      case IntLogicalTypeAnnotation _,
          GeometryLogicalTypeAnnotation _,
          GeographyLogicalTypeAnnotation _ ->
          physical;
      case DecimalLogicalTypeAnnotation _ -> Type.NUMERIC;
      case Float16LogicalTypeAnnotation _ -> Type.REAL;
      case DateLogicalTypeAnnotation _ -> Type.DATE;
      case TimestampLogicalTypeAnnotation time ->
          time.isAdjustedToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
      case JsonLogicalTypeAnnotation _ -> Type.JSON;
      case IntervalLogicalTypeAnnotation _ -> Type.INTERVAL;
      // That is the type of a column whose writer saw only NULLs.
      case UnknownLogicalTypeAnnotation _ -> Type.UNKNOWN;
      default -> Type.TEXT;
    };
  }

  /**
   * The members of any other annotated group, such as a VARIANT, are an encoding and no structure.
   */
  private static void requireKnownGroups(org.apache.parquet.schema.Type field) {
    if (!field.isPrimitive()) {
      LogicalTypeAnnotation meaning = field.getLogicalTypeAnnotation();
      checkArgument(
          meaning == null
              || meaning instanceof ListLogicalTypeAnnotation
              || meaning instanceof MapLogicalTypeAnnotation
              || meaning instanceof MapKeyValueTypeAnnotation,
          "its field %s has the type %s, which cannot be read; write it as JSON or text",
          field.getName(),
          meaning);
      field.asGroupType().getFields().forEach(ParquetValues::requireKnownGroups);
    }
  }

  private static Type typeOf(PrimitiveTypeName type) {
    return switch (type) {
      case BOOLEAN -> Type.BOOLEAN;
      case INT32 -> Type.INTEGER;
      case INT64 -> Type.BIGINT;
      case INT96 -> Type.TIMESTAMPTZ;
      case FLOAT -> Type.REAL;
      case DOUBLE -> Type.DOUBLE;
      case BINARY, FIXED_LEN_BYTE_ARRAY -> Type.BYTEA;
    };
  }

  static String text(Object value) {
    return switch (value) {
      case null -> null;
      case List<?> _, Map<?, ?> _ -> JSON.valueToTree(value).toString();
      default -> FieldText.of(value);
    };
  }

  /** {@link Bytes}, or what JSON has: a number, a truth, a string, a list, a map or null. */
  static Object value(Group record, int field) {
    int count = record.getFieldRepetitionCount(field);
    if (record.getType().getType(field).isRepetition(Repetition.REPEATED)) {
      return IntStream.range(0, count).mapToObj(at -> single(record, field, at)).toList();
    }
    return count == 0 ? null : single(record, field, 0);
  }

  private static Object single(Group record, int field, int at) {
    var type = record.getType().getType(field);
    if (!type.isPrimitive()) {
      return nested(record.getGroup(field, at));
    }
    PrimitiveType flat = type.asPrimitiveType();
    return switch (flat.getPrimitiveTypeName()) {
      case BOOLEAN -> record.getBoolean(field, at);
      case FLOAT -> record.getFloat(field, at);
      case DOUBLE -> record.getDouble(field, at);
      case INT32 -> ofBits(flat, record.getInteger(field, at));
      case INT64 -> ofBits(flat, record.getLong(field, at));
      case INT96 -> ofBinary(flat, record.getInt96(field, at));
      case BINARY, FIXED_LEN_BYTE_ARRAY -> ofBinary(flat, record.getBinary(field, at));
    };
  }

  /** Returns the value of one of a {@link ParquetPage}'s numbers. */
  static Object ofBits(PrimitiveType field, long bits) {
    return switch (field.getPrimitiveTypeName()) {
      case BOOLEAN -> bits != 0;
      case FLOAT -> (float) Double.longBitsToDouble(bits);
      case DOUBLE -> Double.longBitsToDouble(bits);
      default -> ofNumber(field.getLogicalTypeAnnotation(), bits);
    };
  }

  static Object ofBinary(PrimitiveType field, Binary bytes) {
    return field.getPrimitiveTypeName() == PrimitiveTypeName.INT96
        ? ofJulianTime(littleEndian(bytes))
        : ofBytes(field.getLogicalTypeAnnotation(), bytes);
  }

  private static Object nested(Group group) {
    GroupType type = group.getType();
    Map<String, Object> members = new LinkedHashMap<>();
    switch (type.getLogicalTypeAnnotation()) {
      case ListLogicalTypeAnnotation _ -> {
        // Older writers repeat the element itself, and not a group around it.
        var repeated = type.getType(0);
        return repeated.isPrimitive()
                || repeated.asGroupType().getFieldCount() > 1
                || List.of("array", type.getName() + "_tuple").contains(repeated.getName())
            ? value(group, 0)
            : entries(group).stream().map(entry -> value(entry, 0)).toList();
      }
      case MapLogicalTypeAnnotation _ -> {
        for (Group entry : entries(group)) {
          String key = text(value(entry, 0));
          checkArgument(
              !members.containsKey(key), "a map of %s has the key %s twice", type.getName(), key);
          members.put(key, entry.getType().getFieldCount() > 1 ? value(entry, 1) : null);
        }
      }
      case null, default ->
          IntStream.range(0, type.getFieldCount())
              .forEach(field -> members.put(type.getFieldName(field), value(group, field)));
    }
    return members;
  }

  private static List<Group> entries(Group group) {
    return IntStream.range(0, group.getFieldRepetitionCount(0))
        .mapToObj(at -> group.getGroup(0, at))
        .toList();
  }

  private static Object ofNumber(LogicalTypeAnnotation meaning, long number) {
    return switch (meaning) {
      case IntLogicalTypeAnnotation integer when !integer.isSigned() ->
          new BigInteger(
              Long.toUnsignedString(number & (-1L >>> (Long.SIZE - integer.getBitWidth()))));
      case DecimalLogicalTypeAnnotation decimal -> BigDecimal.valueOf(number, decimal.getScale());
      case DateLogicalTypeAnnotation _ -> TextFormat.print(Type.DATE, number);
      case TimeLogicalTypeAnnotation time -> {
        Duration elapsed = duration(number, time.getUnit());
        yield elapsed.equals(Duration.ofDays(1))
            ? "24:00:00"
            : LocalTime.ofNanoOfDay(elapsed.toNanos()).toString();
      }
      case TimestampLogicalTypeAnnotation time ->
          ofInstant(Instant.EPOCH.plus(duration(number, time.getUnit())), time.isAdjustedToUTC());
      case null, default -> number;
    };
  }

  /** Java gives a sign to a year before 1 or after 9999, which SQL does not read. */
  private static String ofInstant(Instant instant, boolean hasZone) {
    LocalDateTime time = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
    String text = (hasZone ? instant : time).toString();
    return time.getYear() >= 1 && time.getYear() <= 9999
        ? text
        : "%04d%s%s"
            .formatted(
                time.get(ChronoField.YEAR_OF_ERA),
                text.substring(text.indexOf('-', 1)),
                time.getYear() < 1 ? " BC" : "");
  }

  private static Duration duration(long count, LogicalTypeAnnotation.TimeUnit unit) {
    return Duration.of(count, ChronoUnit.valueOf(unit.name()));
  }

  /** Nanoseconds since midnight, then a Julian day. */
  private static String ofJulianTime(ByteBuffer bytes) {
    long nanoseconds = bytes.getLong();
    if (nanoseconds < 0) {
      // Spark's count of microseconds overflows for distant years, and overflows back here.
      long days = bytes.getInt() - LocalDate.EPOCH.getLong(JulianFields.JULIAN_DAY);
      long microseconds = days * (Duration.ofDays(1).toNanos() / 1000) + nanoseconds / 1000;
      return ofInstant(Instant.EPOCH.plus(microseconds, ChronoUnit.MICROS), true);
    }
    LocalTime time = LocalTime.ofNanoOfDay(nanoseconds);
    LocalDate day = LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, bytes.getInt());
    return ofInstant(day.atTime(time).toInstant(ZoneOffset.UTC), true);
  }

  private static Object ofBytes(LogicalTypeAnnotation meaning, Binary bytes) {
    // As a buffer, a value that claims to be longer than its page fails before room is made for it.
    ByteBuffer buffer = bytes.toByteBuffer();
    return switch (meaning) {
      case StringLogicalTypeAnnotation _,
          EnumLogicalTypeAnnotation _,
          JsonLogicalTypeAnnotation _ ->
          FieldText.decode(bytes.getBytes());
      case DecimalLogicalTypeAnnotation decimal ->
          new BigDecimal(new BigInteger(bytes.getBytes()), decimal.getScale());
      case Float16LogicalTypeAnnotation _ -> Float.float16ToFloat(littleEndian(bytes).getShort());
      case UUIDLogicalTypeAnnotation _ -> new UUID(buffer.getLong(), buffer.getLong()).toString();
      case IntervalLogicalTypeAnnotation _ -> ofInterval(littleEndian(bytes));
      case null, default -> new Bytes(bytes.getBytes());
    };
  }

  /** Months, days and milliseconds, each without a sign. */
  private static String ofInterval(ByteBuffer bytes) {
    return "%s months %s days %s seconds"
        .formatted(
            Integer.toUnsignedString(bytes.getInt()),
            Integer.toUnsignedString(bytes.getInt()),
            BigDecimal.valueOf(Integer.toUnsignedLong(bytes.getInt()), 3));
  }

  private static ByteBuffer littleEndian(Binary bytes) {
    return bytes.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }
}

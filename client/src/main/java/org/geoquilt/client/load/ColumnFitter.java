package org.geoquilt.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.geoquilt.client.read.FieldValues;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.error.SqlException;

/**
 * The fast path of {@link RowFitter}, for one batch: it fills a table's columns one at a time. A
 * plain value is taken as it is, and any other alone goes the general way. So it decides nothing
 * about a doubtful value, and reports no error: it only notes which rows are bad.
 */
final class ColumnFitter {
  /** One column of a block. */
  record Filled(Type type, BlockColumn values) {}

  private final RowFitter fitter;
  private final ParsedRows rows;
  private final InputOptions hints;
  private final PlainValues plain;
  private final int size;
  private final BitSet bad = new BitSet();

  ColumnFitter(RowFitter fitter, ParsedRows rows, InputOptions hints) {
    this.fitter = fitter;
    this.rows = rows;
    this.hints = hints;
    plain = PlainValues.of(fitter.latestHeading().csv(), hints);
    size = rows.size();
  }

  /** The block counts only if there are no {@link #badRows}. */
  ColumnBlock fit() {
    fitter.unnamedFields().forEach(this::requireBlank);
    List<Filled> filled = new ArrayList<>();
    for (RowFitter.Source source : fitter.sources()) {
      filled.add(fill(source));
    }
    return new ColumnBlock(
        size,
        filled.stream().map(Filled::type).toList(),
        filled.stream().map(Filled::values).toList());
  }

  /** Those for which {@link RowFitter#fit} throws an SqlException. */
  BitSet badRows() {
    return bad;
  }

  private void requireBlank(int field) {
    for (int row = 0; row < size; row++) {
      if (!rows.fields().get(field).isNull(row)) {
        String value = rows.rows().get(row).values().get(field);
        bad.set(row, bad.get(row) || (value != null && !value.isBlank()));
      }
    }
  }

  private Filled fill(RowFitter.Source source) {
    Column column = source.column();
    Type type = column.type();
    FieldValues values =
        source.value() < 0 ? new FieldValues.Repeated() : rows.fields().get(source.value());
    IntFunction<String> general = row -> general(source, row);
    if (source.isGeometry() || (type.isSpatial() && source.value() >= 0)) {
      return new ShapeColumnFitter(fitter, source, rows, hints, general).fit();
    }
    TypeModifiers modifiers = TypeModifierText.parse(column);
    return switch (values) {
      case FieldValues.Repeated _ -> repeated(general.apply(0));
      case FieldValues.Scalars scalars when fitsAsItIs(scalars, column, modifiers) ->
          scalars(type, scalars.values().values(), scalars.values().nulls(), scalars.scale());
      case FieldValues.Slices texts
          when texts.type() == Type.UNKNOWN
              && PlainValues.readsScalars(type)
              && column.modifiers().isEmpty() ->
          parsed(column, texts, general);
      case FieldValues.Slices bytes
          when bytes.type() == Type.BYTEA && type == Type.BYTEA && !column.notNull() ->
          binary(bytes);
      case FieldValues.Slices texts when texts.type() != Type.BYTEA ->
          texts(column, modifiers, texts, general);
      default -> texts(size, general);
    };
  }

  /** Returns the text of a value as the general way fits it. Of a bad row it returns null. */
  private String general(RowFitter.Source source, int number) {
    try {
      InputRow row = rows.rows().get(number);
      return fitter.text(source.position(), row, source.isGeometry() ? row.shape().get() : null);
    } catch (SqlException _) {
      bad.set(number);
      return null;
    }
  }

  /** Returns a column that the gateway parses. */
  static Filled texts(int size, IntFunction<String> texts) {
    BytesBuilder values = new BytesBuilder(size);
    for (int row = 0; row < size; row++) {
      values.add(bytesOf(texts.apply(row)));
    }
    return new Filled(Type.UNKNOWN, values.build());
  }

  private static byte[] bytesOf(String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }

  /** If the first row is bad for this value, so are all. */
  private Filled repeated(String text) {
    int[] ids = new int[size];
    BytesBuilder entries = new BytesBuilder(1);
    if (text == null) {
      Arrays.fill(ids, -1);
    } else {
      entries.add(bytesOf(text));
    }
    return new Filled(Type.UNKNOWN, new BlockColumn.Dictionary(ids, entries.build()));
  }

  /** A load's session is in UTC, so the two kinds of timestamp hold the same numbers. */
  private static boolean fitsAsItIs(
      FieldValues.Scalars given, Column column, TypeModifiers modifiers) {
    Type from = given.type();
    Type to = column.type();
    LongVector values = given.values();
    long least = 0;
    long greatest = 0;
    for (long value : values.values()) {
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    for (int row = 0; column.notNull() && row < values.size(); row++) {
      if (values.isNull(row)) {
        return false;
      }
    }
    if (from.isInteger() && to.isInteger()) {
      return Numerics.fits(to, least) && Numerics.fits(to, greatest);
    } else if (modifiers instanceof TypeModifiers.Precision room) {
      return from == Type.NUMERIC
          && room.scale() >= given.scale()
          && PlainValues.isKept(BigDecimal.valueOf(least, given.scale()), room)
          && PlainValues.isKept(BigDecimal.valueOf(greatest, given.scale()), room);
    }
    return column.modifiers().isEmpty() && (from == to || (isTimestamp(from) && isTimestamp(to)));
  }

  private static boolean isTimestamp(Type type) {
    return type == Type.TIMESTAMP || type == Type.TIMESTAMPTZ;
  }

  private static Filled scalars(Type type, long[] values, boolean[] nulls, int scale) {
    if (type.storage() != Type.Storage.DOUBLE) {
      BlockColumn.Longs longs = new BlockColumn.Longs(values, nulls);
      return new Filled(
          type, type == Type.NUMERIC ? new BlockColumn.Decimals(longs, scale) : longs);
    }
    double[] numbers = new double[values.length];
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] = Double.longBitsToDouble(values[row]);
    }
    return new Filled(type, new BlockColumn.Doubles(numbers, nulls));
  }

  private Filled parsed(Column column, FieldValues.Slices texts, IntFunction<String> general) {
    Type type = column.type();
    long[] values = plain.scalars(type, texts);
    boolean[] nulls = null;
    for (int row = 0; row < size; row++) {
      if (values[row] == PlainValues.NOT_PLAIN) {
        String text = texts.isNull(row) && !column.notNull() ? null : general.apply(row);
        if (text == null) {
          nulls = nulls == null ? new boolean[size] : nulls;
          nulls[row] = true;
        }
        values[row] = text == null ? 0 : bitsOf(TextFormat.parse(type, text));
      }
    }
    return scalars(type, values, nulls, 0);
  }

  private static long bitsOf(Object value) {
    return value instanceof Double number ? Double.doubleToRawLongBits(number) : (Long) value;
  }

  private Filled binary(FieldValues.Slices bytes) {
    BytesBuilder values = new BytesBuilder(size);
    for (int row = 0; row < size; row++) {
      if (bytes.isNull(row)) {
        values.add(null);
      } else {
        values.add(bytes.bytes(), bytes.starts()[row], bytes.ends()[row]);
      }
    }
    return new Filled(Type.BYTEA, values.build());
  }

  private Filled texts(
      Column column,
      TypeModifiers modifiers,
      FieldValues.Slices texts,
      IntFunction<String> general) {
    boolean isString = column.type() == Type.TEXT || column.type() == Type.VARCHAR;
    boolean isNumeric = column.type() == Type.NUMERIC && texts.type() == Type.UNKNOWN;
    int longest = modifiers instanceof TypeModifiers.Length(int most) ? most : Integer.MAX_VALUE;
    byte[] bytes = texts.bytes();
    BytesBuilder values = new BytesBuilder(size);
    for (int row = 0; row < size; row++) {
      int from = texts.starts()[row];
      int to = texts.ends()[row];
      if (from < 0 && !column.notNull()) {
        values.add(null);
      } else if (from >= 0
          && (isString
              ? to - from <= longest && PlainValues.isText(bytes, from, to)
              : isNumeric && plain.isNumeric(modifiers, bytes, from, to))) {
        values.add(bytes, from, to);
      } else {
        values.add(bytesOf(general.apply(row)));
      }
    }
    return new Filled(Type.UNKNOWN, values.buildCompact());
  }
}

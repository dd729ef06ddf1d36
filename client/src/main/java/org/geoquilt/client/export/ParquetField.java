package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.format.Type.BOOLEAN;
import static org.apache.parquet.format.Type.BYTE_ARRAY;
import static org.apache.parquet.format.Type.DOUBLE;
import static org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.format.Type.FLOAT;
import static org.apache.parquet.format.Type.INT32;
import static org.apache.parquet.format.Type.INT64;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * One column in Parquet's types. A type that Parquet lacks is written as text, and so is a numeric
 * that is too wide for a DECIMAL.
 *
 * @param decimal the range of a numeric that is written as a DECIMAL
 */
record ParquetField(Column column, Optional<DecimalRange> decimal, ParquetShapes shapes) {
  /** Any number of 38 digits fits. */
  private static final int DECIMAL_BYTES = 16;

  /** Older readers know only the converted types. */
  SchemaElement element() {
    SchemaElement element =
        new SchemaElement(column.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    if (decimal.isPresent()) {
      int scale = decimal.get().scale();
      return element
          .setType(FIXED_LEN_BYTE_ARRAY)
          .setType_length(DECIMAL_BYTES)
          .setLogicalType(LogicalType.DECIMAL(new DecimalType(scale, DecimalRange.MAX_DIGITS)))
          .setConverted_type(ConvertedType.DECIMAL)
          .setScale(scale)
          .setPrecision(DecimalRange.MAX_DIGITS);
    }
    return switch (column.type()) {
      case BOOLEAN -> element.setType(BOOLEAN);
      case SMALLINT, INTEGER -> element.setType(INT32);
      case DATE ->
          element
              .setType(INT32)
              .setLogicalType(LogicalType.DATE(new DateType()))
              .setConverted_type(ConvertedType.DATE);
      case BIGINT -> element.setType(INT64);
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setType(INT64)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(
                          column.type() == Type.TIMESTAMPTZ, TimeUnit.MICROS(new MicroSeconds()))))
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS);
      case REAL -> element.setType(FLOAT);
      case DOUBLE -> element.setType(DOUBLE);
      case BYTEA, GEOMETRY, GEOGRAPHY -> element.setType(BYTE_ARRAY);
      default ->
          element
              .setType(BYTE_ARRAY)
              .setLogicalType(LogicalType.STRING(new StringType()))
              .setConverted_type(ConvertedType.UTF8);
    };
  }

  /** Returns the values as Parquet has them: as longs, as doubles, or as a dictionary of bytes. */
  BlockColumn valuesOf(BlockColumn values) {
    if (decimal.isPresent()) {
      return values instanceof BlockColumn.Decimals(BlockColumn.Longs digits, int scale)
              && scale == decimal.get().scale()
          ? each(values, row -> decimal(digits.values()[row]))
          : each(values, row -> decimal((BigDecimal) BlockValues.get(Type.NUMERIC, values, row)));
    }
    return switch (column.type()) {
      case BOOLEAN, SMALLINT, INTEGER, DATE, BIGINT, TIMESTAMP, TIMESTAMPTZ, REAL, DOUBLE -> values;
      case BYTEA, TEXT, VARCHAR, BPCHAR, JSON -> BlockValues.asDictionary(values);
      case GEOMETRY, GEOGRAPHY -> shapes.asWkb(values);
      default ->
          each(
              values,
              row ->
                  TextFormat.print(column.type(), BlockValues.get(column.type(), values, row))
                      .getBytes(UTF_8));
    };
  }

  private static BlockColumn each(BlockColumn values, IntFunction<byte[]> conversion) {
    BytesBuilder converted = new BytesBuilder(values.size());
    for (int row = 0; row < values.size(); row++) {
      converted.add(values.isNull(row) ? null : conversion.apply(row));
    }
    return BlockValues.asDictionary(converted.build());
  }

  private static byte[] decimal(long digits) {
    return ByteBuffer.allocate(DECIMAL_BYTES).putLong(digits < 0 ? -1 : 0).putLong(digits).array();
  }

  /** The digits as an integer in two's complement, with the highest byte first. */
  private byte[] decimal(BigDecimal number) {
    byte[] digits =
        number
            .setScale(decimal.orElseThrow().scale(), RoundingMode.UNNECESSARY)
            .unscaledValue()
            .toByteArray();
    byte[] padded = new byte[DECIMAL_BYTES];
    Arrays.fill(padded, (byte) (number.signum() < 0 ? -1 : 0));
    System.arraycopy(digits, 0, padded, DECIMAL_BYTES - digits.length, digits.length);
    return padded;
  }
}

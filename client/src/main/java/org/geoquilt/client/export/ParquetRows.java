package org.geoquilt.client.export;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.GeographyType;
import org.apache.parquet.format.GeometryType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.ExportedShapes;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Geometry;

/**
 * Rows as GeoParquet 1.0. Shapes are written in longitude and latitude, the one system that needs
 * no description in PROJJSON. A type that Parquet lacks is written as text, and so is a numeric
 * that is too wide for a DECIMAL.
 *
 * <p>Version 1.0 is the one that most programs read, but it excludes M. An export that turns out to
 * have one is written as version 2.0, whose spatial columns have Parquet's own types.
 */
final class ParquetRows extends WriteSupport<List<Object>> {
  /** Any number of 38 digits fits. */
  private static final int DECIMAL_BYTES = 16;

  private final GeometryConversions functions;
  private final List<Column> columns;
  private final Map<Integer, DecimalRange> ranges;
  private final ExportedShapes shapes;
  private RecordConsumer out;

  ParquetRows(
      List<Column> columns,
      Map<Integer, DecimalRange> ranges,
      AddedDefinitions added,
      ExportedShapes shapes) {
    this.shapes = shapes;
    functions = new GeometryConversions(added);
    this.ranges = ranges;
    this.columns = columns;
  }

  @Override
  @SuppressWarnings("deprecation")
  public WriteContext init(Configuration unused) {
    Types.MessageTypeBuilder schema = Types.buildMessage();
    for (int at = 0; at < columns.size(); at++) {
      Column column = columns.get(at);
      schema.addField(
          (isDecimal(at) ? decimalField(at) : field(column.type())).named(column.name()));
    }
    return new WriteContext(schema.named("result"), Map.of());
  }

  private boolean isDecimal(int at) {
    return ranges.containsKey(at) && ranges.get(at).fitsDecimal();
  }

  private Types.PrimitiveBuilder<PrimitiveType> decimalField(int at) {
    return Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
        .length(DECIMAL_BYTES)
        .as(LogicalTypeAnnotation.decimalType(ranges.get(at).scale(), DecimalRange.MAX_DIGITS));
  }

  private static Types.PrimitiveBuilder<PrimitiveType> field(Type type) {
    return switch (type) {
      case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
      case SMALLINT, INTEGER -> Types.optional(PrimitiveTypeName.INT32);
      case DATE -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.dateType());
      case BIGINT -> Types.optional(PrimitiveTypeName.INT64);
      case TIMESTAMP, TIMESTAMPTZ ->
          Types.optional(PrimitiveTypeName.INT64)
              .as(
                  LogicalTypeAnnotation.timestampType(
                      type == Type.TIMESTAMPTZ, LogicalTypeAnnotation.TimeUnit.MICROS));
      case REAL -> Types.optional(PrimitiveTypeName.FLOAT);
      case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
      case BYTEA, GEOMETRY, GEOGRAPHY -> Types.optional(PrimitiveTypeName.BINARY);
      default -> Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
    };
  }

  @Override
  public void prepareForWrite(RecordConsumer consumer) {
    out = consumer;
  }

  @Override
  public void write(List<Object> values) {
    out.startMessage();
    for (int at = 0; at < columns.size(); at++) {
      if (values.get(at) != null) {
        out.startField(columns.get(at).name(), at);
        if (isDecimal(at)) {
          out.addBinary(decimal((BigDecimal) values.get(at), ranges.get(at).scale()));
        } else {
          write(columns.get(at), values.get(at));
        }
        out.endField(columns.get(at).name(), at);
      }
    }
    out.endMessage();
  }

  private void write(Column column, Object value) {
    switch (column.type()) {
      case BOOLEAN -> out.addBoolean((Long) value != 0);
      case SMALLINT, INTEGER, DATE -> out.addInteger(Math.toIntExact((Long) value));
      case BIGINT, TIMESTAMP, TIMESTAMPTZ -> out.addLong((Long) value);
      case REAL -> out.addFloat(((Double) value).floatValue());
      case DOUBLE -> out.addDouble((Double) value);
      case BYTEA -> out.addBinary(Binary.fromConstantByteArray((byte[]) value));
      case GEOMETRY, GEOGRAPHY -> out.addBinary(shape(column, (Geometry) value));
      default -> out.addBinary(Binary.fromString(TextFormat.print(column.type(), value)));
    }
  }

  /** The digits as an integer in two's complement, with the highest byte first. */
  private static Binary decimal(BigDecimal number, int scale) {
    byte[] digits = number.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue().toByteArray();
    byte[] padded = new byte[DECIMAL_BYTES];
    Arrays.fill(padded, (byte) (number.signum() < 0 ? -1 : 0));
    System.arraycopy(digits, 0, padded, DECIMAL_BYTES - digits.length, digits.length);
    return Binary.fromConstantByteArray(padded);
  }

  private Binary shape(Column column, Geometry shape) {
    shapes.add(column.name(), shape);
    return Binary.fromConstantByteArray(
        Ewkb.writeIso(functions.transform(shape, Geometries.WGS_84), ByteOrder.LITTLE_ENDIAN));
  }

  @Override
  public FinalizedWriteContext finalizeWrite() {
    int primary = Column.tiledAmong(columns);
    if (primary < 0) {
      return new FinalizedWriteContext(Map.of());
    }
    ObjectNode geo = JsonNodeFactory.instance.objectNode();
    geo.put("version", shapes.hasMeasures() ? "2.0.0" : "1.0.0")
        .put("primary_column", columns.get(primary).name());
    ObjectNode described = geo.putObject("columns");
    for (Column column : columns) {
      if (column.type().isSpatial()) {
        describe(column, described.putObject(column.name()));
      }
    }
    return new FinalizedWriteContext(Map.of("geo", geo.toString()));
  }

  private void describe(Column column, ObjectNode description) {
    description.put("encoding", "WKB").putArray("geometry_types");
    description.put("edges", column.type() == Type.GEOGRAPHY ? "spherical" : "planar");
    if (shapes.lacksSystem(column.name())) {
      description.putNull("crs");
    }
  }

  /** Returns, by name, the types that columns must get because of the rows that were written. */
  Map<String, LogicalType> lateTypes() {
    return columns.stream()
        .filter(column -> shapes.hasMeasures() && column.type().isSpatial())
        .collect(Collectors.toMap(Column::name, this::spatialType));
  }

  private LogicalType spatialType(Column column) {
    return column.type() == Type.GEOGRAPHY
        ? LogicalType.GEOGRAPHY(new GeographyType())
        : LogicalType.GEOMETRY(
            new GeometryType().setCrs(shapes.lacksSystem(column.name()) ? "srid:0" : null));
  }
}

package org.geoquilt.client.export;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Geometry;

/**
 * Rows as GeoParquet 1.0. Shapes are written in longitude and latitude, the one system that needs
 * no description in PROJJSON. A type that Parquet lacks is written as text, and numeric as a
 * double.
 */
final class ParquetRows extends WriteSupport<List<Object>> {
  private final GeometryConversions functions = new GeometryConversions();
  private final List<Column> columns;
  private final Set<String> withoutSystem = new HashSet<>();
  private RecordConsumer out;

  ParquetRows(List<Column> columns) {
    this.columns = columns;
  }

  @Override
  @SuppressWarnings("deprecation")
  public WriteContext init(Configuration unused) {
    Types.MessageTypeBuilder schema = Types.buildMessage();
    columns.forEach(column -> schema.addField(field(column.type()).named(column.name())));
    return new WriteContext(schema.named("result"), Map.of());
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
      case DOUBLE, NUMERIC -> Types.optional(PrimitiveTypeName.DOUBLE);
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
        write(columns.get(at), values.get(at));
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
      case DOUBLE, NUMERIC -> out.addDouble(((Number) value).doubleValue());
      case BYTEA -> out.addBinary(Binary.fromConstantByteArray((byte[]) value));
      case GEOMETRY, GEOGRAPHY -> out.addBinary(shape(column, (Geometry) value));
      default -> out.addBinary(Binary.fromString(TextFormat.print(column.type(), value)));
    }
  }

  private Binary shape(Column column, Geometry shape) {
    if (shape.getSRID() == 0) {
      withoutSystem.add(column.name());
    }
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
    geo.put("version", "1.0.0").put("primary_column", columns.get(primary).name());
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
    if (withoutSystem.contains(column.name())) {
      description.putNull("crs");
    }
  }
}

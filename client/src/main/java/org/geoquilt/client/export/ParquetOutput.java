package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.GeographyType;
import org.apache.parquet.format.GeometryType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.ExportedShapes;

/**
 * GeoParquet 1.0 with Snappy, written by column, in row groups small enough to hold in memory.
 * Shapes are in longitude and latitude, the one system that needs no description in PROJJSON.
 *
 * <p>Version 1.0 is the one that most programs read, but it excludes M. An export that turns out to
 * have one is written as version 2.0, whose spatial columns have Parquet's own types.
 */
final class ParquetOutput implements BlockWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);
  private static final long ROW_GROUP_BYTES = 32 << 20;
  private static final long ROW_GROUP_ROWS = 1 << 20;

  private final List<Column> columns;
  private final ExportedShapes shapes;
  private final CountingOutputStream out;
  private final List<ParquetField> fields = new ArrayList<>();
  private final List<RowGroup> groups = new ArrayList<>();

  /** Those of the present row group. There are none between groups. */
  private final List<ParquetChunkWriter> chunks = new ArrayList<>();

  private long heldRows;

  ParquetOutput(
      List<Column> columns,
      Map<Integer, DecimalRange> ranges,
      AddedDefinitions added,
      ExportedShapes shapes,
      OutputStream out)
      throws IOException {
    this.columns = columns;
    this.shapes = shapes;
    this.out = new CountingOutputStream(out);
    for (Column column : columns) {
      Optional<DecimalRange> range =
          Optional.ofNullable(ranges.get(fields.size())).filter(DecimalRange::fitsDecimal);
      fields.add(new ParquetField(column, range, new ParquetShapes(column.name(), added, shapes)));
    }
    this.out.write(MAGIC);
  }

  @Override
  public void write(ColumnBlock block) throws IOException {
    long bytes = 0;
    for (int at = 0; at < fields.size(); at++) {
      if (at == chunks.size()) {
        chunks.add(
            new ParquetChunkWriter(fields.get(at).element(), columns.get(at).type().isSpatial()));
      }
      chunks.get(at).addPage(fields.get(at).valuesOf(block.columns().get(at)));
      bytes += chunks.get(at).heldBytes();
    }
    heldRows += block.rows();
    if (bytes >= ROW_GROUP_BYTES || heldRows >= ROW_GROUP_ROWS) {
      endRows();
    }
  }

  @Override
  public void endRows() throws IOException {
    if (heldRows == 0) {
      return;
    }
    long start = out.getCount();
    List<ColumnChunk> written = new ArrayList<>();
    for (ParquetChunkWriter chunk : chunks) {
      written.add(chunk.writeTo(out));
    }
    long bytes =
        written.stream()
            .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
            .sum();
    groups.add(
        new RowGroup(written, bytes, heldRows)
            .setFile_offset(start)
            .setTotal_compressed_size(out.getCount() - start));
    chunks.clear();
    heldRows = 0;
  }

  @Override
  public void finish() throws IOException {
    List<SchemaElement> schema =
        new ArrayList<>(List.of(new SchemaElement("result").setNum_children(fields.size())));
    for (int at = 0; at < fields.size(); at++) {
      schema.add(fields.get(at).element());
      if (shapes.hasMeasures() && columns.get(at).type().isSpatial()) {
        schema.getLast().setLogicalType(spatialType(columns.get(at)));
      }
    }
    FileMetaData footer =
        new FileMetaData(1, schema, groups.stream().mapToLong(RowGroup::getNum_rows).sum(), groups)
            .setCreated_by("geoquilt")
            .setColumn_orders(
                Collections.nCopies(fields.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    int primary = Column.drawnAmong(columns);
    if (primary >= 0) {
      footer.addToKey_value_metadata(new KeyValue("geo").setValue(geo(columns.get(primary))));
    }
    long start = out.getCount();
    Util.writeFileMetaData(footer, out);
    out.write(Ints.toByteArray(Integer.reverseBytes(Math.toIntExact(out.getCount() - start))));
    out.write(MAGIC);
  }

  private String geo(Column primary) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
      json.writeStartObject();
      json.writeStringField("version", shapes.hasMeasures() ? "2.0.0" : "1.0.0");
      json.writeStringField("primary_column", primary.name());
      json.writeObjectFieldStart("columns");
      for (Column column : columns) {
        if (column.type().isSpatial()) {
          describe(column, json);
        }
      }
      json.writeEndObject();
      json.writeEndObject();
    }
    return text.toString();
  }

  private void describe(Column column, JsonGenerator json) throws IOException {
    json.writeObjectFieldStart(column.name());
    json.writeStringField("encoding", "WKB");
    json.writeArrayFieldStart("geometry_types");
    json.writeEndArray();
    json.writeStringField("edges", column.type() == Type.GEOGRAPHY ? "spherical" : "planar");
    if (shapes.lacksSystem(column.name())) {
      json.writeNullField("crs");
    }
    json.writeEndObject();
  }

  private LogicalType spatialType(Column column) {
    return column.type() == Type.GEOGRAPHY
        ? LogicalType.GEOGRAPHY(new GeographyType())
        : LogicalType.GEOMETRY(
            new GeometryType().setCrs(shapes.lacksSystem(column.name()) ? "srid:0" : null));
  }
}

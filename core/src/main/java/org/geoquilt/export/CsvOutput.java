package org.geoquilt.export;

import com.google.common.collect.ImmutableList;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.geoquilt.crs.SystemColumn;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;

/**
 * CSV under a header. As in COPY, NULL is nothing and an empty string is quoted. A shape is WKT
 * after its SRID. Only the geometry leaves out that of WGS 84, which a load assumes for it and
 * which GDAL cannot read.
 */
public final class CsvOutput implements RowWriter {
  /** A load takes the column with the earliest of these names for the geometry. */
  public static final ImmutableList<String> GEOMETRY_NAMES =
      ImmutableList.of("wkt", "geom", "geometry", "the_geom", "wkb_geometry");

  /** This stands before a geometry without an SRID, which a load would else take for degrees. */
  public static final String NO_SYSTEM = "SRID=0;";

  private final List<Column> columns;
  private final int geometry;
  private final CsvWriter csv;

  /** The columns by which a load of the file would place or question its shapes. */
  private final List<SystemColumn> systems;

  private final List<SystemColumn> systemsOfFootprints;
  private final IntPredicate isFootprint;

  public CsvOutput(List<Column> columns, OutputStream out) {
    this.columns = columns;
    geometry = geometryAmong(columns);
    List<String> names = columns.stream().map(Column::name).toList();
    systems = SystemColumn.among(names);
    systemsOfFootprints = SystemColumn.ofFootprintsAmong(names);
    isFootprint = SystemColumn.footprintsAmong(names);
    csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(new AsInCopy())
            .build(out)
            .writeRecord(names);
  }

  private static int geometryAmong(List<Column> columns) {
    return GEOMETRY_NAMES.stream()
        .flatMap(name -> columns.stream().filter(column -> column.name().equalsIgnoreCase(name)))
        .filter(column -> column.type().isSpatial())
        .findFirst()
        .map(columns::indexOf)
        .orElse(Column.drawnAmong(columns));
  }

  private static final class AsInCopy implements QuoteStrategy {
    @Override
    public boolean quoteEmpty(int line, int field) {
      return true;
    }

    /** Alone on its line, that value would end the data. */
    @Override
    public boolean quoteValue(int line, int field, String value) {
      return field == 0 && value.equals("\\.");
    }
  }

  @Override
  public void row(List<Object> values) {
    String[] fields = new String[values.size()];
    Arrays.setAll(fields, at -> field(at, values.get(at)));
    for (int at = 0; at < fields.length && !systemsOfFootprints.isEmpty(); at++) {
      if (values.get(at) instanceof Geometry shape
          && isDenied(at, shape.getSRID(), Arrays.asList(fields))) {
        fields[at] = overruling(shape);
      }
    }
    csv.writeRecord(fields);
  }

  private boolean isDenied(int at, int srid, List<String> row) {
    return srid != 0
        && SystemColumn.governing(isFootprint.test(at) ? systemsOfFootprints : systems, row)
            .stream()
            .anyMatch(column -> column.denies(srid, row.get(column.position())));
  }

  /** Returns a form that a load believes before any column. */
  private static String overruling(Geometry shape) {
    return shape.getSRID() == Geometries.WGS_84
        ? RowWriter.textWithSystem(Type.GEOMETRY, shape)
        : TextFormat.print(Type.GEOMETRY, shape);
  }

  private String field(int at, Object value) {
    Type type = columns.get(at).type();
    return switch (value) {
      case null -> null;
      case Geometry shape when at == geometry && shape.getSRID() == Geometries.WGS_84 ->
          RowWriter.loadable(type, shape);
      case Geometry shape when at == geometry && shape.getSRID() == 0 && !shape.isEmpty() ->
          NO_SYSTEM + RowWriter.loadable(type, shape);
      case Long truth when type == Type.BOOLEAN -> String.valueOf(truth != 0);
      default -> RowWriter.textWithSystem(type, value);
    };
  }

  @Override
  public void finish() throws IOException {
    csv.flush();
  }
}

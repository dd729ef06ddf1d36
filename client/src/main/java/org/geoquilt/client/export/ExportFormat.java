package org.geoquilt.client.export;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.type.Column;
import org.geoquilt.export.CsvOutput;
import org.geoquilt.export.ExportedShapes;
import org.geoquilt.export.GeoJsonOutput;

/** The forms in which a result can be written. */
public enum ExportFormat {
  TABLE("txt"),
  CSV("csv"),
  GEOJSON("geojson", "json"),
  GEOPARQUET("parquet", "geoparquet");

  private final ImmutableList<String> extensions;

  ExportFormat(String... extensions) {
    this.extensions = ImmutableList.copyOf(extensions);
  }

  public static ExportFormat of(Path file) {
    String extension = MoreFiles.getFileExtension(file).toLowerCase(Locale.ROOT);
    return Arrays.stream(values())
        .filter(format -> format.extensions.contains(extension))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "end " + file + " in .parquet, .geojson or .csv, or give --format"));
  }

  /** The ranges are those of the numeric columns, by position. Only Parquet needs them. */
  BlockWriter open(
      List<Column> columns,
      Map<Integer, DecimalRange> ranges,
      AddedDefinitions added,
      ExportedShapes shapes,
      OutputStream out)
      throws IOException {
    if (this == GEOJSON || this == GEOPARQUET) {
      Set<String> names = new HashSet<>();
      for (Column column : columns) {
        if (!names.add(column.name())) {
          throw new IllegalArgumentException(
              "two columns are called " + column.name() + "; rename one with AS");
        }
      }
    }
    return switch (this) {
      case TABLE -> new RowByRow(columns, new TableOutput(columns, out));
      case CSV -> new RowByRow(columns, new CsvOutput(columns, out));
      case GEOJSON -> new RowByRow(columns, new GeoJsonOutput(columns, added, shapes, out));
      case GEOPARQUET -> new ParquetOutput(columns, ranges, added, shapes, out);
    };
  }
}

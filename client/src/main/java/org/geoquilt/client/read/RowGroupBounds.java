package org.geoquilt.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.statistics.geospatial.BoundingBox;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Tells from a Parquet file's statistics which row groups lie outside a box. They may be those of a
 * spatial type, of GeoParquet's covering, of natively encoded points, or of two columns of numbers.
 *
 * @param geometry the names of the one or two fields that make the geometry
 * @param covering GeoParquet's paths of the columns that hold each shape's box, or a missing node
 */
record RowGroupBounds(ParquetRecords file, RowBox box, List<String> geometry, JsonNode covering) {
  boolean mayHaveRows(int number) throws IOException {
    BlockMetaData group = file.groups().get(number);
    List<String> first = List.of(geometry.getFirst());
    if (geometry.size() == 2) {
      return mayHavePoints(group, first, List.of(geometry.getLast()));
    }
    return mayHavePoints(
            group, List.of(geometry.getFirst(), "x"), List.of(geometry.getFirst(), "y"))
        && chunk(group, first)
            .map(ColumnChunkMetaData::getGeospatialStatistics)
            .map(GeospatialStatistics::getBoundingBox)
            .filter(BoundingBox::isXYValid)
            .filter(bounds -> !bounds.isXYEmpty())
            .map(at -> box.mayMeet(at.getXMin(), at.getYMin(), at.getXMax(), at.getYMax()))
            .orElse(true)
        && mayHaveCoverings(number);
  }

  private boolean mayHavePoints(BlockMetaData group, List<String> x, List<String> y) {
    return box.mayMeet(
        bound(group, x, false),
        bound(group, y, false),
        bound(group, x, true),
        bound(group, y, true));
  }

  /**
   * The covering of a shape across the antimeridian has its west beyond its east, and reaches past
   * both. No statistic shows whether a group has such a one, so the statistics of longitudes count
   * only once those two columns have been read.
   */
  private boolean mayHaveCoverings(int number) throws IOException {
    BlockMetaData group = file.groups().get(number);
    double south = bound(group, side("ymin"), false);
    double north = bound(group, side("ymax"), true);
    return box.mayMeet(Double.NaN, south, Double.NaN, north)
        && (box.mayMeet(
                bound(group, side("xmin"), false), south, bound(group, side("xmax"), true), north)
            || hasWrappedCovering(number));
  }

  /** Both columns must exist, and hold floating-point numbers. */
  private boolean hasWrappedCovering(int number) throws IOException {
    ColumnReader wests = file.values(number, ColumnPath.get(side("xmin").toArray(String[]::new)));
    ColumnReader easts = file.values(number, ColumnPath.get(side("xmax").toArray(String[]::new)));
    for (long left = file.groups().get(number).getRowCount(); left > 0; left--) {
      if (next(wests) > next(easts)) {
        return true;
      }
    }
    return false;
  }

  /** Returns NaN for NULL. */
  private static double next(ColumnReader values) {
    ColumnDescriptor column = values.getDescriptor();
    double value = Double.NaN;
    if (values.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()) {
      boolean isFloat = column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.FLOAT;
      value = isFloat ? values.getFloat() : values.getDouble();
    }
    values.consume();
    return value;
  }

  private List<String> side(String name) {
    return Streams.stream(covering.path(name)).map(JsonNode::asText).toList();
  }

  /** Returns NaN if it is not known. A float may have been rounded inwards, so it is widened. */
  private static double bound(BlockMetaData group, List<String> path, boolean upper) {
    Object value =
        chunk(group, path)
            .map(ColumnChunkMetaData::getStatistics)
            .filter(statistics -> statistics.hasNonNullValue())
            .map(
                statistics ->
                    (Object) (upper ? statistics.genericGetMax() : statistics.genericGetMin()))
            .orElse(null);
    return switch (value) {
      case Double exact -> exact;
      case Float rounded -> upper ? Math.nextUp(rounded) : Math.nextDown(rounded);
      case null, default -> Double.NaN;
    };
  }

  private static Optional<ColumnChunkMetaData> chunk(BlockMetaData group, List<String> path) {
    return group.getColumns().stream()
        .filter(chunk -> Arrays.asList(chunk.getPath().toArray()).equals(path))
        .findFirst();
  }
}

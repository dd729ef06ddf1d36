package org.geoquilt.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.column.statistics.geospatial.BoundingBox;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;

/**
 * Tells from a Parquet file's statistics which row groups lie outside a box. They may be those of a
 * spatial type, of GeoParquet's covering, of natively encoded points, or of two columns of numbers.
 *
 * @param geometry the names of the one or two fields that make the geometry
 * @param description what GeoParquet says of the first
 */
record RowGroupBounds(RowBox box, List<String> geometry, JsonNode description) {
  boolean mayHaveRows(BlockMetaData group) {
    List<String> first = List.of(geometry.getFirst());
    if (geometry.size() == 2) {
      List<String> second = List.of(geometry.getLast());
      return mayMeet(group, List.of(first, second, first, second));
    }
    List<String> x = List.of(geometry.getFirst(), "x");
    List<String> y = List.of(geometry.getFirst(), "y");
    return mayMeet(group, List.of(x, y, x, y))
        && mayMeet(group, Stream.of("xmin", "ymin", "xmax", "ymax").map(this::covering).toList())
        && chunk(group, first)
            .map(ColumnChunkMetaData::getGeospatialStatistics)
            .map(GeospatialStatistics::getBoundingBox)
            .filter(BoundingBox::isXYValid)
            .filter(bounds -> !bounds.isXYEmpty())
            .map(at -> box.mayMeet(at.getXMin(), at.getYMin(), at.getXMax(), at.getYMax()))
            .orElse(true);
  }

  private List<String> covering(String side) {
    return Streams.stream(description.at("/covering/bbox/" + side)).map(JsonNode::asText).toList();
  }

  /** The paths are those of the columns that hold the west, the south, the east and the north. */
  private boolean mayMeet(BlockMetaData group, List<List<String>> sides) {
    return box.mayMeet(
        bound(group, sides.get(0), false),
        bound(group, sides.get(1), false),
        bound(group, sides.get(2), true),
        bound(group, sides.get(3), true));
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

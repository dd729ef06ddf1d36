package org.geoquilt.storage;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.data.type.Type;
import org.geoquilt.plan.Scan;

/**
 * What a segment needs to know of its table.
 *
 * @param tiled the column that decides where rows are, or -1
 * @param layer present if the segment holds several versions. Its last column is then a bigint,
 *     with the version that added each row or tombstone
 * @param writtenSince for each of the table's columns in such a segment, the first version whose
 *     rows were written with that column. A merge has given the older rows its default. The list is
 *     empty if the file does not say
 */
public record SegmentSchema(
    List<Type> types,
    int tiled,
    Optional<LayerHeader> layer,
    List<Long> writtenSince,
    StoredColumnIds ids) {
  /** In {@link #writtenSince}, this says that the column came from a file which did not say. */
  public static final long UNKNOWN = 0;

  /** In {@link #writtenSince}, this says that a merge has given all rows the column's default. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Tombstones have a row id and a place, and no columns. */
  public static final SegmentSchema TOMBSTONES = new SegmentSchema(List.of(), -1);

  public SegmentSchema {
    types = List.copyOf(types);
    writtenSince = List.copyOf(writtenSince);
  }

  /** The schema of one part's rows, whose version only the catalog knows. */
  public SegmentSchema(List<Type> types, int tiled) {
    this(types, tiled, Optional.empty(), List.of(), StoredColumnIds.NONE);
  }

  /**
   * Returns the types of the table's columns alone, without their ids and the column of versions.
   */
  public SegmentSchema ofTable() {
    return new SegmentSchema(layer.isEmpty() ? types : types.subList(0, types.size() - 1), tiled);
  }

  public SegmentSchema withIds(StoredColumnIds others) {
    return new SegmentSchema(types, tiled, layer, writtenSince, others);
  }

  /** Returns the column that a scan reads the placing shapes from, or -1. */
  public int placing() {
    return tiled >= 0 && types.get(tiled) == Type.RASTER ? Scan.HULL : tiled;
  }

  /** Whether a geography decides where rows are. */
  public boolean isOnGlobe() {
    return tiled >= 0 && types.get(tiled) == Type.GEOGRAPHY;
  }

  public static SegmentSchema of(List<Column> columns) {
    return new SegmentSchema(
        columns.stream().map(Column::type).toList(), Column.tiledAmong(columns));
  }
}

package org.geoquilt.storage;

import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * What a segment needs to know of its table.
 *
 * @param tiled the column that decides where rows are, or -1
 */
public record SegmentSchema(List<Type> types, int tiled) {
  /** Tombstones have a row id and a place, and no columns. */
  public static final SegmentSchema TOMBSTONES = new SegmentSchema(List.of(), -1);

  public SegmentSchema {
    types = List.copyOf(types);
  }

  public static SegmentSchema of(List<Column> columns) {
    return new SegmentSchema(
        columns.stream().map(Column::type).toList(), Column.tiledAmong(columns));
  }
}

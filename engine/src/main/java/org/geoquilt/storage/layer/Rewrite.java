package org.geoquilt.storage.layer;

import java.util.List;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartRef;

/**
 * A layer that is to be written anew, and the rule that says where each of its rows goes.
 *
 * @param isFirst whether no older layer counts, so that each of its tombstones names a row of its
 *     own or none
 * @param horizon the rows that were deleted at or before this version are archived if the layer's
 *     header needs them, and are otherwise dropped
 * @param addedColumns those of a log that has all the layer's changes. The new segments get them
 */
public record Rewrite(
    long storage, Layer layer, boolean isFirst, long horizon, List<AddedColumn> addedColumns) {
  /** The version of a row's tombstone, or of a tombstone's row, that is not in the layer. */
  public static final long ABSENT = Long.MAX_VALUE;

  /** The segments that a rewrite may make. */
  public enum Output {
    ROWS,
    TOMBSTONES,
    ARCHIVED_ROWS,
    ARCHIVED_TOMBSTONES;

    public boolean hasTombstones() {
      return this == TOMBSTONES || this == ARCHIVED_TOMBSTONES;
    }

    public boolean isArchived() {
      return this == ARCHIVED_ROWS || this == ARCHIVED_TOMBSTONES;
    }
  }

  public Rewrite {
    // What is archived stays so.
    horizon =
        layer.pieces().stream()
            .mapToLong(Piece::deletedBy)
            .reduce(
                Math.min(Math.max(horizon, layer.header().oldest()), layer.through()), Math::max);
  }

  /**
   * The rewrite of some of a log's changes. With a horizon of 0, the layer keeps the one that it
   * has.
   */
  static Rewrite of(ChangeLog log, Layer layer, long horizon) {
    return new Rewrite(
        log.storage(), layer, layer.from() <= log.floor(), horizon, log.addedColumns());
  }

  /** Whether an output takes the row, or the tombstone of the row, that has these two versions. */
  public boolean takes(Output output, long added, long deleted) {
    if (deleted > horizon || (added == ABSENT && !isFirst)) {
      return !output.isArchived();
    }
    return output.isArchived() && added != ABSENT && layer.header().needsRow(added, deleted);
  }

  /** Returns the piece that an output becomes if it is written as this part. */
  public Piece pieceOf(Output output, long part) {
    return new Piece(
        new PartRef(part, storage, output.hasTombstones(), layer.keys()),
        Piece.OWN_VERSIONS,
        0,
        Long.MAX_VALUE,
        output.isArchived() ? horizon : 0);
  }
}

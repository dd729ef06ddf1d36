package org.geoquilt.storage.layer;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;

/** The disk under a {@link LayerStore}. Its methods fail with a {@code SqlException}. */
public interface LayerFiles {
  /**
   * What the segments of a piece hold.
   *
   * @param surplusRows about how many of the rows lie outside the keys or versions that are taken
   * @param inMemory whether any of the segments, even one without rows, has no file of its own
   */
  record Size(
      int segments,
      long rows,
      long surplusRows,
      long bytes,
      boolean onlyPoints,
      boolean inMemory) {}

  /** The keys that the sound segments of a part cover. */
  KeyRanges coverage(PartRef part);

  Size size(Piece piece);

  /** Whether merged segments take little enough of the heap for another to be kept there. */
  boolean hasRoomInMemory();

  /** Whether the disk is so full that history should give way. */
  boolean isShortOfSpace();

  /**
   * Writes the outputs of a rewrite that are not empty, and returns them. They are synced unless
   * they are in memory.
   */
  List<Piece> rewrite(Rewrite rewrite, boolean inMemory, Runnable pause);

  /** Replaces the storage's manifest atomically and durably. One without layers is deleted. */
  void save(LayerManifest manifest);

  /** Keeps a manifest and its files for an operator, where the store never looks again. */
  void keepAbandoned(LayerManifest manifest);

  /** Deletes a part's segments, each once no task reads it. */
  void delete(long part);
}

package org.geoquilt.storage.layer;

import java.util.Optional;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;

/**
 * The rows or tombstones that a layer takes from one part, at the keys of the part's footprint.
 *
 * @param version the version at which all of them came to the table, or {@link #OWN_VERSIONS}
 * @param after of a merged part, only rows whose stored version is in (after, newest] are taken
 * @param deletedBy 0, unless the piece is {@linkplain #isArchived archived}. All its rows were then
 *     deleted at or before this version
 */
public record Piece(PartRef part, long version, long after, long newest, long deletedBy) {
  /** Says that each row has its version in the part's last column. */
  public static final long OWN_VERSIONS = 0;

  public static Piece whole(PartRef part, long version) {
    return new Piece(part, version, 0, Long.MAX_VALUE, 0);
  }

  /**
   * Whether it is kept only for history. A layer's archived tombstones name exactly its archived
   * rows with the same {@link #deletedBy}, so a read of that version or a later one leaves out
   * both.
   */
  public boolean isArchived() {
    return deletedBy > 0;
  }

  /** Whether some stored versions may be left out. */
  public boolean isCut() {
    return after > 0 || newest < Long.MAX_VALUE;
  }

  /** Returns a stored version after which the piece takes no row. */
  public long lastVersion() {
    return isArchived() ? Math.min(newest, deletedBy) : newest;
  }

  public boolean takes(long storedVersion) {
    return after < storedVersion && storedVersion <= newest;
  }

  public KeyRanges keys() {
    return part.footprint();
  }

  Piece at(KeyRanges keys) {
    return new Piece(
        new PartRef(part.id(), part.nonce(), part.tombstones(), keys),
        version,
        after,
        newest,
        deletedBy);
  }

  /** The same rows, as those of a table that they were attached to at this version. */
  Piece attachedAt(long other) {
    return new Piece(part, other, after, newest, deletedBy);
  }

  /**
   * Only the rows that came to the table in (from, through], if there may be any. A cut through an
   * archived piece may part rows from their tombstones, so it makes an ordinary piece.
   */
  Optional<Piece> cut(long from, long through) {
    if (version != OWN_VERSIONS) {
      return from < version && version <= through ? Optional.of(this) : Optional.empty();
    } else if (isArchived() && deletedBy <= from) {
      return Optional.empty();
    } else if (isArchived() && from == 0 && deletedBy <= through) {
      return Optional.of(this);
    }
    return Optional.of(
        new Piece(part, version, Math.max(after, from), Math.min(newest, through), 0));
  }
}

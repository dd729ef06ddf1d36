package org.geoquilt.storage.layer;

/**
 * The ids of the parts that a worker writes for its own layers. They are above all that a catalog
 * gives out, and mean nothing on another worker. Their upper half, the family, is the same on all
 * workers for the rows of one storage, and another for its tombstones. Their nonce is the storage.
 */
public final class MergedParts {
  private static final long MARK = 1L << 62;
  private static final long STORAGE_MASK = (1L << 29) - 1;

  private MergedParts() {}

  public static long id(long storage, boolean tombstones, int serial) {
    long family = (storage & STORAGE_MASK) << 1 | (tombstones ? 1 : 0);
    return MARK | family << Integer.SIZE | Integer.toUnsignedLong(serial);
  }

  public static boolean isMerged(long part) {
    return part >= MARK;
  }

  /** Whether a part of any worker is a merged one with a storage's rows, or its tombstones. */
  static boolean isOf(long part, long storage, boolean tombstones) {
    return part == id(storage, tombstones, (int) part);
  }
}

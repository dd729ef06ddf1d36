package org.geoquilt.scan;

import java.util.function.Supplier;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;

/** A stored column's rows that are read from an ordered copy if there is one, and else as usual. */
final class CopiedColumn extends LazyVector {
  private final StoredColumn stored;
  private final Supplier<Vector> fromCopy;

  /** The supplier gives null if there is no copy. */
  CopiedColumn(StoredColumn stored, Supplier<Vector> fromCopy) {
    this.stored = stored;
    this.fromCopy = fromCopy;
  }

  @Override
  protected Vector load() {
    Vector copied = fromCopy.get();
    return copied != null ? copied : stored.loaded();
  }

  @Override
  public int size() {
    return stored.size();
  }

  /** All rows of a copy cost less than an eighth of them do in the segment. */
  @Override
  public Vector take(int[] rows) {
    return isLoaded() || rows.length >= size() / 8 ? loaded().take(rows) : stored.take(rows);
  }
}

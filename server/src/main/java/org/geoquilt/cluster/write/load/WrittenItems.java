package org.geoquilt.cluster.write.load;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.lock.LockClaim;
import org.geoquilt.cluster.write.search.UniqueKey;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;

/** What one statement must lock in its table: the rows that it deletes, and the keys it adds. */
public final class WrittenItems {
  private final long table;
  private final LongList rows = new LongArrayList();
  private final LongList keys = new LongArrayList();
  private boolean hasUnlistedRows;
  private boolean hasChosenKeys;

  public WrittenItems(long table) {
    this.table = table;
  }

  /** The first column has the rows' ids. */
  void noteDeleted(Batch deleted) {
    noteDeleted(
        LongArrayList.wrap(((LongVector) deleted.column(0).flat()).values(), deleted.size()));
  }

  public void noteDeleted(LongList ids) {
    hasUnlistedRows |= rows.size() + ids.size() > LockClaim.MAX_ITEMS;
    if (!hasUnlistedRows) {
      rows.addAll(ids);
    }
  }

  /** Says that the statement has deleted rows whose ids are not known. */
  public void noteUnlistedRows() {
    hasUnlistedRows = true;
  }

  /** Only so many keys are listed as one transaction can lock. */
  void noteAdded(Table defined, Batch added) {
    for (UniqueKey key : UniqueKey.of(defined)) {
      if (keys.size() < LockClaim.MAX_ITEMS) {
        key.hashes(added).limit(LockClaim.MAX_ITEMS - keys.size()).forEach(keys::add);
      }
    }
  }

  void noteChosenKeys() {
    hasChosenKeys = true;
  }

  /** Whether any key has a value that did not come fresh from a counter. */
  public boolean hasChosenKeys() {
    return hasChosenKeys;
  }

  public LockClaim rows() {
    return hasUnlistedRows
        ? LockClaim.ofAllRows(table)
        : LockClaim.ofRows(table, rows.toLongArray());
  }

  public LockClaim keys() {
    return LockClaim.ofKeys(table, keys.toLongArray());
  }
}

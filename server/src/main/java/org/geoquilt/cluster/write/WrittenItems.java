package org.geoquilt.cluster.write;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;

/** What one statement must lock: hashes of the rows that it deletes and the keys that it adds. */
public final class WrittenItems {
  /** A statement that deletes or adds more rows takes no locks. */
  public static final int MAX_ROWS = 1 << 15;

  private final LongList items = new LongArrayList();
  private long deletedRows;
  private long addedRows;

  /** The first column has the rows' ids. */
  void noteDeleted(long table, Batch rows) {
    deletedRows += rows.size();
    if (areFew()) {
      long[] ids = ((LongVector) rows.column(0).flat()).values();
      for (int row = 0; row < rows.size(); row++) {
        items.add(combine(table, ids[row]));
      }
    }
  }

  public void noteSkipped(SkippedRows rows) {
    deletedRows += rows.ids().length;
    if (areFew()) {
      for (long id : rows.ids()) {
        items.add(combine(rows.table(), id));
      }
    }
  }

  void noteAdded(Table table, Batch rows) {
    addedRows += rows.size();
    if (areFew()) {
      for (UniqueKey key : UniqueKey.of(table)) {
        long space = combine(table.id(), key.positions().hashCode());
        key.hashes(rows).forEach(hash -> items.add(combine(space, hash)));
      }
    }
  }

  private static long combine(long space, long value) {
    return HashCommon.murmurHash3(space) + value;
  }

  private boolean areFew() {
    return Math.max(deletedRows, addedRows) <= MAX_ROWS;
  }

  public long[] toArray() {
    return areFew() ? items.toLongArray() : new long[0];
  }
}

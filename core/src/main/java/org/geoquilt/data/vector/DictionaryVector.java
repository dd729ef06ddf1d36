package org.geoquilt.data.vector;

/**
 * Dictionary encoding: rows that point into another vector; id -1 is NULL. Stored text and the
 * columns of a join's indexed side come this way. Successive batches often share the very same
 * dictionary, so work done once per entry can be kept for as long as its identity stays the same.
 * Entries may repeat or go unused.
 */
public record DictionaryVector(Vector dictionary, int[] ids) implements Vector {
  @Override
  public int size() {
    return ids.length;
  }

  @Override
  public boolean isNull(int row) {
    return ids[row] < 0 || dictionary.isNull(ids[row]);
  }

  @Override
  public Object get(int row) {
    return ids[row] < 0 ? null : dictionary.get(ids[row]);
  }

  @Override
  public DictionaryVector take(int[] rows) {
    return new DictionaryVector(dictionary, RowNumbers.take(ids, rows));
  }

  @Override
  public Vector flat() {
    return dictionary.take(ids).flat();
  }
}

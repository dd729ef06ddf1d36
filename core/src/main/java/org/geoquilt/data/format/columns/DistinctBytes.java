package org.geoquilt.data.format.columns;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/**
 * Dictionary encoding by value: numbers the different strings of bytes in the order in which they
 * first come.
 */
public final class DistinctBytes {
  private final BytesBuilder entries;
  private final CRC32C checksum = new CRC32C();

  /**
   * An open hash table. A slot has a hash in its high half, and an entry's number plus one in its
   * low half.
   */
  private long[] slots = new long[64];

  public DistinctBytes(int mostValues) {
    entries = new BytesBuilder(mostValues);
  }

  public int size() {
    return entries.size();
  }

  /** Returns the length of all the entries together. */
  public int bytes() {
    return entries.bytes();
  }

  public int numberOf(byte[] value) {
    return numberOf(value, 0, value.length);
  }

  public int numberOf(BlockColumn.Bytes values, int row) {
    return numberOf(values.data(), values.offsets()[row], values.offsets()[row + 1]);
  }

  private int numberOf(byte[] source, int from, int to) {
    checksum.reset();
    checksum.update(source, from, to - from);
    int hash = HashCommon.mix((int) checksum.getValue());
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int entry = (int) slots[slot] - 1;
      if ((int) (slots[slot] >> Integer.SIZE) == hash && entries.has(entry, source, from, to)) {
        return entry;
      }
    }
    entries.add(source, from, to);
    slots[slot] = (long) hash << Integer.SIZE | size();
    if (2 * size() > slots.length) {
      grow();
    }
    return size() - 1;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[4 * old.length];
    int mask = slots.length - 1;
    for (long used : old) {
      if (used != 0) {
        int slot = (int) (used >> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = used;
      }
    }
  }

  /**
   * Writes the numbers of a dictionary's rows into an array, with -1 for NULL. An entry that many
   * rows share is looked up once.
   */
  public void number(BlockColumn.Dictionary values, int[] into, int at) {
    int[] ids = values.ids();
    int[] known = values.entries().size() <= ids.length ? new int[values.entries().size()] : null;
    for (int row = 0; row < ids.length; row++) {
      int id = ids[row];
      if (id < 0 || known == null) {
        into[at + row] = id < 0 ? -1 : numberOf(values.entries(), id);
      } else {
        known[id] = known[id] > 0 ? known[id] : numberOf(values.entries(), id) + 1;
        into[at + row] = known[id] - 1;
      }
    }
  }

  public BlockColumn.Bytes build() {
    return entries.build();
  }
}

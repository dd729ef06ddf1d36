package org.geoquilt.storage;

import java.util.function.Supplier;
import org.geoquilt.data.vector.Vector;

/**
 * A column as a segment stores it, for filters that test values without decoding them.
 *
 * @param nulls 1 for each row that is NULL, and 0 for the others
 * @param values longs, the bits of doubles, or ids in the dictionary; null for objects that have no
 *     dictionary. A row that is NULL may have any value.
 * @param dictionary null unless the values are ids
 */
public record PackedColumn(Lanes nulls, Lanes values, Supplier<Vector> dictionary) {
  /**
   * One number for each row, less {@link #base}, in a lane of 0, 1, 4, 8, 16, 32 or 64 bits. Lanes
   * fill words from the low end, so 64 rows take {@link #bits} words. In lanes of 4 to 32 bits the
   * top bit is clear.
   */
  public interface Lanes {
    /** No number is less, though none need be equal. */
    long least();

    /** No number is greater, though none need be equal. */
    long greatest();

    int bits();

    long base();

    /**
     * Copies the lanes of some groups of 64 rows, from a row that begins one. Lanes beyond the last
     * row are 0.
     */
    void copyWords(int firstRow, int groups, long[] words);

    /** Writes the numbers of the rows [from, to) to an array, from this place on. */
    void copy(int from, int to, long[] values, int at);

    /**
     * Writes the numbers of the rows {@code firstRow + offsets[i]} for each i below the count. The
     * offsets lie in [from, to), in any order.
     */
    void read(int firstRow, int[] offsets, int count, int from, int to, long[] values);
  }
}

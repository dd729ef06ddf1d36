package org.geoquilt.join.star;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Numbers equal keys alike, from 0 and in the order of their first rows. Its table is a cache with
 * no chains, so now and then equal keys get different numbers. Different keys never get the same.
 * It reuses its arrays, and is for one thread.
 */
final class Numbering {
  private static final int TABLE_BITS = 13;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private static final char NO_NUMBER = Character.MAX_VALUE;

  /** Clearing so many places of the table costs less than checking one row's key. */
  private static final int PLACES_A_ROW = 16;

  /** An entry may be left from any earlier call, so each is checked against its number's key. */
  private final char[] table = new char[1 << TABLE_BITS];

  private int[] codeOfNumber = {};
  private long[] valueOfNumber = {};
  private int[] firstRows = {};

  /** Replaces the first codes with their numbers, and returns how many there are. */
  int number(int[] codes, int count) {
    makeRoom(count);
    int[] known = codeOfNumber;
    int size = 0;
    for (int row = 0; row < count; row++) {
      int code = codes[row];
      int place = (code ^ (code >>> TABLE_BITS)) & ((1 << TABLE_BITS) - 1);
      int number = table[place];
      if (number >= size || known[number] != code) {
        number = size++;
        table[place] = (char) number;
        known[number] = code;
        firstRows[number] = row;
      }
      codes[row] = number;
    }
    return size;
  }

  /** Does the same for codes from 0 to below a bound. Few such codes need no keys in the table. */
  int numberBelow(int bound, int[] codes, int count) {
    if (bound > Math.min(table.length, (long) PLACES_A_ROW * count)) {
      return number(codes, count);
    }
    makeRoom(count);
    char[] numbers = table;
    Arrays.fill(numbers, 0, bound, NO_NUMBER);
    int size = 0;
    for (int row = 0; row < count; row++) {
      int number = numbers[codes[row]];
      if (number == NO_NUMBER) {
        number = size++;
        numbers[codes[row]] = (char) number;
        firstRows[number] = row;
      }
      codes[row] = number;
    }
    return size;
  }

  /** Does the same for the pairs of a code and a value. */
  int number(int[] codes, long[] values) {
    makeRoom(codes.length);
    valueOfNumber = LongArrays.grow(valueOfNumber, codes.length, 0);
    int size = 0;
    for (int row = 0; row < codes.length; row++) {
      int code = codes[row];
      long value = values[row];
      long mixed = (value ^ (value >>> Integer.SIZE)) * GOLDEN_RATIO + code;
      int place = (int) ((mixed * GOLDEN_RATIO) >>> (Long.SIZE - TABLE_BITS));
      int number = table[place];
      if (number >= size || codeOfNumber[number] != code || valueOfNumber[number] != value) {
        number = size++;
        table[place] = (char) number;
        codeOfNumber[number] = code;
        valueOfNumber[number] = value;
        firstRows[number] = row;
      }
      codes[row] = number;
    }
    return size;
  }

  /** Its first places have the first row of each number, until the next call. */
  int[] firstRows() {
    return firstRows;
  }

  private void makeRoom(int count) {
    codeOfNumber = IntArrays.grow(codeOfNumber, count, 0);
    firstRows = IntArrays.grow(firstRows, count, 0);
  }
}

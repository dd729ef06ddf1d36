package org.geoquilt.storage;

/** Bit unpacking: reads numbers from words that are laid out as {@link PackedColumn.Lanes} says. */
public final class Unpacking {
  private Unpacking() {}

  /** Writes the numbers of so many consecutive lanes, from a place in the values on. */
  public static void unpack(
      PackedColumn.Lanes lanes, long[] words, int first, int count, long[] values, int at) {
    int bits = lanes.bits();
    long base = lanes.base();
    int perWord = Long.SIZE / bits;
    int head = Math.min(count, -first & (perWord - 1));
    int whole = bits == Byte.SIZE || bits == Short.SIZE ? (count - head) / perWord : 0;
    int done = head + whole * perWord;
    unpackEach(words, bits, base, first, head, values, at);
    if (bits == Byte.SIZE) {
      unpackBytes(words, base, (first + head) / perWord, whole, values, at + head);
    } else if (bits == Short.SIZE) {
      unpackShorts(words, base, (first + head) / perWord, whole, values, at + head);
    }
    unpackEach(words, bits, base, first + done, count - done, values, at + done);
  }

  private static void unpackEach(
      long[] words, int bits, long base, int first, int count, long[] values, int at) {
    long mask = -1L >>> -bits;
    long bit = (long) first * bits;
    for (int i = 0; i < count; i++, bit += bits) {
      values[at + i] = base + ((words[(int) (bit >>> 6)] >>> bit) & mask);
    }
  }

  private static void unpackBytes(
      long[] words, long base, int first, int count, long[] values, int at) {
    for (int i = 0; i < count; i++) {
      long word = words[first + i];
      int place = at + 8 * i;
      values[place] = base + (word & 0xff);
      values[place + 1] = base + (word >>> 8 & 0xff);
      values[place + 2] = base + (word >>> 16 & 0xff);
      values[place + 3] = base + (word >>> 24 & 0xff);
      values[place + 4] = base + (word >>> 32 & 0xff);
      values[place + 5] = base + (word >>> 40 & 0xff);
      values[place + 6] = base + (word >>> 48 & 0xff);
      values[place + 7] = base + (word >>> 56);
    }
  }

  private static void unpackShorts(
      long[] words, long base, int first, int count, long[] values, int at) {
    for (int i = 0; i < count; i++) {
      long word = words[first + i];
      int place = at + 4 * i;
      values[place] = base + (word & 0xffff);
      values[place + 1] = base + (word >>> 16 & 0xffff);
      values[place + 2] = base + (word >>> 32 & 0xffff);
      values[place + 3] = base + (word >>> 48);
    }
  }

  /** Writes the number of the lane {@code positions[i] + shift} for each i in [from, to). */
  public static void pick(
      PackedColumn.Lanes lanes,
      long[] words,
      int[] positions,
      int shift,
      int from,
      int to,
      long[] values) {
    int bits = lanes.bits();
    long base = lanes.base();
    long mask = -1L >>> -bits;
    for (int i = from; i < to; i++) {
      long bit = (long) (positions[i] + shift) * bits;
      values[i] = base + ((words[(int) (bit >>> 6)] >>> bit) & mask);
    }
  }
}

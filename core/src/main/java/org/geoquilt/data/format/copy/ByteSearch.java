package org.geoquilt.data.format.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches eight bytes at a time, with arithmetic on a long (SWAR). */
public final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private ByteSearch() {}

  /** Returns the first position in [from, to) of one of three bytes, or else {@code to}. */
  public static int indexOfAny(
      byte[] bytes, int from, int to, byte first, byte second, byte third) {
    int at = from;
    for (; to - at >= Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long found = matches(word, first) | matches(word, second) | matches(word, third);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != first && bytes[at] != second && bytes[at] != third) {
      at++;
    }
    return at;
  }

  /** The lowest bit of the result lies in the first byte that matches. Higher ones may be false. */
  private static long matches(long word, byte wanted) {
    long differences = word ^ (LOW_BITS * (wanted & 0xFF));
    return (differences - LOW_BITS) & ~differences & HIGH_BITS;
  }
}

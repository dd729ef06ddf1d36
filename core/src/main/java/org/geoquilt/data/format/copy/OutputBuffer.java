package org.geoquilt.data.format.copy;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.geoquilt.runtime.HeapGuard;

/** Bytes on their way to a client: a growing array, without locks, that can be patched. */
public final class OutputBuffer {
  private static final int INITIAL_BYTES = 1 << 12;

  /** A buffer that one large value has grown past this is not kept. */
  private static final int KEPT_BYTES = 1 << 18;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final int COPIED_BYTES = 4 << 20;

  private byte[] bytes = new byte[INITIAL_BYTES];
  private int size;

  public int size() {
    return size;
  }

  public void putByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  public void putShort(int value) {
    putByte(value >> Byte.SIZE);
    putByte(value);
  }

  public void putInt(int value) {
    reserve(Integer.BYTES);
    setInt(size, value);
    size += Integer.BYTES;
  }

  public void setInt(int position, int value) {
    INT.set(bytes, position, value);
  }

  public void put(byte[] values) {
    put(values, 0, values.length);
  }

  public void put(byte[] values, int from, int to) {
    reserve(to - from);
    System.arraycopy(values, from, bytes, size, to - from);
    size += to - from;
  }

  /** A number that is not negative, in decimal, padded with zeros to at least this width. */
  void putDigits(long value, int width) {
    if (value >= EIGHT_DIGITS || width > Long.BYTES) {
      putDigits(value / EIGHT_DIGITS, width - Long.BYTES);
      putDigits(value % EIGHT_DIGITS, Long.BYTES);
      return;
    }
    long digits = eightDigits((int) value);
    int zeros =
        Math.min(Long.numberOfLeadingZeros(digits) / Byte.SIZE, Long.BYTES - Math.max(1, width));
    reserve(Long.BYTES);
    LONG.set(bytes, size, (digits | '0' * EACH_BYTE) << (Byte.SIZE * zeros));
    size += Long.BYTES - zeros;
  }

  /**
   * Returns a digit in each byte. Each step halves all groups of digits at once, by multiplying.
   */
  private static long eightDigits(int value) {
    long fours = (long) (value / 10_000) << Integer.SIZE | value % 10_000;
    long hundreds = ((fours * 10_486) >>> 20) & 0x7F_0000_007FL;
    long twos = hundreds << Short.SIZE | fours - 100 * hundreds;
    long tens = ((twos * 103) >>> 10) & 0xF_000F_000F_000FL;
    return tens << Byte.SIZE | twos - 10 * tens;
  }

  /** Appends two hexadecimal digits for each byte, in upper case. */
  void putHex(byte[] values, int from, int to) {
    reserve(Math.addExact(Math.multiplyExact(2, to - from), Long.BYTES));
    byte[] target = bytes;
    int end = size;
    int at = from;
    // The woven poll keeps the compiler from unrolling this loop itself.
    for (; at + 2 * Long.BYTES <= to; at += 2 * Long.BYTES, end += 4 * Long.BYTES) {
      putHex((long) LONG.get(values, at), target, end);
      putHex((long) LONG.get(values, at + Long.BYTES), target, end + 2 * Long.BYTES);
    }
    for (; at < to; at++, end += 2) {
      LONG.set(target, end, hex(values[at] << 24));
    }
    size = end;
  }

  private static void putHex(long word, byte[] target, int at) {
    LONG.set(target, at, hex((int) (word >> Integer.SIZE)));
    LONG.set(target, at + Long.BYTES, hex((int) word));
  }

  /** Appends a number as EWKB has it, or those bytes in hexadecimal. */
  void putOrdinate(double value, boolean inHex) {
    long bits = Long.reverseBytes(Double.doubleToRawLongBits(value));
    reserve(2 * Long.BYTES);
    if (inHex) {
      putHex(bits, bytes, size);
    } else {
      LONG.set(bytes, size, bits);
    }
    size += inHex ? 2 * Long.BYTES : Long.BYTES;
  }

  /** Returns the eight hexadecimal digits of four bytes. */
  private static long hex(int word) {
    long spread = Integer.toUnsignedLong(word);
    spread = (spread | spread << Short.SIZE) & 0xFFFF_0000_FFFFL;
    spread = (spread | spread << Byte.SIZE) & 0xFF_00FF_00FF_00FFL;
    spread = (spread | spread << 4) & 0xF * EACH_BYTE;
    long letters = (spread + 6 * EACH_BYTE) >> 4 & EACH_BYTE;
    return spread + '0' * EACH_BYTE + letters * ('A' - '9' - 1);
  }

  /** Begins a message of PostgreSQL's protocol, and returns where it starts. */
  public int beginMessage(char type) {
    putByte(type);
    putInt(0);
    return size - Integer.BYTES - 1;
  }

  public void endMessage(int start) {
    setInt(start + 1, size - start - 1);
  }

  /**
   * Empties the buffer, and returns an array that starts with what it held. A huge one is not
   * copied.
   */
  byte[] takeArray() {
    byte[] taken = bytes.length > COPIED_BYTES ? bytes : Arrays.copyOf(bytes, size);
    bytes = bytes.length > COPIED_BYTES ? new byte[INITIAL_BYTES] : bytes;
    size = 0;
    return taken;
  }

  /** Forgets what was put from this position on. */
  public void truncate(int position) {
    size = position;
  }

  /** Removes what was put from this position on, and returns it. */
  byte[] cut(int position) {
    byte[] tail = Arrays.copyOfRange(bytes, position, size);
    size = position;
    return tail;
  }

  /** Whether any byte from this position on is one of those that the table marks. */
  boolean containsAny(int position, boolean[] marked) {
    for (int at = position; at < size; at++) {
      if (marked[bytes[at] & 0xff]) {
        return true;
      }
    }
    return false;
  }

  /** Whether exactly these bytes were put from this position on. */
  boolean endsWith(int position, byte[] tail) {
    return Arrays.equals(bytes, position, size, tail, 0, tail.length);
  }

  /** Empties the buffer into a stream. */
  public void drainTo(OutputStream output) throws IOException {
    output.write(bytes, 0, size);
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[INITIAL_BYTES];
    }
  }

  private void reserve(int count) {
    if (count > bytes.length - size) {
      grow(count);
    }
  }

  private void grow(int count) {
    // Without some slack, the first byte after a huge value would double the array.
    int capacity = Math.max(Math.toIntExact((long) size + count + count / 16), bytes.length * 2);
    HeapGuard.require(capacity);
    bytes = Arrays.copyOf(bytes, capacity);
  }
}

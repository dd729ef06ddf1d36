package org.geoquilt.data.format.copy;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.geoquilt.runtime.HeapGuard;

/** Bytes on their way to a client: a growing array, without locks, that can be patched. */
public final class OutputBuffer {
  private static final int INITIAL_BYTES = 1 << 12;

  /** A buffer that one large value has grown past this is not kept. */
  private static final int KEPT_BYTES = 1 << 18;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final byte[] HEX_DIGITS = "0123456789ABCDEF".getBytes(StandardCharsets.US_ASCII);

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
    reserve(values.length);
    System.arraycopy(values, 0, bytes, size, values.length);
    size += values.length;
  }

  /** A number that is not negative, in decimal, padded with zeros to at least this width. */
  void putDigits(long value, int width) {
    int digits = 1;
    for (long limit = 10; digits < 19 && value >= limit; limit *= 10) {
      digits++;
    }
    digits = Math.max(digits, width);
    reserve(digits);
    long rest = value;
    for (int at = size + digits - 1; at >= size; at--) {
      bytes[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    size += digits;
  }

  /** Appends two hexadecimal digits for each byte, in upper case. */
  void putHex(byte[] values) {
    reserve(Math.multiplyExact(2, values.length));
    byte[] target = bytes;
    int at = size;
    for (byte value : values) {
      target[at++] = HEX_DIGITS[(value >> 4) & 15];
      target[at++] = HEX_DIGITS[value & 15];
    }
    size = at;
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
      // Without some slack, the first byte after a huge value would double the array.
      int capacity = Math.max(Math.toIntExact((long) size + count + count / 16), bytes.length * 2);
      HeapGuard.require(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }
}

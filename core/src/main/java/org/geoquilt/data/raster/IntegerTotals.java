package org.geoquilt.data.raster;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/**
 * The exact totals of a piece of a band whose pixels take one or two bytes. Each loop works on
 * whole ints and has no branch, so the compiler makes vector instructions of it. It could not in
 * the package {@code expression}, whose loops are woven with checkpoints. For one thread.
 */
public final class IntegerTotals {
  /** With no more pixels than this, no total outgrows an int. */
  public static final int PIECE = 4096;

  /** No pixel has this value. */
  public static final int NONE = 1 << Short.SIZE;

  /** Added to a pixel, this takes it past all others. */
  private static final int FAR_BITS = 20;

  /** The caller puts the pixels here. */
  public final byte[] pixels = new byte[PIECE * Double.BYTES];

  public long count;
  public long sum;
  public long squares;
  public int min;
  public int max;

  private final IntBuffer view =
      ByteBuffer.wrap(pixels).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  private final int[] words = new int[PIECE / 2];

  /** Totals the first pixels, without those that have this value. */
  public void of(PixelType type, int size, int noData) {
    int bits = Byte.SIZE * type.bytes;
    int lanes = Integer.SIZE / bits;
    int mask = type.least < 0 ? -1 : (1 << bits) - 1;
    count = sum = squares = 0;
    min = Integer.MAX_VALUE;
    max = Integer.MIN_VALUE;
    view.get(0, words, 0, Math.ceilDiv(size, lanes));
    for (int lane = 0; lane < lanes; lane++) {
      int length = Math.ceilDiv(size - lane, lanes);
      int left = Integer.SIZE - bits * (lane + 1);
      addSums(length, left, Integer.SIZE - bits, mask);
      addRest(length, left, Integer.SIZE - bits, mask, noData);
    }
    sum -= (size - count) * noData;
    squares -= (size - count) * noData * noData;
  }

  private void addSums(int length, int left, int right, int mask) {
    int[] all = words;
    int total = 0;
    int lowHalves = 0;
    int highHalves = 0;
    for (int i = 0; i < length; i++) {
      int value = (all[i] << left >> right) & mask;
      total += value;
      lowHalves += (value * value) & 0xFFFF;
      highHalves += (value * value) >>> Short.SIZE;
    }
    sum += total;
    squares += lowHalves + ((long) highHalves << Short.SIZE);
  }

  private void addRest(int length, int left, int right, int mask, int noData) {
    int[] all = words;
    int absent = 0;
    int low = min;
    int high = max;
    for (int i = 0; i < length; i++) {
      int value = (all[i] << left >> right) & mask;
      int isAbsent = (((value ^ noData) & Integer.MAX_VALUE) - 1) >>> (Integer.SIZE - 1);
      absent += isAbsent;
      low = Math.min(low, value + (isAbsent << FAR_BITS));
      high = Math.max(high, value - (isAbsent << FAR_BITS));
    }
    count += length - absent;
    min = low;
    max = high;
  }
}

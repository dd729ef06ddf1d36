package org.geoquilt.storage.format;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.geoquilt.storage.format.Blocks.DOUBLE;
import static org.geoquilt.storage.format.Blocks.INT;
import static org.geoquilt.storage.format.Blocks.LONG;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;

/**
 * A giant's fragments as bytes, in key order.
 *
 * <pre>
 * Fragment := FirstKey:i64 Level:i8 Flags:i8 Chains:i32 Ordinates:i32 ChainEnd:i32* Ordinate:f64*
 * Flags    := 2 * dimension + (1 if the corner is inside)
 * </pre>
 */
public final class FragmentCodec {
  private static final int LEVEL = 8;
  private static final int FLAGS = 9;
  private static final int CHAINS = 10;
  private static final int ORDINATES = 14;
  static final int HEADER_BYTES = 18;

  private FragmentCodec() {}

  public static byte[] encode(List<Fragment> fragments) {
    long size = 0;
    for (Fragment fragment : fragments) {
      size += size(fragment.chainEnds().length, fragment.coordinates().length);
    }
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(size)).order(ByteOrder.LITTLE_ENDIAN);
    for (Fragment fragment : fragments) {
      bytes.putLong(fragment.cell().firstKey()).put((byte) fragment.cell().level());
      bytes.put((byte) (2 * fragment.dimension() + (fragment.cornerInside() ? 1 : 0)));
      bytes.putInt(fragment.chainEnds().length).putInt(fragment.coordinates().length);
      Arrays.stream(fragment.chainEnds()).forEach(bytes::putInt);
      Arrays.stream(fragment.coordinates()).forEach(bytes::putDouble);
    }
    return bytes.array();
  }

  static List<Fragment> decode(MemorySegment bytes) {
    List<Fragment> fragments = new ArrayList<>();
    for (long at = 0; at < bytes.byteSize(); at += sizeAt(bytes, at)) {
      Objects.checkFromIndexSize(at, sizeAt(bytes, at), bytes.byteSize());
      int[] chainEnds = new int[bytes.get(INT, at + CHAINS)];
      double[] coordinates = new double[bytes.get(INT, at + ORDINATES)];
      long coordinatesAt = at + size(chainEnds.length, 0);
      MemorySegment.copy(bytes, INT, at + HEADER_BYTES, chainEnds, 0, chainEnds.length);
      MemorySegment.copy(bytes, DOUBLE, coordinatesAt, coordinates, 0, coordinates.length);
      int flags = bytes.get(JAVA_BYTE, at + FLAGS);
      fragments.add(
          new Fragment(cellAt(bytes, at), flags / 2, flags % 2 == 1, coordinates, chainEnds));
    }
    return fragments;
  }

  /** Whether the cell of any fragment meets the ranges. */
  public static boolean reach(MemorySegment bytes, KeyRanges ranges) {
    for (long at = 0; at < bytes.byteSize(); at += sizeAt(bytes, at)) {
      if (ranges.intersects(cellAt(bytes, at))) {
        return true;
      }
    }
    return false;
  }

  /** From several copies of one giant, each fragment that meets the ranges: once, in key order. */
  public static List<MemorySegment> within(List<MemorySegment> copies, KeyRanges ranges) {
    TreeMap<Long, MemorySegment> kept = new TreeMap<>();
    for (MemorySegment bytes : copies) {
      for (long at = 0; at < bytes.byteSize(); at += sizeAt(bytes, at)) {
        Cell cell = cellAt(bytes, at);
        if (ranges.intersects(cell)) {
          kept.put(cell.firstKey(), bytes.asSlice(at, sizeAt(bytes, at)));
        }
      }
    }
    return List.copyOf(kept.values());
  }

  static Cell cellAt(MemorySegment bytes, long at) {
    return new Cell(bytes.get(JAVA_BYTE, at + LEVEL), bytes.get(LONG, at));
  }

  static long sizeAt(MemorySegment bytes, long at) {
    return size(
        Integer.toUnsignedLong(bytes.get(INT, at + CHAINS)),
        Integer.toUnsignedLong(bytes.get(INT, at + ORDINATES)));
  }

  private static long size(long chains, long ordinates) {
    return HEADER_BYTES + Integer.BYTES * chains + Double.BYTES * ordinates;
  }
}

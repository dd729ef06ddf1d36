package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;

/**
 * Range coalescing: collects keys into a few ranges that hold them all, by closing the narrowest
 * gaps.
 */
public final class FootprintBuilder {
  /** Every part's footprint is in the catalog, and travels with tasks. */
  private static final int MAX_RANGES = 8;

  /** While it is collected it is finer, since it also tells who has rows for whom. */
  private static final int MAX_FINE_RANGES = 64;

  private static final int MAX_PENDING = 1024;

  /** So many keys in their order, as stored rows come, are added without a search for each. */
  private static final int LEAST_SORTED = 256;

  private final List<Cell> pending = new ArrayList<>();
  private final LongArrayList pendingKeys = new LongArrayList();
  private KeyRanges ranges = KeyRanges.NONE;

  FootprintBuilder() {}

  /** A few ranges that include these. */
  public static KeyRanges around(KeyRanges keys) {
    return keys.coarsen(MAX_RANGES);
  }

  /** Whether {@link #add(Presence)} needs any of these keys for the row. */
  static boolean addsAny(Presence presence, KeyRanges keys) {
    return switch (presence.form()) {
      case PLACELESS, POINT, GIANT -> presence.isIn(keys);
      case ORDINARY -> Cell.covering(presence.box(), 0).stream().anyMatch(keys::intersects);
    };
  }

  void add(Presence presence) {
    switch (presence.form()) {
      case PLACELESS, POINT -> add(presence.homeKey());
      case ORDINARY -> add(presence.box());
      case GIANT -> presence.fragments().forEach(fragment -> add(fragment.cell()));
    }
  }

  /** Most keys are in the ranges already, so the search that shows it has no branches. */
  void addAll(long[] keys) {
    if (keys.length >= LEAST_SORTED && ascend(keys)) {
      ranges = ranges.union(ofSorted(keys, keys.length)).coarsen(MAX_FINE_RANGES);
      return;
    }
    long[] bounds = paddedBounds();
    for (long key : keys) {
      int below = 0;
      for (int step = bounds.length / 2; step > 0; step /= 2) {
        below += step & (int) ((bounds[below + step - 1] - key - 1) >> (Long.SIZE - 1));
      }
      if (below % 2 == 0) {
        add(key);
      }
    }
  }

  private static boolean ascend(long[] keys) {
    for (int at = 1; at < keys.length; at++) {
      if (keys[at] < keys[at - 1]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the bounds, and then greater ones than any key, up to a power of two. */
  private long[] paddedBounds() {
    long[] bounds = ranges.bounds();
    long[] padded = Arrays.copyOf(bounds, 2 * Integer.highestOneBit(bounds.length + 1));
    Arrays.fill(padded, bounds.length, padded.length, Long.MAX_VALUE);
    return padded;
  }

  void add(long key) {
    if (!ranges.contains(key)) {
      pendingKeys.add(key);
      if (pendingKeys.size() >= MAX_PENDING) {
        absorbPending();
      }
    }
  }

  private void add(Box box) {
    if (!ranges.contains(Cell.around(box))) {
      Cell.covering(box, 0).forEach(this::add);
    }
  }

  private void add(Cell cell) {
    if (!ranges.contains(cell)) {
      pending.add(cell);
      if (pending.size() >= MAX_PENDING) {
        absorbPending();
      }
    }
  }

  KeyRanges ranges() {
    absorbPending();
    return ranges;
  }

  private void absorbPending() {
    Arrays.sort(pendingKeys.elements(), 0, pendingKeys.size());
    KeyRanges ofKeys = ofSorted(pendingKeys.elements(), pendingKeys.size());
    ranges = ranges.union(KeyRanges.of(pending)).union(ofKeys).coarsen(MAX_FINE_RANGES);
    pending.clear();
    pendingKeys.clear();
  }

  /** Closes at once the gaps that are too narrow to be kept, as nearly all are in sorted input. */
  private KeyRanges ofSorted(long[] keys, int count) {
    long narrowest = ranges.size() < MAX_FINE_RANGES ? 1 : Long.MAX_VALUE;
    for (int range = 1; range < ranges.size(); range++) {
      narrowest = Math.min(narrowest, ranges.firstKey(range) - ranges.endKey(range - 1));
    }
    LongArrayList bounds = new LongArrayList();
    for (int first = 0, last = 0; first < count; first = ++last) {
      while (last + 1 < count && keys[last + 1] - keys[last] <= narrowest) {
        last++;
      }
      bounds.add(keys[first]);
      bounds.add(keys[last] + 1);
    }
    return new KeyRanges(bounds.toLongArray());
  }
}

package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A range set: a set of keys, and so a region of space, whatever the tiling.
 *
 * @param bounds strictly increasing: the first key of a range, the key after it, and so on
 */
public record KeyRanges(long[] bounds) {
  public static final KeyRanges NONE = new KeyRanges(new long[0]);
  public static final KeyRanges ALL = of(Cell.ROOT);

  /** The bits of a truth table, which says which keys of two sets an operation keeps. */
  private static final int ONLY_RIGHT = 1 << 1;

  private static final int ONLY_LEFT = 1 << 2;
  private static final int BOTH = 1 << 3;

  public KeyRanges {
    for (int i = 1; i < bounds.length; i++) {
      if (bounds[i - 1] >= bounds[i]) {
        throw new IllegalArgumentException("bounds out of order at " + i);
      }
    }
    if (bounds.length % 2 != 0) {
      throw new IllegalArgumentException("a range has no end");
    }
  }

  public static KeyRanges of(long firstKey, long endKey) {
    return firstKey >= endKey ? NONE : new KeyRanges(new long[] {firstKey, endKey});
  }

  public static KeyRanges of(Cell cell) {
    return of(cell.firstKey(), cell.endKey());
  }

  /** The union of cells, which may overlap and come in any order. */
  public static KeyRanges of(Collection<Cell> cells) {
    List<Cell> sorted = new ArrayList<>(cells);
    sorted.sort(Comparator.comparingLong(Cell::firstKey));
    LongArrayList bounds = new LongArrayList();
    for (Cell cell : sorted) {
      if (!bounds.isEmpty() && cell.firstKey() <= bounds.topLong()) {
        bounds.add(Math.max(bounds.popLong(), cell.endKey()));
      } else {
        bounds.add(cell.firstKey());
        bounds.add(cell.endKey());
      }
    }
    return new KeyRanges(bounds.toLongArray());
  }

  public int size() {
    return bounds.length / 2;
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public long firstKey(int range) {
    return bounds[2 * range];
  }

  public long endKey(int range) {
    return bounds[2 * range + 1];
  }

  public boolean contains(long key) {
    return boundsUpTo(key) % 2 == 1;
  }

  public boolean contains(Cell cell) {
    return contains(cell.firstKey(), cell.endKey());
  }

  public boolean contains(KeyRanges other) {
    if (equals(other)) {
      return true;
    }
    for (int range = 0; range < other.size(); range++) {
      if (!contains(other.firstKey(range), other.endKey(range))) {
        return false;
      }
    }
    return true;
  }

  private boolean contains(long firstKey, long endKey) {
    int next = boundsUpTo(firstKey);
    return next % 2 == 1 && bounds[next] >= endKey;
  }

  public boolean intersects(Cell cell) {
    return intersects(cell.firstKey(), cell.endKey());
  }

  public boolean intersects(KeyRanges other) {
    if (other.size() > size()) {
      return other.intersects(this);
    }
    for (int range = 0; range < other.size(); range++) {
      if (intersects(other.firstKey(range), other.endKey(range))) {
        return true;
      }
    }
    return false;
  }

  private boolean intersects(long firstKey, long endKey) {
    int next = boundsUpTo(firstKey);
    return next % 2 == 1 || (next < bounds.length && bounds[next] < endKey);
  }

  /** Whether any point of the box, in any slice, has its key here. Exact. */
  public boolean intersects(Box box) {
    return reaches(box, true);
  }

  /** Whether every point of the box, in every slice, has its key here. Exact. */
  public boolean contains(Box box) {
    return !reaches(box, false);
  }

  private boolean reaches(Box box, boolean inside) {
    for (Cell cell : Cell.covering(box, 0)) {
      if (reaches(cell, box, inside)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the box touches a key of the cell that is inside (or outside) these ranges. */
  private boolean reaches(Cell cell, Box box, boolean inside) {
    boolean some = inside ? intersects(cell) : !contains(cell);
    if (!some || !cell.box().intersects(box)) {
      return false;
    }
    boolean all = inside ? contains(cell) : !intersects(cell);
    if (all || cell.level() == Grid.SPATIAL_LEVELS) {
      return true;
    }
    for (int quarter = 0; quarter < 4; quarter++) {
      if (reaches(cell.child(quarter), box, inside)) {
        return true;
      }
    }
    return false;
  }

  private int boundsUpTo(long key) {
    int found = Arrays.binarySearch(bounds, key);
    return found >= 0 ? found + 1 : -found - 1;
  }

  public KeyRanges union(KeyRanges other) {
    return combine(other, ONLY_LEFT | ONLY_RIGHT | BOTH);
  }

  public KeyRanges intersection(KeyRanges other) {
    return combine(other, BOTH);
  }

  public KeyRanges minus(KeyRanges other) {
    return combine(other, ONLY_LEFT);
  }

  /** Merges the bounds with no branch on them, since each task combines hundreds. */
  private KeyRanges combine(KeyRanges other, int kept) {
    if (other.isEmpty() || equals(other)) {
      return (kept & (other.isEmpty() ? ONLY_LEFT : BOTH)) != 0 ? this : NONE;
    }
    long[] theirs = other.bounds;
    long[] result = new long[bounds.length + theirs.length];
    int size = 0;
    int left = 0;
    int right = 0;
    while (left < bounds.length && right < theirs.length) {
      long key = Math.min(bounds[left], theirs[right]);
      left += bounds[left] == key ? 1 : 0;
      right += theirs[right] == key ? 1 : 0;
      result[size] = key;
      size += ((kept >>> (2 * (left & 1) + (right & 1))) ^ size) & 1;
    }
    int lefts = (kept & ONLY_LEFT) == 0 ? 0 : bounds.length - left;
    int rights = (kept & ONLY_RIGHT) == 0 ? 0 : theirs.length - right;
    System.arraycopy(bounds, left, result, size, lefts);
    System.arraycopy(theirs, right, result, size, rights);
    size += lefts + rights;
    if (Arrays.equals(result, 0, size, bounds, 0, bounds.length)) {
      return this;
    }
    return size == 0 ? NONE : new KeyRanges(Arrays.copyOf(result, size));
  }

  /** With all the other slices of each place that has any here. */
  public KeyRanges inAllSlices() {
    long slices = (1L << Grid.SLICE_BITS) - 1;
    LongArrayList whole = new LongArrayList();
    for (int range = 0; range < size(); range++) {
      long first = firstKey(range) & ~slices;
      if (!whole.isEmpty() && first <= whole.topLong()) {
        whole.popLong();
      } else {
        whole.add(first);
      }
      whole.add((endKey(range) + slices) & ~slices);
    }
    return new KeyRanges(whole.toLongArray());
  }

  /** A superset of at most this many ranges, made by filling the narrowest gaps. */
  public KeyRanges coarsen(int mostRanges) {
    if (size() <= mostRanges) {
      return this;
    }
    long[] gaps = new long[size() - 1];
    Arrays.setAll(gaps, range -> firstKey(range + 1) - endKey(range));
    Arrays.sort(gaps);
    long widestFilled = gaps[gaps.length - mostRanges];
    LongArrayList kept = LongArrayList.of(firstKey(0));
    for (int range = 1; range < size(); range++) {
      if (firstKey(range) - endKey(range - 1) > widestFilled) {
        kept.add(endKey(range - 1));
        kept.add(firstKey(range));
      }
    }
    kept.add(endKey(size() - 1));
    return new KeyRanges(kept.toLongArray());
  }

  /** The fewest cells whose union is exactly these ranges, in key order. */
  public List<Cell> cells() {
    List<Cell> cells = new ArrayList<>();
    collect(Cell.ROOT, cells);
    return cells;
  }

  private void collect(Cell cell, List<Cell> cells) {
    if (contains(cell)) {
      cells.add(cell);
    } else if (intersects(cell)) {
      cell.children().forEach(child -> collect(child, cells));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyRanges ranges && Arrays.equals(bounds, ranges.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return cells().toString();
  }
}

package org.geoquilt.storage.write;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;

/**
 * Range coalescing: collects keys into a few ranges that hold them all, by closing the narrowest
 * gaps.
 */
public final class FootprintBuilder {
  /** Every part's footprint is in the catalog, and travels with tasks. */
  private static final int MAX_RANGES = 8;

  private static final int MAX_PENDING = 1024;

  private final List<Cell> pending = new ArrayList<>();
  private KeyRanges ranges = KeyRanges.NONE;

  FootprintBuilder() {}

  /** A few ranges that include these. */
  public static KeyRanges around(KeyRanges keys) {
    return keys.coarsen(MAX_RANGES);
  }

  void add(Presence presence) {
    switch (presence.form()) {
      case PLACELESS, POINT -> add(presence.homeKey());
      case ORDINARY -> add(presence.box());
      case GIANT -> presence.fragments().forEach(fragment -> add(fragment.cell()));
    }
  }

  private void add(long key) {
    if (!ranges.contains(key)) {
      add(new Cell(Grid.LEVELS, key));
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
    ranges = around(ranges.union(KeyRanges.of(pending)));
    pending.clear();
  }
}

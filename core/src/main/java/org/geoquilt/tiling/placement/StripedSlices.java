package org.geoquilt.tiling.placement;

import java.util.BitSet;
import org.geoquilt.geometry.Cell;
import org.geoquilt.tiling.Layout;

/**
 * Striping: the slices of the coordinates that are so hot that every worker reads an equal part of
 * them, whatever else it reads. Then it does not matter how many matches such a coordinate has.
 */
final class StripedSlices {
  /** Of all the weight. */
  private static final double LEAST_SHARE = 0.125;

  /** With fewer slices for each worker, the parts could not be about equal. */
  private static final int LEAST_PER_WORKER = 2;

  private final Layout layout;
  private final int workers;
  private final BitSet slices = new BitSet();

  StripedSlices(Layout layout, int workers) {
    this.layout = layout;
    this.workers = workers;
    HotCoordinates.hot(layout, LEAST_SHARE * layout.weight()).stream()
        .filter(hot -> hot.end() - hot.first() >= LEAST_PER_WORKER * workers)
        .forEach(hot -> slices.set(hot.first(), hot.end()));
  }

  boolean contains(int tile) {
    return slices.get(tile);
  }

  /** The same readers, but for the slices that are more than their reader's part. */
  int[] evened(int[] readers) {
    long part = slices.stream().mapToLong(this::keys).sum() / workers;
    long[] held = new long[workers];
    BitSet surplus = new BitSet();
    for (int slice : slices.stream().toArray()) {
      surplus.set(slice, held[readers[slice]] + keys(slice) > part);
      held[readers[slice]] += surplus.get(slice) ? 0 : keys(slice);
    }
    int[] evened = readers.clone();
    for (int slice : surplus.stream().toArray()) {
      for (int worker = 0; worker < workers; worker++) {
        evened[slice] = held[worker] < held[evened[slice]] ? worker : evened[slice];
      }
      held[evened[slice]] += keys(slice);
    }
    return evened;
  }

  /** Rows fall evenly on a coordinate's keys, so this is a better measure than a sampled weight. */
  private long keys(int slice) {
    Cell cell = layout.tiles().get(slice).cell();
    return cell.endKey() - cell.firstKey();
  }
}

package org.geoquilt.join.exchange;

import java.util.List;
import java.util.Set;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.BoxCover;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.SpatialExchange;

/**
 * The pages of one worker's shuffle file for some ranges, in key order.
 *
 * @param srids of the shapes that have a place
 */
record PageDirectory(String worker, KeyRanges ranges, List<Entry> pages, Set<Integer> srids) {
  static final RecordCodec<PageDirectory> CODEC = RecordCodec.of(PageDirectory.class);

  /**
   * One page: the file's rows from one key up to, and without, another, all of one section.
   *
   * @param bytes that they take of the heap
   * @param cover of what they reach
   */
  record Entry(long firstKey, long endKey, long bytes, BoxCover cover) {
    Section section() {
      return Section.of(firstKey);
    }

    KeyRanges keys() {
      return KeyRanges.of(firstKey, endKey);
    }
  }

  /** A giant's fragments add nothing to the cover of the whole. */
  SpatialExchange.Kept summary() {
    List<Box> boxes =
        pages.stream()
            .filter(page -> page.section() != Section.FRAGMENTS)
            .flatMap(page -> page.cover().boxes().stream())
            .toList();
    return new SpatialExchange.Kept(worker, ranges, BoxCover.of(boxes), srids);
  }
}

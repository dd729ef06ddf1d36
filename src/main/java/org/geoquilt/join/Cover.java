package org.geoquilt.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.BoxTree;
import org.geoquilt.geometry.Form;
import org.geoquilt.geometry.KeyRanges;

/**
 * Tells which groups of a scan's rows may have a partner by one link, before any of them is read.
 * Where a join index has been built it knows exactly. Elsewhere the partners' boxes decide.
 */
final class Cover {
  private static final int BLOCKS_A_WORD = Long.SIZE / Touched.GROUPS;

  private final OpenLink link;
  private final KeyRanges ranges;
  private final List<Near> layers;

  /** For rows in these ranges. */
  Cover(OpenLink link, KeyRanges ranges) {
    this.link = link;
    this.ranges = ranges;
    layers = link.partners().stream().map(Near::new).toList();
    if (link.stored != null && !link.stored.links().isEmpty()) {
      // All at once, so that a branch asks each neighbour once and its dead rows are known.
      layers.forEach(Near::rows);
    }
  }

  /** Clears most of the groups of a piece's rows that have no partner, and no other. */
  void narrow(PieceScan piece, BitSet groups) {
    List<JoinIndex.Lookup> indexes = link.pointIndexes(piece.geometry(new int[0]));
    BitSet missed = (BitSet) groups.clone();
    for (int layer = 0; layer < layers.size(); layer++) {
      Near near = layers.get(layer);
      BitSet unindexed = (BitSet) missed.clone();
      if (indexes != null) {
        near.lookUp(indexes.get(layer).index(), missed, unindexed);
      }
      missed.andNot(near.meeting(SegmentIndex.of(piece.segment).runs, unindexed));
    }
    groups.andNot(missed);
  }

  /** The rows of one layer that are near the ranges and have output. */
  private final class Near {
    private final PartnerLayer partner;
    private int[] rows;
    private List<BoxTree> boxes;

    Near(PartnerLayer partner) {
      this.partner = partner;
    }

    int[] rows() {
      if (rows == null) {
        rows =
            partner.resolve(
                partner.layer() instanceof SegmentLayer segment
                    ? segment.near(ranges.intersection(segment.piece.ranges))
                    : partner.layer().search(ranges::intersects));
      }
      return rows;
    }

    /**
     * Takes the indexed groups out of the second set, and those with a partner out of the first.
     */
    void lookUp(JoinIndex index, BitSet missed, BitSet unindexed) {
      long[] touched = new long[Math.ceilDiv(missed.length(), Long.SIZE)];
      for (int group = missed.nextSetBit(0); group >= 0; ) {
        int block = group / Touched.GROUPS;
        int end = (block + 1) * Touched.GROUPS;
        Touched known = index.touched(block);
        if (known != null) {
          long live = Integer.toUnsignedLong(known.byLive((SegmentLayer) partner.layer()));
          touched[block / BLOCKS_A_WORD] |= live << (block % BLOCKS_A_WORD * Touched.GROUPS);
          unindexed.clear(group, end);
        }
        group = missed.nextSetBit(end);
      }
      missed.andNot(BitSet.valueOf(touched));
    }

    BitSet meeting(BoxTree runs, BitSet groups) {
      if (!groups.isEmpty()) {
        BitSet far = (BitSet) groups.clone();
        boxes().forEach(some -> runs.clearGroupsMeeting(some, far));
        groups.andNot(far);
      }
      return groups;
    }

    /** A giant has a tree of its own. */
    private List<BoxTree> boxes() {
      if (boxes == null) {
        Layer layer = partner.layer();
        List<Box> ordinary = new ArrayList<>();
        boxes = new ArrayList<>();
        for (int row : rows()) {
          if (layer.form(row) == Form.GIANT) {
            boxes.add(layer.shape(row).boxes());
          } else {
            ordinary.add(layer.reach(row));
          }
        }
        boxes.add(BoxTree.over(ordinary.toArray(Box[]::new)));
      }
      return boxes;
    }
  }
}

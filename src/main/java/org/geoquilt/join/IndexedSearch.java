package org.geoquilt.join;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.Batch;
import org.geoquilt.data.Rows;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Form;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.ShapeSearch.Witnessed;
import org.geoquilt.storage.Segment;

/**
 * Looks up, in {@link JoinIndex}es, the partners of stored probes that reach nothing but what is
 * held here: points, and ordinary shapes away from the border. No geometry is read.
 */
final class IndexedSearch {
  /** Probes [from, to) are in the block that starts at this row. */
  private record Run(int from, int to, int firstRow, Contacts[] byLayer) {}

  private final OpenLink link;
  private final StoredColumn probes;
  private final List<PartnerLayer> partners;
  private final List<Run> runs = new ArrayList<>();
  private final IntArrayList left = new IntArrayList();
  private final Set<Witnessed> witnessed = new HashSet<>();

  /** For a stored partner that has only shapes. */
  IndexedSearch(OpenLink link, StoredColumn probes, List<JoinIndex.Lookup> indexes) {
    this.link = link;
    this.probes = probes;
    partners = link.partners();

    int shift = indexes.isEmpty() ? 0 : indexes.getFirst().index().blockShift;
    int[] rows = probes.rows;
    for (int from = 0, to; from < rows.length && !indexes.isEmpty(); from = to) {
      int block = rows[from] >> shift;
      to = from + 1;
      while (to < rows.length && rows[to] >> shift == block) {
        to++;
      }
      Contacts[] contacts = block < 0 ? null : lookUp(indexes, block, to - from);
      if (contacts == null) {
        left.addElements(left.size(), Rows.range(from, to));
      } else {
        runs.add(new Run(from, to, block << shift, contacts));
      }
    }
  }

  private static Contacts[] lookUp(List<JoinIndex.Lookup> indexes, int block, int wanted) {
    Contacts[] contacts = new Contacts[indexes.size()];
    boolean complete = true;
    for (int layer = 0; layer < contacts.length; layer++) {

      contacts[layer] = indexes.get(layer).block(block, wanted);
      complete &= contacts[layer] != null;
    }
    return complete ? contacts : null;
  }

  /** The positions of the probes that are not indexed, and so must be tested. */
  int[] unindexed() {
    return left.toIntArray();
  }

  Iterator<Found> find() {
    return Iterators.concat(
        Iterators.transform(IntStream.range(0, partners.size()).iterator(), this::find));
  }

  private Iterator<Found> find(int layer) {
    Iterator<Run> remaining =
        runs.stream().filter(run -> !run.byLayer[layer].isEmpty()).toList().iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return remaining.hasNext();
      }

      @Override
      public Found next() {
        PairList pairs = link.scratch();
        while (remaining.hasNext() && pairs.size() < 2 * Batch.TARGET_ROWS) {
          Run run = remaining.next();
          run.byLayer[layer].addPairs(
              probes.rows,
              run.from,
              run.to,
              run.firstRow,
              (SegmentLayer) partners.get(layer).layer(),
              pairs);
        }
        return finish(pairs, partners.get(layer));
      }
    };
  }

  private Found finish(PairList pairs, PartnerLayer partner) {
    SegmentLayer layer = (SegmentLayer) partner.layer();

    Found found = pairs.drain(partner);
    if (layer.piece.isAllOfItsPart) {
      return found;
    }
    return probes.segment.onlyPoints()
        ? PointSearch.keepOwn(probes, found)
        : found.keep(pair -> isOwn(layer, found.probes()[pair], found.rows()[pair]));
  }

  /** A shape may be in several segments here, and only one of them reports each pair. */
  private boolean isOwn(SegmentLayer layer, int probe, int row) {
    if (layer.form(row) == Form.GIANT) {
      return witnessed.add(new Witnessed(probe, layer.piece.segment.rowId(row)));
    }
    Box box = SegmentIndex.box(probes.segment, probes.rows[probe]);
    return layer.piece.ranges.contains(ShapeSearch.referenceKey(box, layer.reach(row)));
  }

  /** The positions of the ordinary shapes whose boxes lie wholly in the region. */
  static int[] interior(StoredColumn probes, KeyRanges region) {
    Segment segment = probes.segment;
    SegmentIndex index = SegmentIndex.of(segment);
    IntArrayList inside = new IntArrayList(probes.size());
    int run = -1;
    boolean runInside = false;
    for (int probe = 0; probe < probes.size(); probe++) {
      int row = probes.rows[probe];
      if (row / Segment.RUN_ROWS != run) {
        run = row / Segment.RUN_ROWS;
        runInside = region.contains(index.runs.leaf(run));
      }
      if (segment.form(row) == Form.ORDINARY
          && (runInside || region.contains(SegmentIndex.box(segment, row)))) {
        inside.add(probe);
      }
    }
    return inside.toIntArray();
  }
}

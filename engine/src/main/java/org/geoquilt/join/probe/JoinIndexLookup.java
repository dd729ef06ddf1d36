package org.geoquilt.join.probe;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.ShapeSearch.Witnessed;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * Looks up, in {@link JoinIndex}es, the partners of stored probes that reach nothing but what is
 * held here: points, and ordinary shapes away from the border. No geometry is read.
 */
public final class JoinIndexLookup {
  /** Probes [from, to) are in the block that starts at this row. */
  private record Run(int from, int to, int firstRow, JoinIndexBlock[] byLayer) {}

  private final PairList scratch;
  private final StoredColumn probes;
  private final List<SideIndex> partners;
  private final List<Run> runs = new ArrayList<>();
  private final IntArrayList left = new IntArrayList();
  private final Set<Witnessed> witnessed = new HashSet<>();

  /**
   * For an indexed side that has only shapes.
   *
   * @param scratch an empty list, which is empty again between any two calls
   */
  public JoinIndexLookup(
      List<SideIndex> partners,
      StoredColumn probes,
      List<JoinIndex.Lookup> indexes,
      PairList scratch) {
    this.scratch = scratch;
    this.probes = probes;
    this.partners = partners;

    int shift = indexes.isEmpty() ? 0 : indexes.getFirst().index().blockShift;
    int[] rows = probes.rows;
    for (int from = 0, to; from < rows.length && !indexes.isEmpty(); from = to) {
      int block = rows[from] >> shift;
      to = from + 1;
      while (to < rows.length && rows[to] >> shift == block) {
        to++;
      }
      JoinIndexBlock[] contacts = block < 0 ? null : lookUp(indexes, block, to - from);
      if (contacts == null) {
        left.addElements(left.size(), RowNumbers.range(from, to));
      } else {
        runs.add(new Run(from, to, block << shift, contacts));
      }
    }
  }

  private static JoinIndexBlock[] lookUp(List<JoinIndex.Lookup> indexes, int block, int wanted) {
    JoinIndexBlock[] contacts = new JoinIndexBlock[indexes.size()];
    boolean complete = true;
    for (int layer = 0; layer < contacts.length; layer++) {

      contacts[layer] = indexes.get(layer).block(block, wanted);
      complete &= contacts[layer] != null;
    }
    return complete ? contacts : null;
  }

  /** The positions of the probes that are not indexed, and so must be tested. */
  public int[] unindexed() {
    return left.toIntArray();
  }

  public Iterator<Matches> find() {
    return Iterators.concat(
        Iterators.transform(IntStream.range(0, partners.size()).iterator(), this::find));
  }

  private Iterator<Matches> find(int layer) {
    Iterator<Run> remaining =
        runs.stream().filter(run -> !run.byLayer[layer].isEmpty()).toList().iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return remaining.hasNext();
      }

      @Override
      public Matches next() {
        PairList pairs = scratch;
        while (remaining.hasNext() && pairs.size() < 2 * Batch.TARGET_ROWS) {
          Run run = remaining.next();
          run.byLayer[layer].addPairs(
              probes.rows,
              run.from,
              run.to,
              run.firstRow,
              ((FilteredSegmentIndex) partners.get(layer).layer()).live,
              pairs);
        }
        return finish(pairs, partners.get(layer));
      }
    };
  }

  private Matches finish(PairList pairs, SideIndex partner) {
    FilteredSegmentIndex layer = (FilteredSegmentIndex) partner.layer();

    Matches found = Matches.drain(pairs, partner);
    if (layer.piece.isAllOfItsPart) {
      return found;
    }
    return probes.segment.onlyPoints()
        ? PointSearch.keepOwn(probes, found)
        : found.keep(pair -> isOwn(layer, found.probes()[pair], found.rows()[pair]));
  }

  /** A shape may be in several segments here, and only one of them reports each pair. */
  private boolean isOwn(FilteredSegmentIndex layer, int probe, int row) {
    if (layer.form(row) == SpatialForm.GIANT) {
      return witnessed.add(new Witnessed(probe, layer.piece.segment.rowId(row)));
    }
    Box box = SegmentIndex.box(probes.segment, probes.rows[probe]);
    return layer.piece.ranges.contains(ShapeSearch.referenceKey(box, layer.reach(row)));
  }

  /** The positions of the ordinary shapes whose boxes lie wholly in the region. */
  public static int[] interior(StoredColumn probes, KeyRanges region) {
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
      if (segment.form(row) == SpatialForm.ORDINARY
          && (runInside || region.contains(SegmentIndex.box(segment, row)))) {
        inside.add(probe);
      }
    }
    return inside.toIntArray();
  }
}

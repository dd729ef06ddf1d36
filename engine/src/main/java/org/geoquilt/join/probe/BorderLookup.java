package org.geoquilt.join.probe;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.index.PairList;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * Answers a {@link ShapeSearch} from join indexes, for stored shapes that reach beyond its region.
 * It serves both the worker that has such a shape and those that it asks. A giant is looked up in
 * every segment that holds some of its fragments. For one task.
 */
public final class BorderLookup {
  /** Searching with a giant costs about as much as with so many ordinary shapes. */
  private static final int SHAPES_A_GIANT = 128;

  private final JoinEdge edge;
  private final JoinIndexes indexes;

  /**
   * A giant probes from each segment that has it. Its entry is empty if some block is not built.
   */
  private final Map<Giant, Optional<List<SideRows>>> known = new HashMap<>();

  private record Giant(StoredTable table, long home, long rowId, KeyRanges region) {}

  private record SideRows(SideIndex side, int[] rows) {}

  public BorderLookup(JoinEdge edge, JoinIndexes indexes) {
    this.edge = edge;
    this.indexes = indexes;
  }

  /** Tells the search which of the side's shapes its probes match, where the indexes know that. */
  public void assist(ShapeSearch search) {
    StoredColumn probes = search.probes.stored;
    if (probes != null
        && !probes.segment.onlyPoints()
        && JoinIndexes.decide(edge, search.source, probes.segment)) {
      lookUpOrdinary(search, probes);
      lookUpGiants(search, probes);
    }
  }

  private void lookUpOrdinary(ShapeSearch search, StoredColumn probes) {
    int[] ordinary =
        IntStream.range(0, probes.size())
            .filter(
                probe -> search.probes.form(probe) != SpatialForm.GIANT && !search.isSettled(probe))
            .toArray();
    if (ordinary.length == 0) {
      return;
    }
    JoinIndexLookup lookup =
        new JoinIndexLookup(probes.take(ordinary), sidesOf(probes, search), new PairList());
    int[] unindexed = lookup.unindexed();
    for (int position = 0; position < ordinary.length; position++) {
      if (Arrays.binarySearch(unindexed, position) < 0) {
        search.skipShapesFor(ordinary[position]);
      }
    }
    lookup
        .find()
        .forEachRemaining(
            found ->
                search.addKnown(
                    new Matches(
                        found.side(), RowNumbers.take(ordinary, found.probes()), found.rows())));
  }

  private List<IndexedSplit> sidesOf(StoredColumn probes, ShapeSearch search) {
    List<IndexedSplit> sides = new ArrayList<>(indexes.of(probes, search.source));
    sides.removeIf(side -> side.shapes().scan.segment.onlyPoints() || !search.needs(side.side()));
    return sides;
  }

  private void lookUpGiants(ShapeSearch search, StoredColumn probes) {
    IdentityHashMap<SideIndex, PairList> found = new IdentityHashMap<>(4);
    for (int probe = 0; probe < probes.size(); probe++) {
      if (search.probes.form(probe) != SpatialForm.GIANT || search.isSettled(probe)) {
        continue;
      }
      int row = probes.rows[probe];
      Giant giant =
          new Giant(
              probes.table, probes.segment.homeKey(row), probes.segment.rowId(row), search.region);
      Optional<List<SideRows>> matches = known.computeIfAbsent(giant, _ -> lookUp(giant, search));
      if (matches.isPresent()) {
        search.skipShapesFor(probe);
        for (SideRows some : matches.get()) {
          PairList pairs = found.computeIfAbsent(some.side, _ -> new PairList());
          for (int match : some.rows) {
            pairs.add(probe, match);
          }
        }
      }
    }
    for (SideIndex side : search.source.indexes()) {
      if (found.containsKey(side)) {
        search.addKnown(Matches.drain(found.get(side), side));
      }
    }
  }

  private Optional<List<SideRows>> lookUp(Giant giant, ShapeSearch search) {
    List<SideRows> found = new ArrayList<>();
    LongSet seen = new LongOpenHashSet();
    boolean complete = true;
    for (Split split : giant.table.view.rows()) {
      Segment segment = split.segment();
      int row =
          segment.onlyPoints() || !split.ranges().intersects(search.region)
              ? -1
              : SegmentIndex.find(segment, giant.home, giant.rowId);
      if (row < 0) {
        continue;
      } else if (!JoinIndexes.decide(edge, search.source, segment)) {
        return Optional.empty();
      }
      var probe = new StoredColumn(giant.table, segment, segment.tiledColumn(), new int[] {row});
      for (IndexedSplit side : sidesOf(probe, search)) {
        // Every index is asked even after one has failed, since asking pays towards its block.
        complete &= add(probe, side, seen, found);
      }
    }
    return complete ? Optional.of(found) : Optional.empty();
  }

  /** Adds the matches whose ids have not been seen. Returns false if the block is not built. */
  private static boolean add(
      StoredColumn probe, IndexedSplit side, LongSet seen, List<SideRows> found) {
    int shift = side.lookup().index().blockShift;
    int number = probe.rows[0] >> shift;
    JoinIndexBlock block = side.lookup().block(number, SHAPES_A_GIANT);
    if (block != null && !block.isEmpty()) {
      PairList pairs = new PairList();
      block.addPairs(probe.rows, 0, 1, number << shift, side.shapes().live, pairs);
      IntArrayList rows = IntArrayList.wrap(Arrays.copyOf(pairs.rows, pairs.size));
      rows.removeIf((int row) -> !seen.add(side.shapes().scan.segment.rowId(row)));
      found.add(new SideRows(side.side(), rows.toIntArray()));
    }
    return block != null;
  }
}

package org.geoquilt.join.probe;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.ShapeSearch.Witnessed;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * A join by {@link JoinIndex}: looks up the matches of stored probes that reach nothing but what is
 * held here, namely points and the {@linkplain DerivedData#shapesWithin shapes within} it. No
 * geometry is read.
 */
public final class JoinIndexLookup {
  /** Probes [from, to) are in the block that starts at this row. */
  private record Run(int from, int to, int firstRow, JoinIndexBlock[] bySide) {}

  /** A side's subjoin runs once for each chunk, and the chunks of shapes have few distinct rows. */
  private static final int PAIRS_OF_SHAPES = 1 << 16;

  /** Points are <em>scattered</em> if a block has fewer of them than this, on average. */
  private static final int FEW_POINTS_A_BLOCK = 32;

  /** So many scattered points are looked up together. Their cache lines fit the second level. */
  private static final int SCATTERED_POINTS = 512;

  private final PairList scratch;
  private final StoredColumn probes;
  private final List<IndexedSplit> sides;
  private final List<Run> runs = new ArrayList<>();
  private final IntArrayList unindexed = new IntArrayList();
  private final Set<Witnessed> witnessed = new HashSet<>();

  /**
   * For an indexed side.
   *
   * @param scratch an empty list, which is empty again between any two calls
   */
  public JoinIndexLookup(StoredColumn probes, List<IndexedSplit> sides, PairList scratch) {
    this.scratch = scratch;
    this.probes = probes;
    this.sides = sides;

    int shift = sides.isEmpty() ? 0 : sides.getFirst().lookup().index().blockShift;
    int[] rows = probes.rows;
    for (int from = 0, to; from < rows.length && !sides.isEmpty(); from = to) {
      int block = rows[from] >> shift;
      to = from + 1;
      while (to < rows.length && rows[to] >> shift == block) {
        to++;
      }
      JoinIndexBlock[] blocks = block < 0 ? null : lookUp(block, to - from);
      if (blocks == null) {
        unindexed.addElements(unindexed.size(), RowNumbers.range(from, to));
      } else {
        runs.add(new Run(from, to, block << shift, blocks));
      }
    }
  }

  private JoinIndexBlock[] lookUp(int block, int wanted) {
    JoinIndexBlock[] blocks = new JoinIndexBlock[sides.size()];
    boolean complete = true;
    for (int ordinal = 0; ordinal < blocks.length; ordinal++) {

      blocks[ordinal] = sides.get(ordinal).lookup().block(block, wanted);
      complete &= blocks[ordinal] != null;
    }
    return complete ? blocks : null;
  }

  /** The positions of the probes that are not indexed, and so must be tested. */
  public int[] unindexed() {
    return unindexed.toIntArray();
  }

  public Iterator<Matches> find() {
    boolean areScattered =
        !runs.isEmpty()
            && probes.segment.onlyPoints()
            && sides
                .getFirst()
                .lookup()
                .context()
                .takesFastPath(probes.size() < FEW_POINTS_A_BLOCK * runs.size());
    List<Iterator<Matches>> found = new ArrayList<>();
    for (int ordinal = 0; ordinal < sides.size(); ordinal++) {
      List<Run> matching = new ArrayList<>();
      for (Run run : runs) {
        if (!run.bySide[ordinal].isEmpty()) {
          matching.add(run);
        }
      }
      if (!matching.isEmpty()) {
        found.add(find(ordinal, matching.iterator(), areScattered));
      }
    }
    return found.size() == 1 ? found.getFirst() : Iterators.concat(found.iterator());
  }

  /**
   * For probes that are shapes: the pairs that belong to some keys, by their reference point, or by
   * the probe's home if they have none. So a border that runs through shapes which are held here
   * costs no test of geometry.
   */
  public Iterator<Matches> findOwnedBy(KeyRanges keys) {
    long[] within = probes.table.derived(probes.segment).shapesWithin(keys);
    if (Arrays.stream(probes.rows).allMatch(row -> row < 0 || PairOwners.has(within, row))) {
      return find();
    }
    return Iterators.transform(find(), found -> ownedBy(keys, found, true));
  }

  /** Like {@link #findOwnedBy}, but without the pairs that have no reference point. */
  public Iterator<Matches> findOrdinaryOwnedBy(KeyRanges keys) {
    return Iterators.transform(find(), found -> ownedBy(keys, found, false));
  }

  private Matches ownedBy(KeyRanges keys, Matches found, boolean withOthers) {
    SegmentScan side = found.side().scan();
    if (hasOnlyReferencePoints(found.side()) && keys.contains(side.segment.coverage())) {
      return found;
    }
    PairOwners owners = new PairOwners(probes, side, keys);
    return found.keep(
        pair -> {
          int probe = found.probes()[pair];
          int row = found.rows()[pair];
          return owners.hasReferencePoint(probe, row)
              ? owners.ownsReferencePoint(probe, row)
              : withOthers && keys.contains(probes.segment.homeKey(probes.rows[probe]));
        });
  }

  /**
   * Whether every pair with this side has a reference point, and so lies in its segment's coverage.
   */
  private boolean hasOnlyReferencePoints(SideIndex side) {
    SegmentScan shapes = side.scan();
    return !shapes.segment.onlyPoints()
        && shapes.table.derived(shapes.segment).giants().isEmpty()
        && probes.table.derived(probes.segment).giants().isEmpty();
  }

  private Iterator<Matches> find(int ordinal, Iterator<Run> remaining, boolean areScattered) {
    int chunk = probes.segment.onlyPoints() ? 2 * Batch.TARGET_ROWS : PAIRS_OF_SHAPES;
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return remaining.hasNext();
      }

      @Override
      public Matches next() {
        PairList pairs = scratch;
        while (remaining.hasNext() && pairs.size() < chunk) {
          if (areScattered) {
            addScattered(ordinal, remaining, pairs);
          } else {
            Run run = remaining.next();
            run.bySide[ordinal].addPairs(
                probes.rows,
                run.from,
                run.to,
                run.firstRow,
                sides.get(ordinal).shapes().live,
                pairs);
          }
        }
        return finish(pairs, sides.get(ordinal).side());
      }
    };
  }

  /** Adds the pairs of the next runs, which have about {@link #SCATTERED_POINTS} points. */
  private void addScattered(int ordinal, Iterator<Run> remaining, PairList pairs) {
    List<JoinIndexBlock> blocks = new ArrayList<>();
    IntArrayList positions = new IntArrayList();
    while (remaining.hasNext() && positions.size() < SCATTERED_POINTS) {
      Run run = remaining.next();
      for (int probe = run.from; probe < run.to; probe++) {
        blocks.add(run.bySide[ordinal]);
        positions.add(probe);
      }
    }
    JoinIndexBlock.addScatteredPairs(
        blocks.toArray(JoinIndexBlock[]::new),
        positions.elements(),
        positions.size(),
        probes.rows,
        sides.get(ordinal).shapes().live,
        pairs);
  }

  private Matches finish(PairList pairs, SideIndex side) {
    FilteredSegmentIndex geometries = (FilteredSegmentIndex) side.geometries();

    boolean hasOwnPairs =
        !geometries.scan.segment.onlyPoints() && geometries.scan.speaksForItsCoverage();
    if (hasOwnPairs && !geometries.scan.isAllOfItsPart && !probes.segment.onlyPoints()) {
      dropRepeatedGiants(geometries, pairs);
    }
    Matches found = Matches.drain(pairs, side);
    if (hasOwnPairs || geometries.scan.isAllOfItsPart) {
      return found;
    } else if (geometries.scan.segment.onlyPoints()) {
      return PointSearch.keepAtHome(found);
    }
    if (probes.segment.onlyPoints()) {
      return PointSearch.keepOwn(new PointProbes.Stored(probes), found);
    }
    PairOwners owners = new PairOwners(probes, geometries.scan);
    return found.keep(
        pair -> {
          int probe = found.probes()[pair];
          int row = found.rows()[pair];
          return owners.hasReferencePoint(probe, row)
              ? owners.ownsReferencePoint(probe, row)
              : witnessed.add(new Witnessed(probe, geometries.scan.segment.rowId(row)));
        });
  }

  /** The index has left out every pair whose reference point is another segment's. */
  private void dropRepeatedGiants(FilteredSegmentIndex geometries, PairList pairs) {
    Segment shapes = geometries.scan.segment;
    BitSet giantProbes = probes.table.derived(probes.segment).giants();
    BitSet giantRows = geometries.scan.table.derived(shapes).giants();
    if (giantProbes.isEmpty() && giantRows.isEmpty()) {
      return;
    }
    int kept = 0;
    for (int pair = 0; pair < pairs.size; ) {
      int probe = pairs.probes[pair];
      boolean isGiant = giantProbes.get(probes.rows[probe]);
      for (int end = RowNumbers.runEnd(pairs.probes, pair, pairs.size); pair < end; pair++) {
        int row = pairs.rows[pair];
        if ((!isGiant && !giantRows.get(row))
            || witnessed.add(new Witnessed(probe, shapes.rowId(row)))) {
          pairs.probes[kept] = probe;
          pairs.rows[kept++] = row;
        }
      }
    }
    pairs.size = kept;
  }
}

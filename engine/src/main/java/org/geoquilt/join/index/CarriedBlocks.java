package org.geoquilt.join.index;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.index.RowOrigins.Copy;
import org.geoquilt.operator.key.PairCoder;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * Makes the blocks of a merged segment's join indexes from those of its sources, with no test of
 * geometry. A feed's row is merged about ten times, and so is still joined only once. The merged
 * segment may have an index's probes, its shapes, or both. Only a <em>stray</em> is joined anew: a
 * shape on a border that the merge has drawn through it. For one thread.
 */
final class CarriedBlocks {
  /** As an index's shapes, the sources' rows take 4 bytes each, so more are indexed anew. */
  private static final int MOST_SHAPES = 1 << 22;

  private final Segment merged;
  private final List<Segment> sources;
  private final DerivedDataCache cache;
  private final Runnable checkpoint;
  private final boolean isPossible;
  private final long sourceRows;
  private final RowOrigins origins;
  private final Supplier<Destinations> destinations = Suppliers.memoize(this::findDestinations);

  /**
   * Where the sources' pairs go, if the merged segment has an index's shapes.
   *
   * @param rows for each row of each source, its merged row or else {@link RowOrigins#NONE}
   * @param boxes of the strays
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Destinations(int[][] rows, int[] strays, PackedRTree boxes) {}

  CarriedBlocks(
      Segment merged, List<Segment> sources, DerivedDataCache cache, Runnable checkpoint) {
    this.merged = merged;
    this.sources = sources;
    this.cache = cache;
    this.checkpoint = checkpoint;
    sourceRows = sources.stream().mapToLong(Segment::rows).sum();
    isPossible =
        merged.rows() <= sourceRows
            && Stream.concat(Stream.of(merged), sources.stream())
                .allMatch(
                    each ->
                        each.onlyPoints() == merged.onlyPoints() && each.foreignRows().isEmpty());
    origins = new RowOrigins(merged, sources);
  }

  /**
   * Returns a block of the index of two segments, or null if it has to be built. It builds those
   * blocks of the sources that no query has.
   */
  JoinIndexBlock make(Segment probes, Segment shapes, JoinIndex.Kind kind, int block) {
    if (!isPossible) {
      return null;
    } else if (probes.equals(merged)) {
      return ofMergedProbes(shapes, kind, block);
    } else if (shapes.equals(merged)) {
      return sourceRows > MOST_SHAPES ? null : ofMergedShapes(probes, kind, block);
    } else if (!JoinIndex.mayMeet(probes, shapes)) {
      return JoinIndexBlock.NONE;
    }
    JoinIndex index = JoinIndex.of(probes, shapes, kind, cache);
    JoinIndexBlock pairs = index.ifBuilt(block);
    if (pairs == null) {
      index.rebuild(block, probes, shapes, checkpoint);
    }
    return pairs == null ? index.onHeap(block) : pairs;
  }

  /** Gives each probe the list that it has in its source, and a giant the union of its lists. */
  private JoinIndexBlock ofMergedProbes(Segment shapes, JoinIndex.Kind kind, int block) {
    int shift = JoinIndex.blockShiftOf(merged);
    NewBlock made = new NewBlock(merged, block);
    RowOrigins.Run run = origins.of(block << shift, made.listOfProbe.length);
    Map<Copy, OpenBlock> opened = new HashMap<>();
    Function<Copy, OpenBlock> opener =
        copy ->
            opened.computeIfAbsent(
                new Copy(copy.source(), copy.row() >> shift),
                first ->
                    made.open(
                        first.row(), make(sources.get(copy.source()), shapes, kind, first.row())));
    OpenBlock[] open = new OpenBlock[sources.size()];
    for (int probe = 0, row = run.first(); probe < made.listOfProbe.length; probe++, row++) {
      int source = run.sources()[probe];
      if (source == RowOrigins.NONE) {
        return null;
      } else if (!merged.onlyPoints() && merged.form(row) == SpatialForm.GIANT) {
        IntArrayList matches = matchesOfGiant(row, run.copyOf(row), opener, shapes, kind);
        if (matches == null) {
          return null;
        }
        made.listOfProbe[probe] = (char) made.numberOf(inBuiltOrder(matches));
        continue;
      }
      int number = run.rows()[probe] >> shift;
      if (open[source] == null || open[source].number != number) {
        open[source] = opener.apply(run.copyOf(row));
        if (open[source] == null) {
          return null;
        }
      }
      made.listOfProbe[probe] = open[source].listIn(made, run.rows()[probe] - (number << shift));
    }
    return made.finish();
  }

  /** Returns null if some of them cannot be indexed. */
  private IntArrayList matchesOfGiant(
      int row, Copy known, Function<Copy, OpenBlock> opener, Segment shapes, JoinIndex.Kind kind) {
    IntArrayList matches = new IntArrayList();
    List<Copy> copies = origins.copiesOf(row, known);
    if (copies.isEmpty()) {
      JoinIndexBlock alone = builder(merged, new int[] {row}, shapes, kind).find();
      return alone == null ? null : addMatches(alone, 0, matches);
    }
    for (Copy copy : copies) {
      OpenBlock block = opener.apply(copy);
      if (block == null) {
        return null;
      }
      addMatches(
          block.pairs, copy.row() - (block.number << JoinIndex.blockShiftOf(merged)), matches);
    }
    return matches;
  }

  private JoinIndexBuilder builder(
      Segment probes, int[] rows, Segment shapes, JoinIndex.Kind kind) {
    return new JoinIndexBuilder(probes, rows, shapes, kind, cache, checkpoint);
  }

  private static IntArrayList addMatches(JoinIndexBlock pairs, int probe, IntArrayList rows) {
    int list = pairs.listOf(probe);
    for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
      rows.add(pairs.shape(entry));
    }
    return rows;
  }

  /** Sorts rows as a block that is built has them, and drops those that two sources gave. */
  private static IntArrayList inBuiltOrder(IntArrayList rows) {
    rows.unstableSort(IntComparators.OPPOSITE_COMPARATOR);
    int kept = 0;
    for (int at = 0; at < rows.size(); at++) {
      if (kept == 0 || rows.getInt(at) != rows.getInt(kept - 1)) {
        rows.set(kept++, rows.getInt(at));
      }
    }
    rows.size(kept);
    return rows;
  }

  private Destinations findDestinations() {
    int[][] rows = new int[sources.size()][];
    for (int source = 0; source < rows.length; source++) {
      rows[source] = new int[sources.get(source).rows()];
      Arrays.fill(rows[source], RowOrigins.NONE);
    }
    IntArrayList strays = new IntArrayList();
    for (int first = 0; first < merged.rows(); first += BlockRows.SIZE) {
      checkpoint.run();
      RowOrigins.Run run = origins.of(first, Math.min(BlockRows.SIZE, merged.rows() - first));
      for (int row = first; row < first + run.rows().length; row++) {
        List<Copy> copies = origins.copiesOf(row, run.copyOf(row));
        for (Copy copy : copies) {
          rows[copy.source()][copy.row()] = row;
        }
        if (copies.isEmpty() && merged.form(row) != SpatialForm.PLACELESS) {
          strays.add(row);
        }
      }
    }
    Box[] boxes =
        strays.intStream().mapToObj(row -> SegmentIndex.box(merged, row)).toArray(Box[]::new);
    return new Destinations(rows, strays.toIntArray(), PackedRTree.over(boxes));
  }

  /** Gives each probe the union of its lists with the sources, renumbered, and with the strays. */
  private JoinIndexBlock ofMergedShapes(Segment probes, JoinIndex.Kind kind, int block) {
    Destinations moved = destinations.get();
    NewBlock made = new NewBlock(probes, block);
    List<Share> shares = new ArrayList<>();
    for (int source = 0; source <= sources.size(); source++) {
      boolean isOfStrays = source == sources.size();
      JoinIndexBlock pairs =
          isOfStrays
              ? withStrays(probes, kind, block, made.listOfProbe.length)
              : make(probes, sources.get(source), kind, block);
      if (pairs == null) {
        return null;
      } else if (!pairs.isEmpty()) {
        made.isAllInterior &= pairs.isAllInterior();
        shares.add(new Share(pairs, isOfStrays ? null : moved.rows[source]));
      }
    }
    return shares.isEmpty() ? JoinIndexBlock.NONE : unite(shares, made);
  }

  private JoinIndexBlock withStrays(Segment probes, JoinIndex.Kind kind, int block, int count) {
    Destinations moved = destinations.get();
    int first = block << JoinIndex.blockShiftOf(probes);
    IntArrayList near = new IntArrayList();
    if (moved.strays.length > 0) {
      moved.boxes.search(
          JoinIndex.boundsOf(probes, first, count), at -> near.add(moved.strays[at]));
    }
    return near.isEmpty()
        ? JoinIndexBlock.NONE
        : builder(probes, RowNumbers.range(first, first + count), merged, kind).findAmong(near);
  }

  private static JoinIndexBlock unite(List<Share> shares, NewBlock made) {
    // Probes that have the same list in every share get the same code, and the same new list.
    int[] codes = new int[made.listOfProbe.length];
    Arrays.setAll(codes, shares.getFirst().pairs::listOf);
    int count = shares.getFirst().pairs.lists();
    for (Share share : shares.subList(1, shares.size())) {
      int[] lists = new int[codes.length];
      Arrays.setAll(lists, share.pairs::listOf);
      PairCoder coder = new PairCoder();
      codes = coder.encode(codes, count, lists, share.pairs.lists());
      count = coder.size();
    }
    int[] listOfCode = new int[count];
    for (int probe = 0; probe < codes.length; probe++) {
      if (listOfCode[codes[probe]] == 0) {
        IntArrayList rows = new IntArrayList();
        for (Share share : shares) {
          share.addMatches(probe, rows);
        }
        listOfCode[codes[probe]] = 1 + made.numberOf(inBuiltOrder(rows));
      }
      made.listOfProbe[probe] = (char) (listOfCode[codes[probe]] - 1);
    }
    return made.finish();
  }

  /**
   * A block's pairs with one source of the shapes, and the merged row for each of its rows; null if
   * they are merged rows.
   */
  private record Share(JoinIndexBlock pairs, int[] destinations) {
    void addMatches(int probe, IntArrayList rows) {
      int list = pairs.listOf(probe);
      for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
        int row = destinations == null ? pairs.shape(entry) : destinations[pairs.shape(entry)];
        if (row != RowOrigins.NONE) {
          rows.add(row);
        }
      }
    }
  }

  /** A source's block, and for each of its lists one more than its new number, or 0. */
  private record OpenBlock(int number, JoinIndexBlock pairs, int[] renumbered) {
    char listIn(NewBlock made, int offset) {
      int list = pairs.listOf(offset);
      if (renumbered[list] == 0) {
        renumbered[list] = 1 + made.numberOf(addMatches(pairs, offset, new IntArrayList()));
      }
      return (char) (renumbered[list] - 1);
    }
  }

  /** The block that is being made, with its distinct lists so far. */
  private static final class NewBlock {
    final char[] listOfProbe;
    boolean isAllInterior;
    private final IntArrayList starts = IntArrayList.of(0);
    private final IntArrayList shapes = new IntArrayList();
    private final Object2IntOpenHashMap<IntArrayList> numbers = new Object2IntOpenHashMap<>();

    NewBlock(Segment probes, int block) {
      int shift = JoinIndex.blockShiftOf(probes);
      listOfProbe = new char[Math.min(1 << shift, probes.rows() - (block << shift))];
      numbers.defaultReturnValue(-1);
      isAllInterior = probes.onlyPoints();
    }

    /** Takes in a source's block, unless that is null. */
    OpenBlock open(int number, JoinIndexBlock pairs) {
      isAllInterior &= pairs != null && (pairs.isEmpty() || pairs.isAllInterior());
      return pairs == null ? null : new OpenBlock(number, pairs, new int[pairs.lists()]);
    }

    int numberOf(IntArrayList rows) {
      int known = numbers.putIfAbsent(rows, numbers.size());
      if (known >= 0) {
        return known;
      }
      shapes.addAll(rows);
      starts.add(shapes.size());
      return numbers.size() - 1;
    }

    /** Returns null if it has more pairs than a block that is built may have. */
    JoinIndexBlock finish() {
      long pairs = 0;
      for (char list : listOfProbe) {
        pairs += starts.getInt(list + 1) - starts.getInt(list);
      }
      return pairs > JoinIndexBuilder.MOST_PAIRS
          ? null
          : JoinIndexBlock.of(listOfProbe, starts.toIntArray(), shapes.toIntArray())
              .allInterior(isAllInterior);
    }
  }
}

package org.geoquilt.join.index;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.operator.key.PairCoder;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;

/**
 * Makes the blocks of a merged segment's join indexes from those of its sources, with no test of
 * geometry. A feed's row is merged about ten times, and so is still joined only once. The merged
 * segment may have an index's probes, its shapes, or both. For one thread.
 */
final class CarriedBlocks {
  /** The origins of a segment's rows take up to 12 bytes each, so a larger one is indexed anew. */
  private static final int MOST_ROWS = 1 << 22;

  private final Segment merged;
  private final List<Segment> sources;
  private final DerivedDataCache cache;
  private final Runnable checkpoint;
  private final boolean isPossible;
  private final Supplier<RowOrigins> origins;
  private final Supplier<Optional<int[][]>> destinations;

  CarriedBlocks(
      Segment merged, List<Segment> sources, DerivedDataCache cache, Runnable checkpoint) {
    this.merged = merged;
    this.sources = sources;
    this.cache = cache;
    this.checkpoint = checkpoint;
    long sourceRows = sources.stream().mapToLong(Segment::rows).sum();
    isPossible =
        merged.rows() <= sourceRows
            && sourceRows <= MOST_ROWS
            && Stream.concat(Stream.of(merged), sources.stream())
                .allMatch(
                    each ->
                        each.onlyPoints() == merged.onlyPoints() && each.foreignRows().isEmpty());
    origins = Suppliers.memoize(() -> new RowOrigins(merged, sources, checkpoint));
    destinations = Suppliers.memoize(() -> origins.get().destinations());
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
      return ofMergedShapes(probes, kind, block);
    }
    JoinIndex index = JoinIndex.of(probes, shapes, kind, cache);
    index.rebuild(block, probes, shapes, checkpoint);
    return index.onHeap(block);
  }

  /** Gives each probe the list that it has in its source. */
  private JoinIndexBlock ofMergedProbes(Segment shapes, JoinIndex.Kind kind, int block) {
    int shift = JoinIndex.blockShiftOf(merged);
    RowOrigins rows = origins.get();
    NewBlock made = new NewBlock(merged, block);
    OpenBlock[] open = new OpenBlock[sources.size()];
    for (int probe = 0, row = block << shift; probe < made.listOfProbe.length; probe++, row++) {
      int source = rows.sourceOfRow[row];
      if (source == RowOrigins.NONE) {
        return null;
      }
      int number = rows.rowInSource[row] >> shift;
      if (open[source] == null || open[source].number != number) {
        JoinIndexBlock pairs = make(sources.get(source), shapes, kind, number);
        if (pairs == null) {
          return null;
        }
        open[source] = new OpenBlock(number, pairs, new int[pairs.lists()]);
      }
      made.listOfProbe[probe] =
          open[source].listIn(made, rows.rowInSource[row] - (number << shift));
    }
    return made.finish();
  }

  /** Gives each probe the union of its lists with the sources, renumbered. */
  private JoinIndexBlock ofMergedShapes(Segment probes, JoinIndex.Kind kind, int block) {
    if (destinations.get().isEmpty()) {
      return null;
    }
    List<Share> shares = new ArrayList<>();
    for (int source = 0; source < sources.size(); source++) {
      JoinIndexBlock pairs = make(probes, sources.get(source), kind, block);
      if (pairs == null) {
        return null;
      } else if (!pairs.isEmpty()) {
        shares.add(new Share(pairs, destinations.get().orElseThrow()[source]));
      }
    }
    return shares.isEmpty() ? JoinIndexBlock.NONE : unite(shares, new NewBlock(probes, block));
  }

  private static JoinIndexBlock unite(List<Share> shares, NewBlock made) {
    // Probes that have the same list in every share get the same code, and the same new list.
    int[] codes = new int[made.listOfProbe.length];
    int[] lists = new int[codes.length];
    int count = 1;
    for (Share share : shares) {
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
        // This is the order in which a block that is built has them.
        rows.unstableSort(IntComparators.OPPOSITE_COMPARATOR);
        listOfCode[codes[probe]] = 1 + made.numberOf(rows);
      }
      made.listOfProbe[probe] = (char) (listOfCode[codes[probe]] - 1);
    }
    return made.finish();
  }

  /** A block's pairs with one source of the shapes, and the merged row for each of its rows. */
  private record Share(JoinIndexBlock pairs, int[] destinations) {
    void addMatches(int probe, IntArrayList rows) {
      int list = pairs.listOf(probe);
      for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
        if (destinations[pairs.shape(entry)] != RowOrigins.NONE) {
          rows.add(destinations[pairs.shape(entry)]);
        }
      }
    }
  }

  /** A source's block, and for each of its lists one more than its new number, or 0. */
  private record OpenBlock(int number, JoinIndexBlock pairs, int[] renumbered) {
    char listIn(NewBlock made, int offset) {
      int list = pairs.listOf(offset);
      if (renumbered[list] == 0) {
        IntArrayList rows = new IntArrayList(pairs.start(list + 1) - pairs.start(list));
        for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
          rows.add(pairs.shape(entry));
        }
        renumbered[list] = 1 + made.numberOf(rows);
      }
      return (char) (renumbered[list] - 1);
    }
  }

  /** The block that is being made, with its distinct lists so far. */
  private static final class NewBlock {
    final char[] listOfProbe;
    private final IntArrayList starts = IntArrayList.of(0);
    private final IntArrayList shapes = new IntArrayList();
    private final Object2IntOpenHashMap<IntArrayList> numbers = new Object2IntOpenHashMap<>();

    NewBlock(Segment probes, int block) {
      int shift = JoinIndex.blockShiftOf(probes);
      listOfProbe = new char[Math.min(1 << shift, probes.rows() - (block << shift))];
      numbers.defaultReturnValue(-1);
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
          : JoinIndexBlock.of(listOfProbe, starts.toIntArray(), shapes.toIntArray());
    }
  }
}

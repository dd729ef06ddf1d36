package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.DerivedDataCache.Tier;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * A join index (Valduriez), built adaptively: which rows of one segment intersect which shapes of
 * another. Both are immutable and no filter goes into it, so it serves every query that joins them,
 * on any snapshot.
 *
 * <p>A block of probes is built once testing it directly has cost about half of what building
 * would, or {@linkplain JoinIndexPrebuild ahead}, and only while the {@link DerivedDataCache} has
 * room for it somewhere. Threads race on the accounts, which at worst builds a block twice.
 */
public final class JoinIndex extends DerivedDataCache.Index {
  public static final int POINT_BLOCK_SHIFT = 12;
  private static final int SHAPE_BLOCK_SHIFT = 9;

  /** A direct test of a block costs this share of a build, apart from its rows. */
  private static final int VISITS_A_BUILD = 32;

  /**
   * A segment with fewer shapes, or fewer points, is likely to be a feed's, and to be merged soon.
   */
  static final int FEW_SHAPES = 1 << 8;

  static final int FEW_POINTS = 1 << 15;

  /** Indexing so many scattered points takes a few milliseconds. */
  private static final int SMALL_SEGMENT_POINTS = 1 << 10;

  private static final int UNSEEN = 0;
  private static final int UNAVAILABLE = -1;

  /** Which pairs an index has. */
  public enum Pairs {
    ALL,
    /**
     * Those that belong to a key which the segment of shapes covers: the probing point's own, or
     * the {@link ReferencePoint}'s. So of several segments with disjoint keys, only one has a pair.
     * Pairs that have no such key, or in which the other row is a point, are all kept.
     */
    COVERED
  }

  /** {@code where} is for probes that are points; shapes are always tested for intersection. */
  record Kind(Where where, Pairs pairs) {}

  /** Rows that are the same above this bit are in one block. */
  public final int blockShift;

  final Kind kind;
  private final DerivedDataCache cache;
  private final JoinIndexBlock[] blocks;
  public final IndexSummaries summaries;

  /** The blocks that may have pairs. The others are never built. */
  private final BitSet candidates;

  /** For each block, what direct tests have cost, in rows. */
  private final int[] accounts;

  /**
   * Beside a small segment a block is built at its first use. That costs less than testing it
   * directly, since a block that lacks one index is tested with the whole side. A late load is not
   * that small, so a query that wants few of its rows does not wait for its blocks.
   */
  private final boolean buildsAtOnce;

  private volatile SpilledIndexBlocks spilled;

  /** Whether a query has used it, or the one whose place it took. */
  volatile boolean asked;

  /** The {@link System#nanoTime} at which a query last used this very index, or 0. */
  private volatile long usedAt;

  /** Of the last block that was built; the next will be much like it. */
  private int blockBytes = JoinIndexBlock.NONE.bytes();

  private JoinIndex(Segment probes, Segment shapes, Kind kind, DerivedDataCache cache) {
    this.kind = kind;
    this.cache = cache;
    blockShift = blockShiftOf(probes);
    buildsAtOnce = isSmall(probes) || isSmall(shapes);
    accounts = new int[Math.ceilDiv(probes.rows(), 1 << blockShift)];
    blocks = new JoinIndexBlock[accounts.length];
    summaries = new IndexSummaries(this, accounts.length, cache);
    boolean byHomes = kind.pairs == Pairs.COVERED && probes.onlyPoints() && !shapes.onlyPoints();
    candidates =
        CandidateBlocks.of(probes, blockShift, byHomes ? shapes.coverage() : KeyRanges.ALL, shapes);
    clearBlocks();
  }

  /** Whether the blocks of a segment's indexes are built at their first use. */
  public static boolean isSmall(Segment segment) {
    return segment.ownRows() < (segment.onlyPoints() ? SMALL_SEGMENT_POINTS : FEW_SHAPES);
  }

  static int blockShiftOf(Segment probes) {
    return probes.onlyPoints() ? POINT_BLOCK_SHIFT : SHAPE_BLOCK_SHIFT;
  }

  /** Returns the index that a join by intersection uses. */
  static JoinIndex of(Segment probes, Segment shapes, DerivedDataCache cache) {
    return of(probes, shapes, new Kind(Where.ANYWHERE, Pairs.COVERED), cache);
  }

  static JoinIndex of(Segment probes, Segment shapes, Kind kind, DerivedDataCache cache) {
    return (JoinIndex)
        cache.index(probes, shapes, kind, () -> new JoinIndex(probes, shapes, kind, cache));
  }

  /** Whether two segments are near enough to each other to need an index. */
  public static boolean mayMeet(Segment probes, Segment shapes) {
    return SegmentIndex.of(probes).runs.bounds().intersects(SegmentIndex.of(shapes).runs.bounds());
  }

  public boolean mayHavePairs() {
    return !candidates.isEmpty();
  }

  public boolean mayHavePairs(int block) {
    return candidates.get(block);
  }

  /** Clears the bits of blocks that have no pairs. It may leave some of those set. */
  public void retainCandidates(BitSet wanted) {
    wanted.and(candidates);
  }

  /** An index at work in one task. */
  public record Lookup(JoinIndex index, StoredColumn probes, Segment shapes, TaskContext context) {
    /** The pairs of a block of which this many rows are wanted; null to test them directly. */
    public JoinIndexBlock block(int block, int wanted) {
      return index.block(block, wanted, probes, shapes, context);
    }
  }

  public static Lookup use(
      StoredColumn probes, Segment shapes, Where where, Pairs pairs, TaskContext context) {
    JoinIndex index = of(probes.segment, shapes, new Kind(where, pairs), context.memory().cache());
    index.summaries.beginTask();
    index.asked = true;
    index.usedAt = System.nanoTime();
    return new Lookup(index, probes, shapes, context);
  }

  /** Whether a query has used it, and the time of the last use passes a test. */
  boolean wasUsed(LongPredicate when) {
    long last = usedAt;
    return last != 0 && when.test(last);
  }

  /** Returns the blocks that may have pairs, ascending. */
  int[] candidates() {
    return candidates.stream().toArray();
  }

  /** Returns null unless the block is on the heap. */
  JoinIndexBlock onHeap(int block) {
    return blocks[block];
  }

  /** Returns null unless the block is on the heap, or has been spilled. */
  JoinIndexBlock ifBuilt(int block) {
    JoinIndexBlock pairs = blocks[block];
    SpilledIndexBlocks file = spilled;
    return pairs == null && file != null ? file.get(block) : pairs;
  }

  private boolean isBuilt(int block) {
    SpilledIndexBlocks file = spilled;
    return blocks[block] != null || (file != null && file.has(block));
  }

  /** Returns those of the blocks that may have pairs which have been built, ascending. */
  int[] builtBlocks() {
    return candidates.stream().filter(this::isBuilt).toArray();
  }

  /** Returns how many blocks may have pairs. */
  int candidateBlocks() {
    return candidates.cardinality();
  }

  /** Keeps a block that an earlier process built, wherever building it would have put it. */
  void restore(int block, JoinIndexBlock pairs, MemoryBudget budget) {
    if (isBuilt(block)) {
      return;
    }
    if (pairs.isEmpty()) {
      blocks[block] = JoinIndexBlock.NONE;
    } else if (asked) {
      keep(block, pairs, budget);
    } else if (cache.hasRoomToSpare()) {
      keepOnHeap(block, pairs);
    }
  }

  private JoinIndexBlock block(
      int block, int wanted, StoredColumn probes, Segment shapes, TaskContext context) {
    JoinIndexBlock pairs = ifBuilt(block);
    int account = accounts[block];
    if (pairs != null || account == UNAVAILABLE) {
      return pairs;
    } else if (kind.where != Where.ANYWHERE) {
      // Few blocks have a point on an edge, so the index for intersection serves nearly all.
      JoinIndex wider = of(probes.segment, shapes, new Kind(Where.ANYWHERE, kind.pairs), cache);
      JoinIndexBlock touching = wider.block(block, wanted, probes, shapes, context);
      pairs = touching == null ? null : touching.narrowedTo(kind.where);
      if (pairs != null) {
        keep(block, pairs, context.memory());
      }
      if (touching == null || pairs != null) {
        return pairs;
      }
    }
    int from = block << blockShift;
    int rows = rowsOf(block, probes.segment);
    if (account == UNSEEN && !anyShapeNear(probes.segment, from, rows, shapes)) {
      blocks[block] = JoinIndexBlock.NONE;
    } else if (account + wanted < rows / 2 && !context.takesFastPath(buildsAtOnce && wanted > 0)) {
      accounts[block] = account + wanted + Math.ceilDiv(rows, VISITS_A_BUILD);
    } else if (tierFor(blockBytes) != Tier.NOWHERE) {
      Consumer<JoinIndexBlock> keep = built -> keep(block, built, context.memory());
      return build(block, probes.segment, shapes, context::checkpoint, keep);
    } else {
      accounts[block] = 1;
    }
    return blocks[block];
  }

  /** Builds a block that no query has paid for, if the indexes have room to spare. */
  void buildAhead(int block, Segment probes, Segment shapes, Runnable checkpoint) {
    buildIf(cache::hasRoomToSpare, block, probes, shapes, checkpoint);
  }

  /** Builds a block that takes the place of others, if it fits on the heap beside them. */
  void rebuild(int block, Segment probes, Segment shapes, Runnable checkpoint) {
    buildIf(() -> cache.tierFor(blockBytes, false) == Tier.HEAP, block, probes, shapes, checkpoint);
  }

  /** Keeps a block that was made from others, if it fits on the heap beside them. */
  void adopt(int block, JoinIndexBlock pairs) {
    if (cache.tierFor(pairs.bytes(), false) == Tier.HEAP) {
      keepOnHeap(block, pairs);
    }
  }

  /** The home keys of the blocks that have been built. */
  KeyRanges builtKeys(Segment probes) {
    LongList bounds = new LongArrayList();
    for (int block : builtBlocks()) {
      int from = block << blockShift;
      long first = probes.homeKey(from);
      long end = probes.homeKey(from + rowsOf(block, probes) - 1) + 1;
      if (!bounds.isEmpty() && first <= bounds.getLong(bounds.size() - 1)) {
        bounds.removeLong(bounds.size() - 1);
      } else {
        bounds.add(first);
      }
      bounds.add(end);
    }
    return new KeyRanges(bounds.toLongArray());
  }

  private void buildIf(
      BooleanSupplier hasRoom, int block, Segment probes, Segment shapes, Runnable checkpoint) {
    if (blocks[block] != null || accounts[block] == UNAVAILABLE) {
      return;
    }
    if (!anyShapeNear(probes, block << blockShift, rowsOf(block, probes), shapes)) {
      blocks[block] = JoinIndexBlock.NONE;
    } else if (hasRoom.getAsBoolean()) {
      build(block, probes, shapes, checkpoint, built -> keepOnHeap(block, built));
    }
  }

  private void clearBlocks() {
    Arrays.setAll(blocks, block -> candidates.get(block) ? null : JoinIndexBlock.NONE);
  }

  private int rowsOf(int block, Segment probes) {
    return Math.min(1 << blockShift, probes.rows() - (block << blockShift));
  }

  private JoinIndexBlock build(
      int block,
      Segment probes,
      Segment shapes,
      Runnable checkpoint,
      Consumer<JoinIndexBlock> keep) {
    int from = block << blockShift;
    int[] rows = RowNumbers.range(from, from + rowsOf(block, probes));
    // Others test the block directly meanwhile, and for good if it turns out not to be indexable.
    accounts[block] = UNAVAILABLE;
    try {
      JoinIndexBlock pairs =
          new JoinIndexBuilder(probes, rows, shapes, kind, cache, checkpoint).find();
      if (pairs != null) {
        keep.accept(pairs);
        accounts[block] = UNSEEN;
      }
      return pairs;
    } catch (RuntimeException stopped) {
      accounts[block] = UNSEEN;
      throw stopped;
    }
  }

  private Tier tierFor(int bytes) {
    SpilledIndexBlocks file = spilled;
    return cache.tierFor(bytes, file == null || file.isOpen());
  }

  private void keep(int block, JoinIndexBlock pairs, MemoryBudget budget) {
    blockBytes = pairs.bytes();
    switch (tierFor(pairs.bytes())) {
      case HEAP -> keepOnHeap(block, pairs);
      case DISK -> file(budget).put(block, pairs);
      case NOWHERE -> {}
    }
  }

  private void keepOnHeap(int block, JoinIndexBlock pairs) {
    cache.admit(this, pairs.bytes(), () -> blocks[block] = pairs);
  }

  private synchronized SpilledIndexBlocks file(MemoryBudget budget) {
    if (spilled == null) {
      spilled = new SpilledIndexBlocks(blocks.length, budget);
    }
    return spilled;
  }

  /** Returns a box around so many rows from the start of a block on. */
  static Box boundsOf(Segment probes, int from, int rows) {
    return SegmentIndex.of(probes)
        .runs
        .boundsOfLeaves(from / Segment.RUN_ROWS, Math.ceilDiv(from + rows, Segment.RUN_ROWS));
  }

  private static boolean anyShapeNear(Segment probes, int from, int rows, Segment shapes) {
    Box block = boundsOf(probes, from, rows);
    return SegmentIndex.of(shapes)
        .runs
        .any(block, run -> SegmentIndex.searchRun(shapes, run, block::intersects, (_, _) -> {}));
  }

  @Override
  protected long diskBytes() {
    SpilledIndexBlocks file = spilled;
    return file == null ? 0 : file.bytes();
  }

  @Override
  protected synchronized void clear() {
    clearBlocks();
    summaries.clear();
    if (spilled != null) {
      spilled.close();
      spilled = null;
    }
  }
}

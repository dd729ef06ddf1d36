package org.geoquilt.join.index;

import com.google.common.collect.MapMaker;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * Which rows of one segment touch which shapes of another. Both are immutable and no filter goes
 * into it, so it serves every query that joins them, on any snapshot.
 *
 * <p>It is built a block of probes at a time, once testing that block directly has cost about half
 * of what building would, or {@linkplain IndexingAhead ahead}. A block is kept on the heap if the
 * {@link IndexSpace} has room there, otherwise on disk; when that is full too, no more is built.
 * Threads race on the accounts, which at worst builds a block twice.
 */
public final class JoinIndex {
  public static final int POINT_BLOCK_SHIFT = 12;
  private static final int SHAPE_BLOCK_SHIFT = 9;

  /** A direct test of a block costs this share of a build, apart from its rows. */
  private static final int VISITS_A_BUILD = 32;

  private static final int UNSEEN = 0;
  private static final int UNAVAILABLE = -1;

  /** By the segment of probes, and then that of shapes. An index goes when either does. */
  private static final Map<Segment, Map<Segment, Map<Where, JoinIndex>>> ALL =
      new MapMaker().weakKeys().makeMap();

  /** Rows that are the same above this bit are in one block. */
  public final int blockShift;

  private final Where where;
  private final IndexSpace space;
  private final JoinIndexBlock[] blocks;
  private final BlockSummary[] touched;

  /** For each block, what direct tests have cost, in rows. */
  private final int[] accounts;

  private final AtomicLong bytes = new AtomicLong();
  private volatile SpilledIndexBlocks spilled;
  private volatile long lastUsed = System.nanoTime();

  /**
   * An index with nothing in it yet.
   *
   * @param where for probes that are points; shapes are always tested for any contact
   */
  JoinIndex(Segment probes, Where where, IndexSpace space) {
    this.where = where;
    this.space = space;
    blockShift = probes.onlyPoints() ? POINT_BLOCK_SHIFT : SHAPE_BLOCK_SHIFT;
    accounts = new int[Math.ceilDiv(probes.rows(), 1 << blockShift)];
    blocks = new JoinIndexBlock[accounts.length];
    touched = new BlockSummary[accounts.length];
    space.add(this);
  }

  public static JoinIndex of(Segment probes, Segment shapes, Where where) {
    return ALL.computeIfAbsent(probes, _ -> new MapMaker().weakKeys().makeMap())
        .computeIfAbsent(shapes, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(where, _ -> new JoinIndex(probes, where, IndexSpace.COMMON));
  }

  /** An index at work in one task. */
  public record Lookup(JoinIndex index, StoredColumn probes, Segment shapes, TaskContext context) {
    /** The contacts of a block of which this many rows are wanted; null to test them directly. */
    public JoinIndexBlock block(int block, int wanted) {
      return index.block(block, wanted, probes, shapes, context);
    }
  }

  public Lookup use(StoredColumn probes, Segment shapes, TaskContext context) {
    lastUsed = System.nanoTime();
    return new Lookup(this, probes, shapes, context);
  }

  /** Null unless the block is on the heap. */
  public BlockSummary touched(int block) {
    BlockSummary known = touched[block];
    JoinIndexBlock contacts = blocks[block];
    if (known == null && contacts != null) {
      known = contacts.isEmpty() ? BlockSummary.NONE : contacts.touched();
      bytes.addAndGet(known.bytes());
      touched[block] = known;
    }
    return known;
  }

  private JoinIndexBlock block(
      int block, int wanted, StoredColumn probes, Segment shapes, TaskContext context) {
    JoinIndexBlock contacts = blocks[block];
    SpilledIndexBlocks file = spilled;
    contacts = contacts == null && file != null ? file.get(block) : contacts;
    int account = accounts[block];
    if (contacts != null || account == UNAVAILABLE) {
      return contacts;
    }
    int from = block << blockShift;
    int rows = rowsOf(block, probes.segment);
    if (account == UNSEEN && !anyShapeNear(probes.segment, from, rows, shapes)) {
      blocks[block] = JoinIndexBlock.NONE;
    } else if (account + wanted < rows / 2) {
      accounts[block] = account + wanted + Math.ceilDiv(rows, VISITS_A_BUILD);
    } else if (((file == null || file.isOpen()) && space.makeRoomOnDisk())
        || space.makeRoomOnHeap(0)) {
      Consumer<JoinIndexBlock> keep = built -> keep(block, built, context.memory());
      return build(block, probes.segment, shapes, context::checkpoint, keep);
    } else {
      accounts[block] = 1;
    }
    return blocks[block];
  }

  /** Builds a block that no query has paid for, if the indexes have room to spare. */
  void buildAhead(int block, Segment probes, Segment shapes, Runnable checkpoint) {
    if (blocks[block] != null || accounts[block] == UNAVAILABLE) {
      return;
    }
    if (!anyShapeNear(probes, block << blockShift, rowsOf(block, probes), shapes)) {
      blocks[block] = JoinIndexBlock.NONE;
    } else if (space.hasHeapToSpare()) {
      build(block, probes, shapes, checkpoint, built -> keepOnHeap(block, built));
    }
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
      JoinIndexBlock contacts =
          new JoinIndexBuilder(probes, rows, shapes, where, checkpoint).find();
      if (contacts != null) {
        keep.accept(contacts);
        accounts[block] = UNSEEN;
      }
      return contacts;
    } catch (RuntimeException stopped) {
      accounts[block] = UNSEEN;
      throw stopped;
    }
  }

  private void keep(int block, JoinIndexBlock contacts, MemoryBudget budget) {
    SpilledIndexBlocks file = space.makeRoomOnHeap(contacts.bytes()) ? null : file(budget);
    if (file != null && file.isOpen() && space.makeRoomOnDisk()) {
      file.put(block, contacts);
    } else {
      keepOnHeap(block, contacts);
    }
  }

  private void keepOnHeap(int block, JoinIndexBlock contacts) {
    bytes.addAndGet(contacts.bytes());
    blocks[block] = contacts;
  }

  private synchronized SpilledIndexBlocks file(MemoryBudget budget) {
    if (spilled == null) {
      spilled = new SpilledIndexBlocks(blocks.length, budget);
    }
    return spilled;
  }

  private static boolean anyShapeNear(Segment probes, int from, int rows, Segment shapes) {
    Box bounds = Box.EMPTY;
    for (int row = from; row < from + rows; row += Segment.RUN_ROWS) {
      bounds = bounds.union(SegmentIndex.of(probes).runs.leaf(row / Segment.RUN_ROWS));
    }
    Box block = bounds;
    return SegmentIndex.of(shapes)
        .runs
        .any(block, run -> SegmentIndex.searchRun(shapes, run, block::intersects, (_, _) -> {}));
  }

  long heapBytes() {
    return bytes.get();
  }

  long diskBytes() {
    SpilledIndexBlocks file = spilled;
    return file == null ? 0 : file.bytes();
  }

  /** On {@link System#nanoTime}'s scale. */
  long lastUsed() {
    return lastUsed;
  }

  synchronized void clear() {
    Arrays.fill(blocks, null);
    Arrays.fill(touched, null);
    bytes.set(0);
    if (spilled != null) {
      spilled.close();
      spilled = null;
    }
  }
}

package org.geoquilt.join;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.data.Rows;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.Segment;

/**
 * Which rows of one segment touch which shapes of another. Both are immutable and no filter goes
 * into it, so it serves every query that joins them, on any snapshot.
 *
 * <p>It is built a block of probes at a time, once testing that block directly has cost about half
 * of what building would, or {@linkplain IndexingAhead ahead}. All indexes share a fifth of the
 * heap. When that is full, one that has long been idle makes room; if none has, no more is built,
 * so that they never evict each other in turn. Threads race on the accounts, which at worst builds
 * a block twice.
 */
final class JoinIndex {
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 5;
  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final Set<JoinIndex> ALL =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  static final int POINT_BLOCK_SHIFT = 12;
  private static final int SHAPE_BLOCK_SHIFT = 9;

  /** A direct test of a block costs this share of a build, apart from its rows. */
  private static final int VISITS_A_BUILD = 32;

  private static final int UNSEEN = 0;
  private static final int UNAVAILABLE = -1;

  /** Rows that are the same above this bit are in one block. */
  final int blockShift;

  private final Where where;
  private final Contacts[] blocks;

  /** For each block, what direct tests have cost, in rows. */
  private final int[] accounts;

  private final AtomicLong bytes = new AtomicLong();
  private volatile long lastUsed = System.nanoTime();

  /**
   * An index with nothing in it yet.
   *
   * @param where for probes that are points; shapes are always tested for any contact
   */
  JoinIndex(Segment probes, Where where) {
    this.where = where;
    blockShift = probes.onlyPoints() ? POINT_BLOCK_SHIFT : SHAPE_BLOCK_SHIFT;
    accounts = new int[Math.ceilDiv(probes.rows(), 1 << blockShift)];
    blocks = new Contacts[accounts.length];
    ALL.add(this);
  }

  /** An index at work in one task. */
  record Lookup(JoinIndex index, StoredColumn probes, Segment shapes, TaskContext context) {
    /** The contacts of a block of which this many rows are wanted; null to test them directly. */
    Contacts block(int block, int wanted) {
      return index.block(block, wanted, probes, shapes, context);
    }
  }

  Lookup use(StoredColumn probes, Segment shapes, TaskContext context) {
    lastUsed = System.nanoTime();
    return new Lookup(this, probes, shapes, context);
  }

  private Contacts block(
      int block, int wanted, StoredColumn probes, Segment shapes, TaskContext context) {
    Contacts contacts = blocks[block];
    int account = accounts[block];
    if (contacts != null || account == UNAVAILABLE) {
      return contacts;
    }
    int from = block << blockShift;
    int rows = rowsOf(block, probes.segment);
    if (account == UNSEEN && !anyShapeNear(probes.segment, from, rows, shapes)) {
      blocks[block] = Contacts.NONE;
    } else if (account + wanted < rows / 2) {
      accounts[block] = account + wanted + Math.ceilDiv(rows, VISITS_A_BUILD);
    } else if (makeRoom()) {
      build(block, probes.segment, shapes, context::checkpoint);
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
      blocks[block] = Contacts.NONE;
    } else if (allBytes() < MOST_BYTES / 2) {
      build(block, probes, shapes, checkpoint);
    }
  }

  private int rowsOf(int block, Segment probes) {
    return Math.min(1 << blockShift, probes.rows() - (block << blockShift));
  }

  private void build(int block, Segment probes, Segment shapes, Runnable checkpoint) {
    int from = block << blockShift;
    int[] rows = Rows.range(from, from + rowsOf(block, probes));
    // Others test the block directly meanwhile, and for good if it turns out not to be indexable.
    accounts[block] = UNAVAILABLE;
    try {
      Contacts contacts = new ContactFinder(probes, rows, shapes, where, checkpoint).find();
      if (contacts != null) {
        bytes.addAndGet(contacts.bytes());
        blocks[block] = contacts;
        accounts[block] = UNSEEN;
      }
    } catch (RuntimeException stopped) {
      accounts[block] = UNSEEN;
      throw stopped;
    }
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

  static long allBytes() {
    return new ArrayList<>(ALL).stream().mapToLong(index -> index.bytes.get()).sum();
  }

  private static boolean makeRoom() {
    if (allBytes() < MOST_BYTES) {
      return true;
    }
    List<JoinIndex> all = new ArrayList<>(ALL);
    long now = System.nanoTime();
    all.removeIf(index -> now - index.lastUsed < IDLE_NANOS || index.bytes.get() == 0);
    all.stream()
        .max(Comparator.comparingLong(index -> now - index.lastUsed))
        .ifPresent(JoinIndex::clear);
    return !all.isEmpty();
  }

  private void clear() {
    Arrays.fill(blocks, null);
    bytes.set(0);
  }
}

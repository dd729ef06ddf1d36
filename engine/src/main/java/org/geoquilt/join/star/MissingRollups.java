package org.geoquilt.join.star;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.scan.Amortized;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowRanges;

/**
 * Late binding of rollups: one scan's dealings with the chunks that had none when it began.
 *
 * <p>Dear scans of the same joins overlap, and would all be under way before the first had paid for
 * anything. So a scan that has seen what its first chunk cost pays for all its others in advance,
 * and asks for each chunk's rollup again when it gets there. For one task. See
 * journal/herds-of-scans.md.
 */
final class MissingRollups {
  /** The unit in which work is paid, in aggregated rows. */
  static final int ROWS_A_UNIT = 64;

  /** Filtering so many rows costs as much as aggregating one. */
  static final int FILTERED_ROWS_A_ROW = 10;

  /**
   * One chunk's rollup, and how to get it.
   *
   * @param build may return null
   * @param totals reads the rollup for this task, or returns null if it cannot serve
   */
  record Chunk(
      Amortized<Rollup> account,
      int price,
      Supplier<Rollup> build,
      Function<Rollup, List<SlottedPoints>> totals) {
    void pay(int work) {
      if (account.get() == null) {
        account.pay(work, price, build, built -> built.heapBytes(RollupReader.DELETIONS_A_ROLLUP));
      }
    }

    /** Returns false, and adds nothing, if the chunk must be scanned. */
    boolean addTotalsTo(List<SlottedPoints> batches) {
      List<SlottedPoints> found = account.get() == null ? null : totals.apply(account.get());
      if (found != null) {
        batches.addAll(found);
      }
      return found != null;
    }
  }

  private final int blocksAChunk;
  private final Map<Integer, Chunk> chunks;
  private final BitSet blocks;
  private final List<SlottedPoints> lateBatches = new ArrayList<>();
  private int current = -1;
  private boolean isReplaced;
  private long scannedBlocks;
  private long aggregatedRows;

  /** So many rows have been paid for in advance: of each block that is left, and of this chunk. */
  private long advanceOfBlock;

  private long credit;

  /** The scan will read these rows, in ascending order. */
  MissingRollups(int chunkRows, Map<Integer, Chunk> chunks, RowRanges unread) {
    blocksAChunk = chunkRows / BlockRows.SIZE;
    this.chunks = chunks;
    blocks = chunks.isEmpty() ? new BitSet(0) : unread.groups(BlockRows.SIZE);
  }

  /** Returns whether the scan must skip this block, since the {@link #lateBatches} have it. */
  boolean replaces(int block) {
    if (!chunks.isEmpty() && block / blocksAChunk != current) {
      boolean isFirst = current < 0;
      scannedBlocks += isFirst || isReplaced ? 0 : blocksOf(current);
      current = block / blocksAChunk;
      isReplaced = !isFirst && chunks.containsKey(current) && askAgain(chunks.get(current));
      credit = advanceOfBlock * blocksOf(current);
    }
    return isReplaced;
  }

  private boolean askAgain(Chunk chunk) {
    // A scan that mostly filters is through a chunk long before a build would be.
    boolean isDear = aggregatedRows * FILTERED_ROWS_A_ROW > scannedBlocks * BlockRows.SIZE;
    if (isDear && advanceOfBlock == 0) {
      payAhead();
    }
    chunk.account.lookAgain();
    if (isDear) {
      chunk.pay(0);
      chunk.account.awaitBuild();
    }
    return chunk.addTotalsTo(lateBatches);
  }

  /** The blocks that are left are taken to cost what the earlier ones did. */
  private void payAhead() {
    advanceOfBlock = aggregatedRows / scannedBlocks;
    chunks.forEach(
        (number, chunk) -> {
          if (number >= current) {
            chunk.account.charge((int) (advanceOfBlock * blocksOf(number) / ROWS_A_UNIT));
          }
        });
  }

  private int blocksOf(int chunk) {
    return blocks.get(chunk * blocksAChunk, (chunk + 1) * blocksAChunk).cardinality();
  }

  /** Notes that so many rows of the block in hand had to be aggregated. */
  void charge(int rows) {
    aggregatedRows += rows;
    long unpaid = Math.max(0, rows - credit);
    credit -= rows - unpaid;
    Chunk chunk = chunks.get(current);
    if (chunk != null) {
      chunk.account.charge((int) (unpaid / ROWS_A_UNIT));
    }
  }

  /** Returns the totals of the chunks that were skipped, once the scan has ended. */
  List<SlottedPoints> lateBatches() {
    return lateBatches;
  }
}

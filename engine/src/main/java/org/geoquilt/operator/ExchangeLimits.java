package org.geoquilt.operator;

import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.Exchange;

/**
 * The sizes at which a query changes from one way of moving rows to another. They decide only its
 * cost, so tests lower them to reach every way with few rows. Bytes are those of encoded rows.
 *
 * @param gatherRows that the gateway merges or sorts by itself
 * @param broadcastRows of a join's side that is sent to every task
 * @param bytes of either
 * @param fanIn how many outputs one node merges in a tree
 * @param sharedBytes a larger plan for many workers is passed on among them
 * @param hotBytes a smaller partition of a join is never split
 */
public record ExchangeLimits(
    long gatherRows, long broadcastRows, long bytes, int fanIn, long sharedBytes, long hotBytes) {
  /** Merging these rows takes the gateway about as long as an exchange takes to start. */
  public static final ExchangeLimits USUAL =
      new ExchangeLimits(1 << 18, 1 << 17, 32 << 20, 8, 256 << 10, 8 << 20);

  private static final int MOST_RANGES = 256;

  /** The usual limits, in proportion to this many gathered rows. */
  public static ExchangeLimits ofRows(long rows) {
    return rows >= USUAL.gatherRows
        ? USUAL
        : new ExchangeLimits(rows, rows / 2, rows << 7, rows < 1024 ? 2 : 8, rows, rows << 5);
  }

  /** For a gateway with this budget. Decoded rows are several times as large. */
  public ExchangeLimits within(MemoryBudget memory) {
    return withBytes(Math.min(bytes, memory.limit() / 16));
  }

  public ExchangeLimits withBytes(long room) {
    return new ExchangeLimits(gatherRows, broadcastRows, room, fanIn, sharedBytes, hotBytes);
  }

  public Exchange.Size ofGather() {
    return new Exchange.Size(gatherRows, bytes);
  }

  public Exchange.Size ofBroadcast() {
    return new Exchange.Size(broadcastRows, bytes);
  }

  /**
   * What the gateway takes in place of a shuffle. A small grouping has much the same groups on
   * every worker, and a shuffle's rounds cost more among more workers, so this grows beyond 64 of
   * them.
   */
  public Exchange.Size ofShuffle(int workers) {
    return new Exchange.Size(
        Math.max(gatherRows, gatherRows / 64 * workers), Math.max(bytes, bytes / 128 * workers));
  }

  /**
   * Into how many ranges a sort is cut. Each should be sorted in a core's cache, and sent while the
   * next are sorted. But every range is a stream from every writer, so their number is bounded.
   */
  public int sortedRanges(Exchange.Size size, int readers) {
    long wanted =
        Math.max(size.rows() / Math.max(1, gatherRows / 4), size.bytes() / Math.max(1, bytes / 4));
    long most = Math.clamp(gatherRows / 8, 8, MOST_RANGES);
    return readers * Math.ceilDiv(Math.clamp(wanted, 1, (int) most), readers);
  }

  /** How many ranks a task that has so many rows holds at a time. */
  public int rankedAtOnce(long rows) {
    return (int) Math.min(8 * USUAL.gatherRows, Math.max(8 * gatherRows, Math.ceilDiv(rows, 4)));
  }

  /** How many shuffle files a task reads directly, however small they are. */
  public int directStreams() {
    return fanIn * fanIn / 2;
  }
}

package org.geoquilt.cluster.gateway;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.dispatch.QueryScope;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.tiling.Layout;

/** A query at its gateway, which holds no rows and so delegates whatever needs them. */
public final class GatewayScope extends QueryScope {
  /** A query is narrow if it reads at most one tile in this many. */
  private static final int NARROW = 4;

  private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

  private final Snapshot snapshot;
  private final Map<Long, byte[]> encodedTables = new HashMap<>();

  // Guarded by this.
  private long receivedRows;
  private long receivedBytes;

  public GatewayScope(
      Dispatcher dispatcher,
      long query,
      Principal principal,
      Snapshot snapshot,
      MemoryBudget memory) {
    super(dispatcher, new Origin(query, principal, System.nanoTime(), 0), memory);
    this.snapshot = snapshot;
  }

  /** Does some of the query's work on this thread, and counts what that used of the gateway. */
  <T> T metered(Supplier<T> work) {
    long before = CPU_CLOCK.getCurrentThreadCpuTime();
    try {
      return work.get();
    } finally {
      meter().addWork(node(), CPU_CLOCK.getCurrentThreadCpuTime() - before, memory());
    }
  }

  @Override
  public KeyRanges ranges() {
    return KeyRanges.NONE;
  }

  @Override
  public TableSegments table(long id) {
    return TableSegments.NOTHING;
  }

  @Override
  public void checkpoint() {
    Checkpoint.reached();
    throwIfCancelled();
  }

  @Override
  public Snapshot snapshot() {
    return snapshot;
  }

  @Override
  public Layout pinnedLayout() {
    return snapshot.layout();
  }

  @Override
  public byte[] encodedTable(long id) {
    return encodedTables.computeIfAbsent(
        id, _ -> RecordCodec.of(Table.class).encode(snapshot.table(id).orElseThrow()));
  }

  @Override
  public boolean isNarrow(KeyRanges ranges) {
    return layout().countTouching(ranges) * NARROW <= layout().tiles().size();
  }

  @Override
  protected long queryCpuNanos() {
    return meter().meanCpuNanosBeside(node());
  }

  @Override
  public synchronized void received(int rows, int bytes) {
    receivedRows += rows;
    receivedBytes += bytes;
  }

  /** The bytes in which so many of the rows from the workers came, at their average size. */
  synchronized long bytesOf(long rows) {
    return rows >= receivedRows
        ? receivedBytes
        : (long) ((double) rows / receivedRows * receivedBytes);
  }
}
